package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.FolderOutlet.Option.OVERWRITE;
import static dev.permacode.pipeline.output.FolderOutlet.Option.REPLACE_PARTITIONS;
import static java.util.function.Predicate.not;

import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.Manner;
import dev.permacode.pipeline.manifest.PathDigests;
import dev.permacode.pipeline.manifest.Standing;
import dev.permacode.pipeline.manifest.Withdrawal;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which jobs came after a run's own. Running an earlier command again must never undo a later one,
 * so making this refuses a run whose job has been withdrawn.
 */
final class Seniority {
  /** For the run's manifest. */
  final Standing standing;

  /** The tombstones that the run was told to overrule, by their files' names. */
  final Map<String, Manifest> overruled = new TreeMap<>();

  final Arrears arrears;

  private final Survey survey;
  private final Survey.Findings found;
  private final FolderOutlet outlet;
  private final Refusals refusals;
  private final Job job;

  /** The manifests of the run's earlier runs. */
  private final List<Manifest> finished;

  private final Set<String> finishedNames = new HashSet<>();

  /** The folders in which one of those has already replaced all that came before it. */
  private final Set<String> restatedFolders = new HashSet<>();

  /** A manifest's, where a job has one: a claim beside it is of a replay, which began later. */
  private final Map<String, Manifest> manifestsByJob = new HashMap<>();

  /**
   * Ranks the run.
   *
   * @param repeated the accounts of its own earlier runs, whatever their ids
   */
  Seniority(
      Survey survey,
      Survey.Findings found,
      FolderOutlet outlet,
      Refusals refusals,
      Collection<Account> repeated)
      throws IOException, InterruptedException {
    this.survey = survey;
    this.found = found;
    this.outlet = outlet;
    this.refusals = refusals;
    job = survey.plan.job();
    arrears = new Arrears(outlet.folder(), survey, found, repeated);
    Collection<Manifest> manifests = found.view().manifests().values();
    manifests.forEach(manifest -> manifestsByJob.put(manifest.job().nameKey(), manifest));
    // Each run of bitmap says anew what its input holds.
    List<Manifest> madeAgain =
        manifests.stream()
            .filter(manifest -> !job.sumsUp() && repeated.contains(manifest))
            .toList();
    madeAgain.forEach(own -> finishedNames.addAll(own.names()));
    finished = isNewLoad(madeAgain) ? List.of() : madeAgain;
    for (Manifest own : finished) {
      if (own.standing().restates()) {
        found.namesOf(own.job()).map(Account::folderOf).forEach(restatedFolders::add);
      }
    }
    Manifest first = finished.isEmpty() ? manifestsByJob.get(job.nameKey()) : finished.getFirst();
    boolean isNew = job.sumsUp() || (survey.plan.unnamed() && !addsNothing());
    Standing place = (isNew || first == null) ? survey.standing : first.standing();
    for (Account earlier : survey.plan.unnamed() ? repeated : List.<Account>of()) {
      place = place.repeating(earlier, survey.names);
    }
    for (Claim earlier : found.view().claims()) {
      place = addsToUnread(earlier) ? place.addingTo(earlier) : place;
    }
    boolean goesBack = checkTombstones();
    // Its own tombstone doesn't say what became of the files once another load had taken them over.
    if (survey.plan.unnamed() || (goesBack && job.isLoad())) {
      checkWithdrawnRows(repeated);
    }
    checkNamelessTombstones(repeated);
    Manner manner = survey.standing.manner().orElse(null);
    standing =
        place
            .restating(
                outlet.has(REPLACE_PARTITIONS)
                    || finished.stream().anyMatch(own -> own.standing().restates() && hasAll(own)))
            .in(manner == null ? Optional.empty() : Optional.of(correcting(manner, repeated)));
    for (Account other : found.view().accounts()) {
      checkNotOvertakenBy(other);
    }
    for (Account other : found.view().accounts()) {
      checkNotRestatedSince(other);
    }
    checkSureToSpare(repeated);
  }

