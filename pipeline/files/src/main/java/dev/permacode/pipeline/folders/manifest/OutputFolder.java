package dev.permacode.pipeline.folders.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.support.Json;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The records of one folder: its manifests, and in {@code _permacode/} its log, notes and drafts.
 * They speak only of the files directly in it. Every file there starts with {@code _} and has no
 * ending, so that no other program takes it for data.
 */
public record OutputFolder(Location location) {
  public static final String RECORDS = "_permacode";
  private static final String LOG = "log";
  private static final String NOTES = "open";
  private static final String DRAFTS = "drafts";
  private static final String RETIRED = "gone";
  private static final String FINISHED = "done";
  private static final String ENDED = "ended";
  private static final Pattern ENTRY = Pattern.compile("_[0-9]{1,18}");
  private static final Pattern DRAFT = Pattern.compile("_([0-9a-f]{16})_[0-9]+");
  private static final Pattern BIN = Pattern.compile("_bin_([0-9]{1,18})_[0-9a-f]{16}");

  /** The log's last entry. Its number is 0 if there is none. */
  public record Head(long number, LogEntry entry) {
    public LogEntry.State state() {
      return entry.state();
    }
  }

  /** Whether a file or folder of that name is one of Permacode's records, of any release. */
  public static boolean isBookkeeping(String name) {
    return name.equals(RECORDS)
        || name.startsWith(Claim.PREFIX)
        || name.startsWith(ManifestName.PREFIX)
        || name.startsWith(Job.INVALID_ROWS);
  }

  /** Whether it lies in some folder's records, where a glob may reach. */
  public static boolean isInRecords(Location path) {
    return path.toString().contains(RECORDS + "/") && ("/" + path).contains("/" + RECORDS + "/");
  }

  /** Lets a new process write its first entry and manifest sooner. */
  public static void prepareJson() {
    Json.prepare(LogEntry.class);
    Json.prepare(Manifest.Stored.class);
  }

  /** The DIR that it is so far below. */
  public OutputFolder above(int depth) {
    Location top = location;
    for (int up = 0; up < depth; up++) {
      top = Objects.requireNonNullElse(top.parent(), top);
    }
    return new OutputFolder(top);
  }

  /** Its empty files' names tell which manifests have inputs of which sizes. */
  public Location sizes() {
    return area("sizes");
  }

  private Location area(String name) {
    return location.resolve(RECORDS).resolve(name);
  }

  /** False if one request shows that it has no records of any release, as most folders have. */
  public boolean mayHaveBookkeeping() throws IOException {
    return !location.mayHave(Set.of(RECORDS, ManifestName.PREFIX, Claim.PREFIX)).isEmpty();
  }

  public boolean hasRecords() throws IOException {
    return location.resolve(RECORDS).isFolder();
  }

  /** Makes it, and the folders above it. Whoever may write to it may then write to its records. */
  public void make(Audience audience) throws IOException {
    location.resolve(RECORDS).makeLikeParent(audience);
    for (String name : List.of(LOG, NOTES, DRAFTS, RETIRED, FINISHED, ENDED)) {
      area(name).makeLikeParent(audience);
    }
  }

  public boolean isSafeToShare() throws IOException {
    return area(LOG).isSafeToShare();
  }

  private List<Long> numbers() throws IOException {
    return area(LOG).names().stream()
        .filter(ENTRY.asMatchPredicate())
        .map(name -> Long.parseLong(name.substring(1)))
        .sorted()
        .toList();
  }

  public long lastNumber() throws IOException {
    List<Long> numbers = numbers();
    return numbers.isEmpty() ? 0 : numbers.getLast();
  }

  /** Not so if an entry came just after the others had been deleted. */
  public boolean hasWholeLog() throws IOException {
    return numbers().contains(1L);
  }

  public Head head() throws IOException {
    long number = lastNumber();
    return new Head(number, entry(number));
  }

  /** Of the last entry that has a lower number. */
  public LogEntry.State stateBefore(long number) throws IOException {
    return entry(numbers().stream().filter(each -> each < number).reduce(0L, Math::max)).state();
  }

  private LogEntry entry(long number) throws IOException {
    Location file = entryFile(number);
    return number == 0 ? LogEntry.NONE : LogEntry.parse(file, bytesOf(file));
  }

  /**
   * Whether that is still the last entry, by a listing, since NFS may go on saying that a name is
   * absent. A log that was deleted starts its numbers again.
   */
  public boolean isAt(Head seen) throws IOException {
    return lastNumber() == seen.number && entry(seen.number).run().equals(seen.entry.run());
  }

  /** Whether that entry is still in the log. */
  public boolean has(Head seen) throws IOException {
    return lastNumber() >= seen.number && entry(seen.number).run().equals(seen.entry.run());
  }

  /** Whether any entry has had a manifest of that id. It may read the whole log. */
  public boolean hasEverHad(String idDigest) throws IOException {
    String start = ManifestName.PREFIX + idDigest;
    return anyEntry(
        entry -> entry.manifests().keySet().stream().anyMatch(name -> name.startsWith(start)));
  }

