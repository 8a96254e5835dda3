package dev.permacode.pipeline.output;

import static java.util.stream.Collectors.toSet;

import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.PathDigests;
import dev.permacode.pipeline.manifest.Withdrawal;
import dev.permacode.store.Location;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which of a run's files an earlier job with no id had failed to write, and who has restated their
 * folders since.
 *
 * @param repeated the accounts of the run's own earlier runs
 */
record Arrears(
    Location folder, Survey survey, Survey.Findings found, Collection<Account> repeated) {
  /** Empty unless it matters, as some folder of theirs has been restated. */
  Set<String> of(Account failure, Set<String> finishedNames) throws IOException {
    boolean isOwn =
        failure instanceof Claim claim
            && claim.isKnownByPaths()
            && repeated.contains(claim)
            && survey.isOwnCommand(claim);
    Set<String> listed =
        isOwn && failure instanceof Claim claim && claim.failedBeforeListing()
            ? Set.of()
            : soughtBy(failure);
    // Another encode that restates is a later word, as it is after one that has finished.
    boolean isAlike =
        survey.plan.isKnownByPaths()
            && survey.ancestry.mayRestate(failure.job())
            && (failure.job().isLoad() || !survey.replacesFolders);
    if (!isOwn && isAlike && !failure.job().isLoad() && !listed.isEmpty()) {
      // An encode takes no id, so only its time can tell the next export to the same paths.
      listed.retainAll(olderThanRestatements(failure, survey.inputFiles));
    }
    if (!isOwn && !(isAlike && !listed.isEmpty())) {
      return Set.of();
    }
    Set<String> owed = new HashSet<>(listed.isEmpty() ? survey.names : survey.namesFrom(listed));
    owed.removeAll(finishedNames);
    for (Account earlier : repeated) {
      // The run may be the retry of that very restatement.
      if (earlier instanceof Claim claim && !claim.sources().isEmpty()) {
        claim.names().forEach(owed::remove);
      }
    }
    if (restatementSince(failure, owed) == null) {
      return Set.of();
    } else if (!listed.isEmpty()) {
      // The restatement may itself have come from some of those paths.
      owed.retainAll(survey.namesFrom(lacking(listed)));
    }
    return owed;
  }

  /**
   * A retry may have fetched the files to another folder. Their names and sizes don't show that if
   * another job here has them too, as each export of some tables does.
   */
  private Set<String> soughtBy(Account failure) throws IOException {
    boolean refetched =
        survey.hasShapeOf(failure)
            && found.view().accounts().stream()
                .filter(other -> !other.equals(failure) && !other.names().isEmpty())
                .noneMatch(other -> other.standing().hasShapeOf(failure.standing()));
    Set<String> sought =
        new HashSet<>(refetched ? PathDigests.of(survey.inputs) : failure.soughtInputs());
    sought.addAll(olderThanRestatements(failure, survey.inputsBelow(failure.stagedPaths())));
    return sought;
  }

  /**
   * Of those inputs, the ones that may have been that job's. Any that were written after the
   * restatements are new rows, or else a landing folder would be refused for good.
   */
  private Set<String> olderThanRestatements(Account failure, Collection<Location> inputs)
      throws IOException {
    Instant restated = inputs.isEmpty() ? Instant.MIN : lastRestatementSince(failure);
    Set<String> older = new HashSet<>();
    for (Location input : inputs) {
      if (Survey.changeOf(input.status()).isBefore(restated)) {
        older.add(input.toString());
      }
    }
    return PathDigests.of(older);
  }

  private Instant lastRestatementSince(Account failure) throws IOException {
    Map<String, Account> byFile = new HashMap<>(found.view().manifests());
    found.view().claims().stream()
        .filter(claim -> !claim.names().isEmpty())
        .forEach(claim -> byFile.put(claim.fileName(), claim));
    Instant last = Instant.MIN;
    for (var other : byFile.entrySet()) {
      if (other.getValue().standing().overtakes(failure.standing())
          && !survey.isOfOwnJob(other.getValue())) {
        Instant written = Survey.changeOf(survey.statusOf(other.getKey()));
        last = written.isAfter(last) ? written : last;
      }
    }
    return last;
  }

  /**
   * For a failure whose claim the run takes over without some of its files. Should they come back,
   * they must still meet the restatements since. Null if there are no such files or restatements.
   */
  @Nullable Manifest tombstoneOf(Claim failure, boolean restates) throws IOException {
    Set<String> away = new HashSet<>(failure.soughtInputs());
    away.removeAll(PathDigests.of(survey.inputs));
    if (restates) {
      // The next export may have those names again, and this run's restatement must not stop it.
      for (Location beside : Errand.foldersOf(survey.inputFiles)) {
        away.removeIf(digest -> PathDigests.isIn(beside.toString(), digest));
      }
    }
    Set<String> missed = lacking(away);
    boolean mayReturn = !missed.isEmpty() || !(restates || failure.stagedPaths().isEmpty());
    return mayReturn && isOvertaken(failure)
        ? failure.leaving(Withdrawal.removedBy(survey.plan.job().toString()), missed)
        : null;
  }

  /** A look passes over the restatements of folders that the run doesn't write to. */
  private boolean isOvertaken(Claim failure) throws IOException {
    Ledger later = new Ledger(folder, (head, _) -> head.standing().overtakes(failure.standing()));
    return later.readOrFail(true).accounts().stream()
        .filter(other -> other instanceof Manifest || found.view().claims().contains(other))
        .anyMatch(other -> other.standing().overtakes(failure.standing()));
  }

  /** Of a folder that is to get one of those files. */
  @Nullable Withdrawal restatementSince(Account failure, Set<String> names) {
    Withdrawal how = failure instanceof Manifest tombstone ? tombstone.withdrawal() : null;
    if (names.isEmpty()) {
      return null;
    } else if (how != null && how.restated()) {
      return how;
    }
    return found.view().accounts().stream()
        .filter(other -> other.standing().overtakes(failure.standing()))
        .filter(other -> !survey.isOfOwnJob(other) && excludesAny(other, names))
        .map(other -> Withdrawal.restatedBy(other.job()))
        .findFirst()
        .orElse(null);
  }

  /** A finished one, whose files the run makes again, may have been just to leave some out. */
  private boolean excludesAny(Account restatement, Set<String> names) {
    Set<String> others = new HashSet<>(names);
    if (repeated.contains(restatement)) {
      if (restatement instanceof Claim) {
        return false;
      }
      restatement.names().forEach(others::remove);
    }
    Set<String> folders = restatement.namesEverHad().map(Account::folderOf).collect(toSet());
    return others.stream().map(Account::folderOf).anyMatch(folders::contains);
  }

  /** An hourly job over a growing folder brings new hours along with the withdrawn one. */
  boolean hasFilesBeyondTombstones() throws IOException {
    Set<String> others = new HashSet<>(PathDigests.of(survey.inputs));
    found.view().manifests().values().forEach(each -> others.removeAll(each.soughtInputs()));
    return !lacking(others).isEmpty();
  }

  private Set<String> lacking(Set<String> listed) throws IOException {
    return Errand.lacking(folder, listed, Set.of(), _ -> true);
  }
}