  /**
   * Whether the run has more than the files of a restatement with no id that had read none. A
   * tombstone of that one's paths would stop the next export to them.
   */
  private boolean addsToUnread(Claim other) {
    Set<String> listed = other.soughtInputs();
    return !job.sumsUp()
        && !listed.isEmpty()
        && other.sources().isEmpty()
        && other.standing().restates()
        && survey.standing.comesAfter(other.standing())
        && PathDigests.mayShare(listed, survey.inputs)
        && !PathDigests.hasAll(listed, survey.inputs);
  }

  /** With more files or other PATHs a run is a new job, but it still has a failed one's. */
  private void checkNotRestatedSince(Account failure) throws IOException, InterruptedException {
    Set<String> owed = arrears.of(failure, finishedNames);
    Withdrawal how = arrears.restatementSince(failure, owed);
    if (how != null && !mayGoBack(how)) {
      stayMissedBeside(owed);
      String remedy = job.isLoad() ? "give an --id" : "move them to another folder";
      throw late(
          "was to get files of this command (if these are new rows, %s)".formatted(remedy), how);
    }
  }

  /** An hourly job over a growing folder brings new hours along with those that are refused. */
  private void stayMissedBeside(Set<String> refused) throws IOException, InterruptedException {
    if (survey.plan.isKnownByPaths()) {
      Set<Location> fresh = new HashSet<>(survey.filledInputsOf(newBeside(refused)));
      for (Manifest other : found.view().manifests().values()) {
        survey.ancestry.dropConverted(fresh, other);
      }
      outlet.stayMissedFor(fresh);
    }
  }

  /** A rerun must leave the jobs since its first run, which a new restatement must remove. */
  private void checkSureToSpare(Collection<Account> repeated) throws IOException {
    if (survey.opening && survey.plan.unnamed() && outlet.has(REPLACE_PARTITIONS)) {
      for (Manifest other : found.view().manifests().values()) {
        if (!repeated.contains(other)
            && other.names().stream().anyMatch(found::isInOwnFolders)
            && isLater(other)
            && mayBeNew()) {
          throw refusals.of(
              "",
              "has files of %s, which came after a load that this may be a rerun of"
                  .formatted(other.job()),
              "To keep them, leave out --replace-partitions. To remove them, add --overwrite.");
        }
      }
    }
  }

  /** Whether the run differs from the one whose place it has. Its input may be the next night's. */
  private boolean mayBeNew() throws IOException {
    for (Claim first : finished.isEmpty() ? found.view().claims() : List.<Claim>of()) {
      if (first.standing().name().equals(standing.name()) && !survey.hasInputsOf(first)) {
        return true;
      }
    }
    return finished.stream().anyMatch(own -> own.withdrawal() != null || own.hasGivenId());
  }

  /**
   * One with no id is no replay if it has more files than each, or restates where they only added.
   */
  private boolean isNewLoad(List<Manifest> madeAgain) {
    return survey.plan.unnamed()
        && outlet.has(REPLACE_PARTITIONS)
        && madeAgain.stream().filter(this::hasAll).allMatch(Seniority::onlyAdded);
  }

  /** Refuses a run whose own options a later run of the same inputs has corrected. */
  private Manner correcting(Manner own, Collection<Account> repeated)
      throws IOException, InterruptedException {
    List<Manner> earlier = new ArrayList<>();
    for (Manifest other : found.view().manifests().values()) {
      Manner theirs = other.standing().manner().filter(not(own::equals)).orElse(null);
      String shared = theirs == null ? null : survey.ancestry.sharedWith(other).orElse(null);
      if (theirs != null && shared != null) {
        Withdrawal how = Withdrawal.removedBy("a later run with other options");
        if (theirs.hasCorrected(own)
            && (survey.plan.unnamed() || other.job().isRunOf(job))
            && !mayGoBack(how)) {
          stayMissedBeside(Set.of());
          checkMayGoBack(how, "had this command's " + shared);
        }
        earlier.add(theirs);
      }
    }
    // A replay or a retry is older than any correction that has yet to finish.
    if (finished.stream()
        .flatMap(each -> each.standing().manner().stream())
        .noneMatch(own::isLike)) {
      for (Account other : repeated) {
        other
            .standing()
            .manner()
            .filter(theirs -> other instanceof Manifest || !theirs.hasCorrected(own))
            .ifPresent(earlier::add);
      }
    }
    return own.after(earlier);
  }