  public boolean anyEntry(Predicate<LogEntry> such) throws IOException {
    return lastEntry(such).isPresent();
  }

  public Optional<LogEntry> lastEntry(Predicate<LogEntry> such) throws IOException {
    for (long number : numbers().reversed()) {
      LogEntry entry = entry(number);
      if (such.test(entry)) {
        return Optional.of(entry);
      }
    }
    return Optional.empty();
  }

  /**
   * Of the manifests that its log has published for one id, or all if the digest is empty; or 0. It
   * reads every entry.
   */
  public long highestRevisionEver(String idDigest) throws IOException {
    return manifestsEver().stream()
        .filter(name -> name.idDigest().startsWith(idDigest))
        .mapToLong(ManifestName::revision)
        .reduce(0, Math::max);
  }

  /**
   * The files of each manifest that its log has published and not deleted. It reads every entry.
   */
  public Map<String, Set<String>> filesByLog() throws IOException {
    Map<String, Set<String>> files = new TreeMap<>();
    for (long number : numbers()) {
      LogEntry entry = entry(number);
      entry.delete().forEach(files::remove);
      for (String manifest : entry.manifests().keySet()) {
        files
            .computeIfAbsent(manifest, _ -> new TreeSet<>())
            .addAll(
                entry.adopted().orElse(Map.of()).getOrDefault(manifest, entry.files().keySet()));
      }
    }
    return files;
  }

  /** The manifests that 0.5.0 or 0.6.0 adopted, whose files the log therefore doesn't name. */
  public Set<String> adoptedWithoutFiles() throws IOException {
    LogEntry first = hasWholeLog() ? entry(1) : LogEntry.NONE;
    return first.isOfARun() || first.adopted().isPresent() || !first.files().isEmpty()
        ? Set.of()
        : first.manifests().keySet();
  }

  /** Those that its log has published. It reads every entry. */
  public List<ManifestName> manifestsEver() throws IOException {
    List<ManifestName> names = new ArrayList<>();
    for (long number : numbers()) {
      entry(number).manifests().keySet().stream()
          .map(ManifestName::parse)
          .filter(Objects::nonNull)
          .forEach(names::add);
    }
    return names;
  }

  /** Returns false if another run has created the entry after that one. */
  public boolean createEntryAfter(long number, LogEntry entry, Audience audience)
      throws IOException {
    Location file = entryFile(number + 1);
    byte[] text = entry.text();
    // A request that is repeated may meet its own file, so only reading it back tells.
    var _ = file.create(audience, text);
    boolean isOwn = Arrays.equals(text, bytesOf(file));
    if (isOwn && needsSignature(entry)) {
      var _ = area(LOG).resolve(signatureOf(number + 1, entry.run())).create(audience, new byte[0]);
    }
    return isOwn;
  }

  /** Runs with no id give their records the same names in every folder, so a copy replaces them. */
  private static boolean needsSignature(LogEntry entry) {
    String start = ManifestName.PREFIX + new Revision("", 1).idDigest();
    return !entry.files().isEmpty()
        && entry.manifests().keySet().stream().anyMatch(name -> name.startsWith(start));
  }

  private static String signatureOf(long number, String run) {
    return "_" + number + "_by_" + run;
  }

  /** Whether another run has signed that entry too, in a folder that was copied to this one. */
  public boolean isMerged(Head head) throws IOException {
    return needsSignature(head.entry)
        && area(LOG).list(signatureOf(head.number, "")).keySet().stream()
            .anyMatch(name -> !name.equals(signatureOf(head.number, head.entry.run())));
  }

  private Location entryFile(long number) {
    return area(LOG).resolve("_" + number);
  }

  public List<Note> notes() throws IOException {
    return area(NOTES).names().stream().map(Note::parse).filter(Objects::nonNull).toList();
  }

  public Location fileOf(Note note) {
    return area(NOTES).resolve(note.name());
  }

  public void write(Note note) throws IOException {
    var _ = fileOf(note).create(Audience.EVERYONE, new byte[0]);
  }

  public void write(Note note, Note.Work work, Audience audience) throws IOException {
    var _ = fileOf(note).create(audience, Json.stored(Manifest.FORMAT, work).getBytes(UTF_8));
  }

  /** Null if the note is empty, or has gone. */
  public Note.@Nullable Work workOf(Note note) throws IOException {
    Location file = fileOf(note);
    try {
      byte[] text = bytesOf(file);
      return text.length == 0
          ? null
          : Json.parse(file.toString(), text, Manifest.FORMAT, Note.Work.class);
    } catch (NoSuchFileException ended) {
      return null;
    }
  }

  /**
   * Records that a run with this folder as its DIR has published everything, or has stopped and is
   * not to be waited for.
   */
  public void recordFinished(String run) throws IOException {
    var _ = area(FINISHED).resolve("_" + run).create(Audience.EVERYONE, new byte[0]);
  }

