package dev.permacode.pipeline.output;

import static java.util.stream.Collectors.toSet;

import dev.permacode.formats.store.Location;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.PathDigests;
import dev.permacode.pipeline.manifest.Withdrawal;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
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
    Set<String> listed = failure.soughtInputs();
    boolean isOwn =
        failure instanceof Claim claim
            && claim.isKnownByPaths()
            && repeated.contains(claim)
            && survey.isOwnCommand(claim);
    if (!isOwn && !(survey.plan.unnamed() && failure.job().isLoad() && !listed.isEmpty())) {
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

  /** Of a folder that is to get one of those files. */
  @Nullable Withdrawal restatementSince(Account failure, Set<String> names) {
    Withdrawal how = failure instanceof Manifest tombstone ? tombstone.withdrawal() : null;
    if (names.isEmpty()) {
      return null;
    } else if (how != null && how.restated()) {
      return how;
    }
    Set<String> folders = names.stream().map(Account::folderOf).collect(toSet());
    return found.view().accounts().stream()
        .filter(
            other -> other.standing().restates() && other.standing().comesAfter(failure.standing()))
        .filter(other -> !repeated.contains(other) && !survey.isOfOwnJob(other))
        .filter(other -> other.namesEverHad().map(Account::folderOf).anyMatch(folders::contains))
        .map(other -> Withdrawal.restatedBy(other.job()))
        .findFirst()
        .orElse(null);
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