  private boolean hasAll(Manifest own) {
    return own.names().containsAll(survey.names);
  }

  /** Earlier releases wrote no standing, so their manifests don't say. */
  private static boolean onlyAdded(Manifest manifest) {
    return manifest.standing().version() > 0 && !manifest.standing().restates();
  }

  /** Whether the folder has all of the run's files from an earlier run. */
  boolean addsNothing() {
    return finishedNames.containsAll(survey.names);
  }

  /** Whether it has more files than its earlier runs had, under whatever names. */
  boolean hasGrown() {
    return survey.names.size() > finishedNames.size();
  }

  /** Whether that job's files must outlast the run's {@code --replace-partitions}. */
  boolean isLater(Account other) {
    if (outlet.has(OVERWRITE) && !job.sumsUp()) {
      return false;
    }
    Manifest manifest = manifestsByJob.get(other.job().nameKey());
    Standing theirs = standingOf(other);
    if (theirs.comesAfter(standing) || standing.comesAfter(theirs)) {
      return theirs.comesAfter(standing);
    } else if (job.sumsUp()) {
      return other instanceof Manifest && survey.lostNotice;
    } else if (finished.isEmpty()) {
      return false;
    }
    return manifest == null
        || other.names().stream()
            .filter(found::isInOwnFolders)
            .map(Account::folderOf)
            .allMatch(restatedFolders::contains)
        || finished.stream().anyMatch(own -> isNewer(manifest, own.mark()));
  }

  private Standing standingOf(Account other) {
    Manifest manifest = other.job().sumsUp() ? null : manifestsByJob.get(other.job().nameKey());
    return (manifest == null ? other : manifest).standing();
  }

  private boolean isNewer(Manifest other, @Nullable Mark own) {
    Mark theirs = other.mark();
    return job.isLoad()
        && other.job().isLoad()
        && own != null
        && theirs != null
        && (other.hasGivenId() ? theirs.version() : other.standing().version()) > own.version()
        && theirs.mixesWith(own);
  }

  /** Where the folder has no word on which of two loads began first, their versions must do. */
  void checkMayRestate(Account other) throws IOException, InterruptedException {
    if (!(other instanceof Manifest manifest) || outlet.has(OVERWRITE)) {
      return;
    }
    if (manifest.standing().hasOutgrown(outlet.attempt())
        || survey.ancestry.isOutgrownBy(manifest, survey.standing)) {
      survey.withdrawn = true;
      throw refusals.of(
          "",
          "has had these same files, and %s has since added to them".formatted(other.job()),
          job.isLoad()
              ? "If this input restates that load, give an --id."
              : "To remove that job's files, add --overwrite.");
    } else if (finished.isEmpty()
        && !standing.comesAfter(standingOf(other))
        && isNewer(manifest, survey.committed)) {
      survey.withdrawn = true;
      throw refusals.of(
          "",
          "has files of %s, which was committed after this load".formatted(other.job()),
          "To keep them, leave out --replace-partitions. To remove them, add --overwrite.");
    }
  }

  /**
   * A tombstone of any part stops a part that has no files of its own left to mend or to finish.
   * Each has claimed its files by the commit, so they are still wanted if only other folders went.
   *
   * @return whether the run overrules any
   */
  private boolean checkTombstones() throws IOException {
    boolean goesBack = false;
    Set<String> unwritten = new HashSet<>(survey.names);
    unwritten.removeAll(finishedNames);
    boolean stands =
        found.view().manifests().values().stream()
            .anyMatch(own -> own.job().isSamePartAs(job) && own.withdrawal() == null);
    boolean owesRows =
        !survey.names.isEmpty()
            && (!survey.opening
                || found.view().claims().stream()
                    .anyMatch(own -> own.job().isRunOf(job) && !own.sources().isEmpty()));
    for (var entry : found.view().manifests().entrySet()) {
      Manifest manifest = entry.getValue();
      Withdrawal withdrawal = manifest.withdrawal();
      if (withdrawal != null
          && (manifest.job().isRunOf(job)
              || (manifest.job().isNamedLike(job)
                  && !stands
                  && !(owesRows && lostOnlyOtherFolders(manifest) && !mayGoBack(withdrawal)))
              || (survey.isOwnRequest(withdrawal)
                  && (!withdrawal.listed().isEmpty()
                      || arrears.restatementSince(manifest, unwritten) != null)))) {
        if (survey.isOwnRequest(withdrawal)
            ? arrears.hasFilesBeyondTombstones()
            : !survey.opening && !mayGoBack(withdrawal) && isOwedBesideLossOf(manifest)) {
          outlet.stayMissed();
        }
        checkMayGoBack(
            withdrawal,
            survey.isOwnRequest(withdrawal)
                ? "was to get files of this command (if these are new rows, delete %s)"
                    .formatted(outlet.folder().resolve(entry.getKey()))
                : "had files of this job");
        if (!manifest.job().isRunOf(job)) {
          overruled.put(entry.getKey(), manifest);
        }
        goesBack = true;
      }
    }
    return goesBack;
  }

