package dev.permacode.pipeline.output;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.input.Arrivals;
import dev.permacode.pipeline.input.FileNames;
import dev.permacode.pipeline.input.Hidden;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.manifest.Attempt;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Manner;
import dev.permacode.pipeline.manifest.PathDigests;
import dev.permacode.pipeline.manifest.Standing;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A folder for outputs, which several jobs may share. */
public final class FolderOutlet implements Outlet, Closeable {
  public enum Option {
    /** The files need not outlast a power failure. */
    NO_SYNC,
    /** A load adds to earlier ones, even if their inputs have gone from its PATHs. */
    APPEND,
    /** Jobs that are in the way are removed. */
    OVERWRITE,
    /** Earlier jobs' files are removed from the folders that the job writes to. */
    REPLACE_PARTITIONS
  }

  private final Location folder;
  private final Optional<Manner> manner;
  private final Set<Option> options;

  /** On the whole folder, from {@link #announce} until the run's files have names. */
  private @Nullable Stake notice;

  private Errand errand = new Errand(Set.of(), "");

  /** The claims that {@link #announce} found. */
  private List<Claim> before = List.of();

  /** Whether the run may not write here, so that nobody is to wait for it. */
  private boolean refused;

  private boolean missed;

  public FolderOutlet(Location folder, Option... options) {
    this(folder, Optional.empty(), options);
  }

  public FolderOutlet(Location folder, Optional<Manner> manner, Option... options) {
    this.folder = folder;
    this.manner = manner;
    this.options = Set.of(options);
  }

