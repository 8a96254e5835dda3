package dev.permacode.pipeline.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import dev.permacode.client.Mark;
import dev.permacode.pipeline.support.Json;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a job means to do in a folder. While it is there, the job is unfinished. Nothing
 * tells whether its run is still alive. One with no names stands for the whole folder.
 *
 * @param request stands for the command as it was given, or is empty if that is not known
 * @param names of the files that it writes
 * @param removes the names of other files, which it deletes
 * @param inputs the real paths of the files that it reads. One with no names, which anyone may
 *     read, has their digests.
 * @param sources by name, once a load has read them and may commit
 * @param failed whether the run has given up, and only says so to those who would read the folder
 * @param madeFolders how many folders, from its own upwards, were made for it and are not shut yet
 * @param sought empty for a job that has an id, or whose failure any other job makes good
 */
public record Claim(
    Job job,
    Standing standing,
    String run,
    String request,
    List<String> names,
    Set<String> removes,
    Map<String, Map<String, Origin>> codeColumns,
    Set<String> inputs,
    Map<String, Manifest.Input> sources,
    boolean failed,
    int madeFolders,
    Optional<Sought> sought,
    Attempt attempt)
    implements Account {
  static final String PREFIX = ".permacode-";
  private static final String ENDING = ".claim";
  private static final String DRAFT = ".tmp";
  private static final Pattern OWN_DRAFT = Pattern.compile("\\.permacode-[0-9a-f-]{36}\\.tmp");

  /** A run's drafts, apart from those of its files. */
  public enum Draft {
    MANIFEST,
    INVALID,
    AMENDMENT
  }

  /** The layout of docs/storage-format.md. */
  record Stored(
      Job job,
      Optional<Standing> standing,
      String run,
      Optional<String> request,
      List<String> files,
      Optional<Set<String>> removes,
      List<CodeColumn> codeColumns,
      Optional<List<String>> marks,
      Optional<Set<String>> inputs,
      Optional<Map<String, Manifest.Input>> sources,
      Optional<Boolean> failed,
      Optional<Integer> madeFolders,
      Optional<Sought> sought,
      Optional<Attempt> attempt) {}

  /** Of a new run. */
  public static Claim of(
      Job job,
      Standing standing,
      String request,
      List<String> names,
      Map<String, Map<String, Origin>> codeColumns,
      Set<String> inputs,
      int madeFolders) {
    String run = UUID.randomUUID().toString();
    return new Claim(
        job,
        standing,
        run,
        request,
        names,
        Set.of(),
        codeColumns,
        inputs,
        Map.of(),
        false,
        madeFolders,
        Optional.empty(),
        Attempt.PLAIN);
  }

  public static Claim withNoNames(Job job, Standing standing, String request, int madeFolders) {
    return of(job, standing, request, List.of(), Map.of(), Set.of(), madeFolders);
  }

  /** For one with no names, once its run has found the files at these real paths. */
  public Claim havingListed(Set<Location> files) throws IOException {
    return copy(
        standing,
        removes,
        PathDigests.of(files.stream().map(Location::toString).collect(toSet())),
        sources,
        madeFolders,
        sought,
        isKnownByPaths() ? attempt.over(files) : attempt);
  }

  public Claim in(Attempt own) {
    return copy(standing, removes, inputs, sources, madeFolders, sought, own);
  }

  /** The digests of its inputs' real paths, as far as they are known. */
  public Set<String> listed() {
    return names.isEmpty() ? inputs : PathDigests.of(inputs);
  }

  /** The same, or else those of the files that it found beside staged ones. */
  public Set<String> seen() {
    return listed().isEmpty() ? sought.flatMap(Sought::found).orElse(Set.of()) : listed();
  }

  @Override
  public Set<String> soughtInputs() {
    return isKnownByPaths() ? seen() : Set.of();
  }

  @Override
  public Set<String> stagedPaths() {
    return sought.flatMap(Sought::staged).orElse(Set.of());
  }

  public Claim seeking(Sought paths) {
    // By the time that it is passed over, the folders have been shut.
    int unshut = paths.passedOver() ? 0 : madeFolders;
    return copy(standing, removes, inputs, sources, unshut, Optional.of(paths), attempt);
  }

  public Claim removing(Set<String> others) {
    return copy(standing, others, inputs, sources, madeFolders, sought, attempt);
  }

  public Claim standingAt(Standing first) {
    return copy(first, removes, inputs, sources, madeFolders, sought, attempt);
  }

  public Claim havingRead(Map<String, Manifest.Input> read) {
    return copy(standing, removes, inputs, read, madeFolders, sought, attempt);
  }

  /** With all that can change while it holds its names. */
  private Claim copy(
      Standing standing,
      Set<String> removes,
      Set<String> inputs,
      Map<String, Manifest.Input> sources,
      int madeFolders,
      Optional<Sought> sought,
      Attempt attempt) {
    return new Claim(
        job,
        standing,
        run,
        request,
        names,
        removes,
        codeColumns,
        inputs,
        sources,
        failed,
        madeFolders,
        sought,
        attempt);
  }

  /** What is left of it when its run gives up: it holds no names. */
  public Claim asFailed() {
    return new Claim(
        job,
        standing,
        run,
        request,
        List.of(),
        Set.of(),
        Map.of(),
        listed(),
        Map.of(),
        true,
        madeFolders,
        sought,
        attempt);
  }

  /**
   * What is left of it when its job is withdrawn.
   *
   * @param withdrawersRequest must stay free to run
   */
  public Manifest withdrawn(Withdrawal how, String withdrawersRequest) {
    return withdrawn(how, withdrawersRequest, seen());
  }

  /** The same, where only those of its {@linkplain #listed listed} files must not come back. */
  public Manifest withdrawn(Withdrawal how, String withdrawersRequest, Set<String> unwanted) {
    boolean unread = sources.isEmpty() && !hasGivenId() && !isFor(withdrawersRequest);
    return tombstone(
        unread ? how.ofUnread(request, unwanted, stagedPaths()) : how.of(sources, Map.of()));
  }

  /**
   * The same, where its command goes on, and those files need only stay out of restated folders.
   */
  public Manifest leaving(Withdrawal how, Set<String> unread) {
    Withdrawal left = how.ofUnread("", unread, stagedPaths());
    // An encode's id stands for its command, so a tombstone with that id would stop it.
    return job.isLoad() ? tombstone(left) : Manifest.withNoFiles(job.withId(run), standing, left);
  }

  private Manifest tombstone(Withdrawal how) {
    return Manifest.withNoFiles(job.id().isEmpty() ? job.withId(run) : job, standing, how);
  }

  public static boolean isClaim(String name) {
    return name.startsWith(PREFIX) && name.endsWith(ENDING);
  }

  /** A new one, for a claim that is to be written. */
  public static String newDraftTag() {
    return PREFIX + UUID.randomUUID() + DRAFT;
  }

  static boolean isDraftOfClaim(String name) {
    return OWN_DRAFT.matcher(name).matches();
  }

  static Claim parse(Location file, byte[] text) {
    Stored stored = Json.parse(file.toString(), text, Stored.class);
    // The run is part of the names of drafts, which others delete.
    if (!file.name().equals(PREFIX + stored.run + ENDING)) {
      throw Json.damaged(file.toString());
    }
    return new Claim(
        stored.job,
        stored.standing.orElseGet(() -> Standing.of(stored.job)),
        stored.run,
        stored.request.orElse(""),
        stored.files,
        stored.removes.orElse(Set.of()),
        CodeColumn.originsOf(stored.codeColumns, stored.marks.orElse(List.of())),
        stored.inputs.orElse(Set.of()),
        stored.sources.orElse(Map.of()),
        stored.failed.orElse(false),
        stored.madeFolders.orElse(0),
        stored.sought,
        stored.attempt.orElse(Attempt.PLAIN));
  }

  public byte[] text() {
    List<String> marks = new ArrayList<>();
    Stored stored =
        new Stored(
            job,
            Optional.of(standing),
            run,
            Optional.of(request),
            names,
            Optional.of(removes),
            CodeColumn.listOf(codeColumns, marks),
            Optional.of(marks),
            Optional.of(inputs),
            Optional.of(sources),
            Optional.of(failed),
            Optional.of(madeFolders),
            sought,
            Optional.of(attempt));
    return Json.stored(stored).getBytes(UTF_8);
  }

  public String fileName() {
    return PREFIX + run + ENDING;
  }

  /** The names that it writes or removes. */
  public Stream<String> changes() {
    return Stream.concat(names.stream(), removes.stream());
  }

  /** Whether its rows are missed if it fails, and it has no id to be retried by. */
  public boolean isKnownByPaths() {
    return job.addsCodes() && !hasGivenId();
  }

  /** The files that it found afterwards lack any that were still in staging. */
  public boolean failedBeforeListing() {
    return sought.filter(paths -> paths.outputs().isEmpty()).isPresent();
  }

  /** Whether its run was given what it takes to bring back files that were so withdrawn. */
  public boolean mayUndo(Withdrawal withdrawal) {
    return withdrawal.yieldsTo(attempt.overwrites(), standing.restates());
  }

  /**
   * Whether this word of a failure makes that one needless. Of two runs that fail together, and
   * were asked the same, the word of the first by name stays.
   */
  public boolean speaksFor(Claim word) {
    return failed
        && run.compareTo(word.run) < 0
        && attempt.overwrites() == word.attempt.overwrites()
        && standing
            .manner()
            .map(Manner::options)
            .equals(word.standing.manner().map(Manner::options));
  }

  public boolean isFor(String otherRequest) {
    return !request.isEmpty() && request.equals(otherRequest);
  }

  public String draftTagOf(int file) {
    return PREFIX + run + "-" + file + DRAFT;
  }

  public String draftTagOf(Draft kind) {
    return PREFIX + run + "-" + kind.name().toLowerCase(Locale.ROOT) + DRAFT;
  }

  /** After this its run, if it lives, can publish nothing that it has written so far. */
  public void discardDrafts(Location folder) throws IOException {
    for (Draft kind : Draft.values()) {
      folder.resolve(Manifest.PREFIX + job.key()).discardDraft(draftTagOf(kind));
    }
    for (int file = 0; file < names.size(); file++) {
      folder.resolve(names.get(file)).discardDraft(draftTagOf(file));
    }
  }

  @Override
  public Optional<Manifest.Input> inputOf(String name) {
    return Optional.ofNullable(sources.get(name));
  }

  @Override
  public Map<String, Origin> codeColumnsOf(String name) {
    return codeColumns.getOrDefault(name, Map.of());
  }

  /** With no version yet, it tells only the dictionary. */
  @Override
  public @Nullable Origin origin() {
    return job.writesValues() || job.dictionaryIdentity().isEmpty()
        ? null
        : new Origin(job.dictionary(), Mark.ofFirstRelease(job.dictionaryIdentity(), 0));
  }
}