  private boolean lostOnlyOtherFolders(Manifest part) {
    Predicate<String> lost = placesLostBy(part);
    return lost != null && survey.names.stream().noneMatch(lost);
  }

  /** Whether the run has rows for other folders than those that a finished part has lost. */
  private boolean isOwedBesideLossOf(Manifest part) {
    Predicate<String> lost = placesLostBy(part);
    return part.job().isSiblingOf(job) && lost != null && !survey.names.stream().allMatch(lost);
  }

  private static @Nullable Predicate<String> placesLostBy(Manifest part) {
    return part.hadFinished() ? Objects.requireNonNull(part.withdrawal()).places() : null;
  }

  /** A restatement may well have some unchanged files among its new ones. */
  private void checkWithdrawnRows(Collection<Account> repeated)
      throws IOException, InterruptedException {
    Set<String> own = new HashSet<>();
    for (Account earlier : repeated) {
      if (hadBeenLetIn(earlier)) {
        own.addAll(earlier.names());
      }
    }
    Map<String, Withdrawal> revived = new TreeMap<>();
    for (Manifest other : found.view().manifests().values()) {
      for (String name : survey.ancestry.revivedOf(other, outlet.has(REPLACE_PARTITIONS))) {
        Withdrawal how = Objects.requireNonNull(other.withdrawal());
        if (!isOwnDoing(how)) {
          revived.merge(name, how, (one, two) -> one.restated() ? one : two);
        }
      }
    }
    revived.keySet().removeAll(own);
    if (!revived.isEmpty()
        && (!outlet.has(REPLACE_PARTITIONS) || newBeside(revived.keySet()).isEmpty())) {
      if (!revived.values().stream().allMatch(this::mayGoBack)) {
        stayMissedBeside(revived.keySet());
      }
      for (var file : revived.entrySet()) {
        checkMayGoBack(
            file.getValue(),
            "had %s from the same bytes (if these are new rows, give %s --id)"
                .formatted(file.getKey(), survey.plan.unnamed() ? "an" : "a new"));
      }
    }
  }

  /** A restatement may have kept some of the bytes that it replaced. */
  private boolean isOwnDoing(Withdrawal how) {
    return IntStream.range(0, job.parts())
        .anyMatch(places -> how.by().equals(job.partAfter(places).toString()));
  }

  /**
   * Whether a job whose files the run makes again shows that it is no late run of another. A
   * restatement with an id doesn't, as it may have read the same bytes with other options. Nor do
   * jobs of which the run would make a new restatement, with no file of its own.
   */
  private boolean hadBeenLetIn(Account earlier) {
    return switch (earlier) {
      case Claim claim -> !claim.sources().isEmpty();
      case Manifest manifest ->
          !addsNothing()
              || !(finished.isEmpty() || (manifest.hasGivenId() && manifest.standing().restates()));
    };
  }

  /** The files that the folder neither has nor had, whichever job's they are now. */
  private Set<String> newBeside(Set<String> revived) throws IOException, InterruptedException {
    Set<String> fresh = new HashSet<>(survey.names);
    fresh.removeAll(revived);
    for (Manifest other : found.view().manifests().values()) {
      fresh.removeAll(survey.ancestry.knownTo(other));
    }
    return fresh;
  }