  /**
   * Claims the folder for one run, before that has read or connected. So however early the run
   * ends, its folder doesn't pass for a day with no rows.
   *
   * @param request stands for the command. Only the same again takes over the claim of a killed
   *     one.
   */
  public void announce(Job job, String request, List<Location> paths) {
    try {
      // A signal that came during the start must not end the run before it has left word.
      Stake.despiteInterrupts(() -> putNotice(job, request, paths));
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  private void putNotice(Job job, String request, List<Location> paths) throws IOException {
    Set<Location> inputFolders = new HashSet<>();
    for (Location path : paths) {
      inputFolders.add(path.real());
    }
    checkOutside(inputFolders);
    errand = new Errand(inputFolders, "");
    folder.resolve(Claim.newDraftTag()).checkWritable();
    before = new Ledger(folder).claims();
    Claim claim =
        Claim.withNoNames(job, standingAtFirst(job, request), request, foldersMade(before))
            .in(new Attempt(has(Option.OVERWRITE), Set.of()));
    notice = new Stake(folder, Audience.EVERYONE, claim);
    notice.put(claim);
  }

  /** Only its files will tell whether a job that is known by its PATHs is a retry. */
  private Standing standingAtFirst(Job job, String request) {
    String name = job.id().isEmpty() ? UUID.randomUUID().toString() : job.id();
    Standing own = Standing.after(before, name, has(Option.REPLACE_PARTITIONS));
    List<Claim> runs =
        before.stream()
            .filter(other -> other.isFor(request) || other.job().isNamedLike(job))
            .toList();
    return (job.sumsUp() || (job.addsCodes() && job.id().isEmpty()) ? own : own.asRetryOf(runs))
        .in(manner.map(options -> options.afterUnfinished(runs)));
  }

  /** By this run, or by one that has ended before it knew who may read them. */
  private int foldersMade(List<Claim> others) throws IOException {
    int made = 0;
    for (Location above = folder.real();
        above != null && above.status() == null;
        above = above.parent()) {
      made++;
    }
    return others.stream().mapToInt(Claim::madeFolders).reduce(made, Math::max);
  }

  /** For a run that has found these files, at their real paths. With more files, it is no retry. */
  Standing standingOf(Job job, Set<String> inputs, Likeness likeness)
      throws IOException, InterruptedException {
    if (notice == null) {
      return Standing.of(job).restating(has(Option.REPLACE_PARTITIONS)).in(manner);
    }
    Claim own = notice.claim();
    List<Claim> earlier = new ArrayList<>();
    for (Claim other : runsOfSameCommand(own)) {
      if (other.sources().isEmpty() ? mayHaveListed(other, inputs) : likeness.repeats(other)) {
        earlier.add(other);
      }
    }
    return own.standing().asRetryOf(earlier).in(manner);
  }

  /** One that failed with no files has looked, and one that was killed with none may not have. */
  private static boolean mayHaveListed(Claim other, Set<String> inputs) {
    return other.listed().isEmpty()
        ? other.sought().map(sought -> sought.absent().isEmpty()).orElse(true)
        : PathDigests.hasAll(other.listed(), inputs);
  }

  /** Whether that run had looked at its PATHs, if it ever did, before this one began. */
  boolean cameAfter(Claim other) {
    return before.stream()
        .anyMatch(then -> then.run().equals(other.run()) && then.listed().equals(other.listed()));
  }

  /** None unless the job is known by its PATHs. */
  private List<Claim> runsOfSameCommand(Claim own) {
    return before.stream()
        .filter(other -> own.isKnownByPaths() && other.isFor(own.request()))
        .toList();
  }

  /**
   * Whether the run, with these files, leaves nothing to be read of a failed job with no id.
   *
   * @param replay whether the folder has those files already, which that job may have been to
   *     overwrite
   */
  boolean makesGood(Claim word, Set<Location> inputs, boolean replay) throws IOException {
    boolean adds =
        !has(Option.REPLACE_PARTITIONS)
            && !word.standing().restates()
            && !(replay && word.attempt().overwrites());
    return word.sought().isEmpty()
        || (adds && cameAfter(word) && errand.writesSameFilesAs(word))
        || readsRestOf(word, inputs);
  }

  /** The same, going only by the paths that it sought. */
  boolean readsRestOf(Claim word, Set<Location> inputs) throws IOException {
    return word.sought().isPresent() && errand.makesGood(folder, word, inputs, cameAfter(word));
  }

  /** Whether that job had failed for want of input, and this run may be its correction. */
  boolean mayCorrect(Claim word) throws IOException {
    return before.contains(word)
        && errand.mayCorrect(word)
        && !Arrivals.haveCome(folder, word.sought().orElseThrow());
  }

  /** What {@link #announce} was given, or else empty. */
  public String request() {
    return notice == null ? "" : notice.claim().request();
  }

  Attempt attempt() {
    return notice == null ? new Attempt(has(Option.OVERWRITE), Set.of()) : notice.claim().attempt();
  }

  Location folder() {
    return folder;
  }

  boolean has(Option option) {
    return options.contains(option);
  }

  /** Whether the claim is this run's own, with no names. */
  boolean isNotice(Claim claim) {
    return notice != null && notice.claim().run().equals(claim.run());
  }

  /** The names in a folder can say as much as its files do, as those of groups' bitmaps do. */
  void restrictTo(Audience audience) throws IOException {
    Location made = folder.real();
    for (int left = notice == null ? 0 : notice.claim().madeFolders();
        left > 0 && made != null;
        left--) {
      try {
        made.restrictTo(audience);
      } catch (FileSystemException anotherUsers) {
        // Only a folder's owner may shut it.
      }
      made = made.parent();
    }
  }

  /** Whether another run has taken this one's place since {@link #announce}. */
  boolean lostNotice() throws IOException {
    return notice != null && !notice.isHeld();
  }

  void withdrawNotice() throws IOException {
    if (notice != null) {
      notice.withdraw();
    }
  }

  @Override
  public void close() throws IOException {
    Stake stake = notice;
    if (stake != null && stake.isHeld()) {
      Stake.despiteInterrupts(() -> giveUp(stake));
    }
  }

  /** Has the run leave word, although the folder refuses it. */
  void stayMissed() {
    missed = true;
  }

  /** The same, for only these of the files that it has listed, before it has been let in. */
  void stayMissedFor(Set<Location> files) throws IOException {
    if (!files.isEmpty() && notice != null && notice.isHeld()) {
      notice.put(notice.claim().havingListed(files));
      stayMissed();
    }
  }

  boolean staysMissed() {
    return missed;
  }

  void refuse() {
    refused = true;
  }

  /** For a run that has failed and changed nothing. */
  void giveUp(Stake stake) throws IOException {
    Claim claim = stake.claim();
    if (!stake.isHeld()) {
      return;
    }
    boolean byPaths = claim.isKnownByPaths();
    Claim word = byPaths ? errand.wordOf(claim) : claim.asFailed();
    if ((refused && !missed) || !(claim.hasGivenId() || (byPaths && !stake.isAmongStrangers()))) {
      stake.giveUp(word);
    } else {
      // The files that it found only after its failure may not be all that it was to read.
      boolean unsure = !word.listed().equals(claim.listed());
      stake.fail(word, unsure || missed || has(Option.REPLACE_PARTITIONS) || has(Option.OVERWRITE));
    }
  }

  @Override
  public boolean isStream() {
    return false;
  }

  @Override
  public void checkOutside(Inputs inputs) throws IOException {
    checkOutside(inputs.folders());
  }

  private void checkOutside(Set<Location> inputFolders) throws IOException {
    for (Location above = folder.real(); above != null; above = above.parent()) {
      if (inputFolders.contains(above) && above.isFolder()) {
        // Word of this failure would stop all who read the input.
        withdrawNotice();
        throw PermacodeException.invalid(
            "--out %s is in the input folder %s, where a later run would read its codes as input."
                    .formatted(folder, above)
                + " Choose a folder outside it.");
      }
    }
  }

  /** Should a run get no further, its files tell its retry from the next hour's command. */
  private void noteListing(Inputs inputs) throws IOException {
    if (notice != null && notice.claim().job().addsCodes() && notice.isHeld()) {
      Set<Location> files = new HashSet<>();
      inputs.files().stream().map(InputFile::real).filter(Objects::nonNull).forEach(files::add);
      errand =
          files.isEmpty()
              ? errand
              : errand.writing(inputs.files().stream().map(InputFile::name).toList());
      Claim claim = notice.claim();
      Optional<String> shape = files.isEmpty() ? Optional.empty() : Optional.of(shapeOf(inputs));
      try {
        notice.put(claim.havingListed(files).standingAt(claim.standing().shaped(shape)));
      } catch (IOException e) {
        throw unwritable(e);
      }
    }
  }

  private static String shapeOf(Inputs inputs) {
    return Job.digest(
        inputs.files().stream()
            .map(file -> file.source().sizeBytes() + " " + file.name())
            .sorted()
            .toList());
  }

  /** Whether that run had found the same files as this one. */
  boolean listsSameAs(Claim other) {
    return notice != null && notice.claim().listed().equals(other.listed());
  }

  @Override
  public void checkApart(Inputs inputs) throws IOException {
    noteListing(inputs);
    Repeats.refuse(inputs.files());
    checkOutside(inputs);
    Set<@Nullable Location> sources = new HashSet<>();
    inputs.files().forEach(file -> sources.add(file.real()));
    Map<String, InputFile> byName = new HashMap<>();
    for (InputFile file : inputs.files()) {
      String source = file.source().name();
      Location target = folder.resolve(file.name());
      InputFile other = byName.put(file.name(), file);
      if (other != null) {
        throw PermacodeException.invalid(
            "%s and %s would both be written to %s. Rename one, or give a folder above both as PATH."
                .formatted(other.source().name(), source, target));
      }
      if (sources.contains(target.real())) {
        refuse();
        throw PermacodeException.invalid(
            "The output of %s would replace the input %s. Choose another --out."
                .formatted(source, target));
      }
      if (!FileNames.isPlain(target.name())
          && file.listed() == null
          && inputs.selection().hidden() != Hidden.READ) {
        throw PermacodeException.invalid(
            "The output of %s would have a name that readers pass over.".formatted(source)
                + " Rename the file, or add --hidden read.");
      }
    }
  }

  @Override
  public Output open(Plan plan, SpareCores cores) throws InterruptedException {
    try {
      for (Location spelling : folder.aliases()) {
        plan.files().forEach(file -> checkPartitions(spelling.resolve(file.name()), file.added()));
      }
      return new FolderOutput(this, plan, cores);
    } catch (PermacodeException e) {
      refuse();
      throw e;
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  /** Readers take a folder {@code day=1} for a column, and prefer it to the file's own. */
  private static void checkPartitions(Location file, Plan.NewColumns added) {
    for (Location above = file.parent(); above != null; above = above.parent()) {
      int equals = above.name().indexOf('=');
      for (String column : equals < 0 ? List.<String>of() : added.all()) {
        if (Columns.clash(column, above.name().substring(0, equals))) {
          throw PermacodeException.invalid(
              "%s would have the new column %s, and readers would take its values from the folder's name, %s."
                      .formatted(file, Columns.show(column), above.name())
                  + " Rename the folder or the input's column.");
        }
      }
    }
  }

  PermacodeException unwritable(IOException cause) {
    return PermacodeException.invalid(
        "The output can't be written to %s: %s. Put that right, or choose another --out."
            .formatted(folder, FileErrors.reason(cause)));
  }
}