  /** The notes of such a run never count. A request that was sent twice may bring them back. */
  public boolean hasFinished(String run) throws IOException {
    return area(FINISHED).resolve("_" + run).status() != null;
  }

  /**
   * Records that a note of this folder is as good as deleted, even if a late write brings it back.
   */
  public void recordEnded(Note note) throws IOException {
    var _ = area(ENDED).resolve(note.name()).create(Audience.EVERYONE, new byte[0]);
  }

  /** A run that has been ended and lives on writes notes of new names, so it counts again. */
  public boolean areEnded(List<Note> notes) throws IOException {
    for (Note note : notes) {
      if (area(ENDED).resolve(note.name()).status() == null) {
        return false;
      }
    }
    return true;
  }

  /** The folder whose note that file is. */
  public static OutputFolder ofNote(Location file) {
    return new OutputFolder(file).above(3);
  }

  public static String draftName(String run, int serial) {
    return "_" + run + "_" + serial;
  }

  public static String runOf(String draft) {
    return draft.substring(1, draft.lastIndexOf('_'));
  }

  static boolean isDraft(String name) {
    return DRAFT.matcher(name).matches();
  }

  public Location draft(String name) {
    return location.resolve(RECORDS + "/" + DRAFTS + "/" + name);
  }

  public List<String> drafts() throws IOException {
    return area(DRAFTS).names().stream().filter(OutputFolder::isDraft).toList();
  }

  /** Where a run puts the files that it deletes for that entry. */
  public Location bin(long entry, String run) {
    return area(DRAFTS).resolve("_bin_" + entry + "_" + run);
  }

  public List<Location> binsBefore(long entry) throws IOException {
    return area(DRAFTS).names().stream()
        .map(BIN::matcher)
        .filter(name -> name.matches() && Long.parseLong(name.group(1)) < entry)
        .map(name -> area(DRAFTS).resolve(name.group()))
        .toList();
  }

  public void retire(String name) throws IOException {
    var _ = area(RETIRED).resolve(retirementOf(name)).create(Audience.EVERYONE, new byte[0]);
  }

  public List<String> retiredAmong(Set<String> names) throws IOException {
    Set<String> all = area(RETIRED).names();
    return names.stream()
        .filter(name -> !all.isEmpty() && all.contains(retirementOf(name)))
        .toList();
  }

  private static String retirementOf(String name) {
    return "_" + Job.digest(List.of(name));
  }

  public void flushNotes() throws IOException {
    area(NOTES).flush();
  }

  public Location.@Nullable ManyDrafts openForManyDrafts(boolean durable) throws IOException {
    return area(DRAFTS).openForManyDrafts(durable);
  }

  public void flushDrafts() throws IOException {
    area(DRAFTS).flush();
  }

  public void flushRetired() throws IOException {
    area(RETIRED).flush();
  }

  public void flushLog() throws IOException {
    area(LOG).flush();
    location.resolve(RECORDS).flush();
  }

  /** Of every release's manifests. */
  public List<String> manifestFiles() throws IOException {
    return location.list(ManifestName.PREFIX).keySet().stream()
        .filter(ManifestName::isManifest)
        .toList();
  }

  /** Those of one id, or of all if the digest is empty. */
  public List<ManifestName> manifestNames(String idDigest) throws IOException {
    return location.list(ManifestName.PREFIX + idDigest).keySet().stream()
        .map(ManifestName::parse)
        .filter(Objects::nonNull)
        .toList();
  }

  /** The same, read. */
  public Map<ManifestName, Manifest> manifests(String idDigest) throws IOException {
    Map<ManifestName, Manifest> manifests = new LinkedHashMap<>();
    for (ManifestName name : manifestNames(idDigest)) {
      manifests.put(name, read(name));
    }
    return manifests;
  }

  public Manifest read(ManifestName name) throws IOException {
    return read(name.toString());
  }

  public Manifest read(String name) throws IOException {
    Location file = location.resolve(name);
    return Manifest.parse(file, bytesOf(file));
  }

  /** The manifests from before revisions, by their files' names. */
  public Map<String, Manifest> earlierManifests() throws IOException {
    Map<String, Manifest> manifests = new TreeMap<>();
    for (String name : manifestFiles()) {
      if (ManifestName.parse(name) == null) {
        manifests.put(name, read(name));
      }
    }
    return manifests;
  }

  /** The claims from before revisions. */
  public List<Claim> claims() throws IOException {
    List<Claim> claims = new ArrayList<>();
    for (String name : location.list(Claim.PREFIX).keySet()) {
      if (Claim.isClaim(name)) {
        Location file = location.resolve(name);
        claims.add(Claim.parse(file, bytesOf(file)));
      }
    }
    return claims;
  }

  private static byte[] bytesOf(Location file) throws IOException {
    try (InputStream in = Channels.newInputStream(file.open())) {
      return in.readAllBytes();
    }
  }

  @Override
  public String toString() {
    return location.toString();
  }
}