  /** Earlier releases kept nothing of the files that a restatement took from a load. */
  private void checkNamelessTombstones(Collection<Account> repeated) throws IOException {
    for (var entry : found.view().manifests().entrySet()) {
      Manifest old = entry.getValue();
      if (survey.ancestry.mayHaveBeenOwn(old)
          && !addsNothing()
          && (repeated.contains(old)
              || (isRestatedHere(old) && survey.isNewerThanInputs(entry.getKey())))) {
        checkMayGoBack(
            Objects.requireNonNull(old.withdrawal()),
            "had a load that may have been of these files (if it was not, give an --id)");
      }
    }
  }

  private boolean isRestatedHere(Manifest old) {
    String restater = Objects.requireNonNull(old.withdrawal()).by();
    return found.view().manifests().values().stream()
        .filter(other -> other.job().toString().equals(restater))
        .flatMap(Manifest::namesEverHad)
        .anyMatch(found::isInOwnFolders);
  }

  private boolean mayGoBack(Withdrawal withdrawal) {
    return withdrawal.yieldsTo(outlet.has(OVERWRITE), outlet.has(REPLACE_PARTITIONS));
  }

  private void checkMayGoBack(Withdrawal withdrawal, String what) throws IOException {
    if (mayGoBack(withdrawal)) {
      return;
    }
    survey.withdrawn = true;
    for (Claim claim : found.view().claims()) {
      if (isHopeless(claim, withdrawal)) {
        survey.ledger().drop(claim);
      }
    }
    throw late(what, withdrawal);
  }

  /** A late run that failed early has left word, which no retry could ever clear. */
  private boolean isHopeless(Claim claim, Withdrawal withdrawal) {
    return claim.names().isEmpty()
        && claim.isFor(outlet.request())
        && !survey.plan.unnamed()
        && !claim.mayUndo(withdrawal);
  }

  /** A restatement leaves no tombstone for a job that had not yet named its files. */
  private void checkNotOvertakenBy(Account other) {
    Job theirs = other.job();
    if (theirs.isNamedLike(job) || !finished.isEmpty()) {
      return;
    }
    boolean restates = other.standing().restates();
    if (job.sumsUp()) {
      boolean replaces =
          other instanceof Manifest manifest
              ? restates && !manifest.isTombstone()
              : restates && !other.names().isEmpty();
      if (theirs.sumsUp()
          && isLater(other)
          && (replaces || other.names().stream().anyMatch(survey.names::contains))) {
        throw refusals.of(
            "",
            "has newer bitmaps, from a command that began after this one",
            "If this one is still wanted, run it again, alone.");
      }
    } else if (restates
        && standingOf(other).comesAfter(standing)
        && other.names().stream().anyMatch(found::isInOwnFolders)
        && !(outlet.has(OVERWRITE) && outlet.has(REPLACE_PARTITIONS))) {
      Withdrawal withdrawal = Withdrawal.restatedBy(theirs);
      if (found.view().accounts().stream().noneMatch(survey::isOfOwnJob)) {
        if (job.parts() == 1 && isOvertakenEverywhere()) {
          survey.overtaken = withdrawal;
        } else {
          outlet.stayMissed();
        }
      }
      throw late("was to get files of this job", withdrawal);
    }
  }

  private boolean isOvertakenEverywhere() {
    Set<String> left = new HashSet<>(found.folders());
    found.view().accounts().stream()
        .filter(other -> other.standing().restates() && standingOf(other).comesAfter(standing))
        .flatMap(other -> other.names().stream())
        .forEach(name -> left.remove(Account.folderOf(name)));
    return left.isEmpty();
  }

  private PermacodeException late(String what, Withdrawal withdrawal) {
    String remedy =
        withdrawal.restated()
            ? "To go back to them, give both --overwrite and --replace-partitions."
            : "To write them again, give --overwrite.";
    for (Claim claim : found.view().claims()) {
      if (survey.isOwnCommand(claim) && !(survey.withdrawn && isHopeless(claim, withdrawal))) {
        remedy += " Otherwise, " + refusals.dropping(claim);
        break;
      }
    }
    return refusals.of(
        "",
        "%s, which %s has %s"
            .formatted(what, withdrawal.by(), withdrawal.restated() ? "replaced" : "removed"),
        remedy);
  }
}
