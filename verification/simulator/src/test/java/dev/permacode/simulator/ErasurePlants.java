package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in erasures' lists, in leases, and in what a failed change is said to have done. */
final class ErasurePlants {
  private static final String LEASES = "server.lease.Leases";
  private static final String TOLD = "server.witness.ToldErasures";

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "a node shows the strings of a list that its history lacks",
              new Edit("server.replica.Replica", "erasures.listsLacked(lease)", "List.of()")),
          new Plant(
              "a restore's list hits an imported string by its position",
              "test LostErasuresTest anImportOfAnErasedPairDoesNotBringItBack",
              new Edit(
                  "server.lease.HiddenStrings",
                  "strings.label(row).codeAt(positions[first + row])",
                  "positions[first + row]")),
          new Plant(
              "a list hides any string that has its code",
              "test LostErasuresTest aListHitsNoOtherStringThatHasItsCode",
              new Edit(
                  "server.lease.HiddenStrings",
                  "hidden.has(hash.fingerprint(strings, row))",
                  "true")),
          new Plant(
              "a list erases any string that has its code",
              "test LostErasuresTest aListHitsNoOtherStringThatHasItsCode",
              new Edit("server.leader.ListedStrings", "erased.has(fingerprints[row])", "true"),
              new Edit(
                  "server.leader.ListedStrings",
                  "Arrays.stream(list.fingerprints())",
                  "byFingerprint.keySet().stream().mapToLong(it -> it)")),
          new Plant(
              "a list misses a value that was imported in another spelling",
              "test RespelledErasuresTest anImportMayLackItsLoadsOwnKind",
              new Edit(
                  "server.witness.ErasedValues", "? imported : codes", "? imported : imported")),
          new Plant(
              "a list of an imported value misses the original's spelling",
              "test RespelledErasuresTest anErasureOfAnImportedIdReachesTheOriginalsSpelling",
              new Edit(
                  "server.witness.ErasedValues", "? imported : codes", "? new long[0] : codes")),
          new Plant(
              "a list is committed with none of its strings",
              new Edit("server.leader.ListedStrings", "erased.has(fingerprints[row])", "false")),
          new Plant(
              "a list misses a value's lost code",
              "test LostErasuresTest aValueIsErasedUnderItsLostCodeToo",
              new Edit("server.leader.ListedStrings", "it.retired() > 0", "false")),
          new Plant(
              "a node gets lists only from the witness",
              "test LostErasuresTest nodesThatCannotReachTheWitnessGetTheListsFromTheLeader",
              new Edit("server.lease.HiddenStrings", "trouble = e.getMessage();", "throw e;")),
          new Plant(
              "a new witness gets no lists",
              "test LostErasuresTest aNewWitnessGetsEveryListFromTheCatalog",
              new Edit("server.leader.ErasureKeeper", "writeLists(spec, listing);", "")),
          new Plant(
              "a listing that has yet to end is taken for an empty one",
              "test StoppedDecodesTest aSlowWitnessIsNotTakenForOneWithNoLists",
              new Edit("server.leader.DecodeLeases", "isStopped || !votersVouch", "false")),
          new Plant(
              "a lease passes over a lost list",
              "test LostErasuresTest evenForANodeThatHearsNoLeader",
              new Edit(TOLD, "lists.addAll(listing.lost(origin));", "")),
          new Plant(
              "a lease goes by a restore's own records alone",
              "test WitnessLeasesTest aStandbyGoesByItsOriginalsRecord",
              new Edit(
                  TOLD,
                  "lastListsOf(origin).map(Reached::lastList).forEach(lists::add); lists.removeIf",
                  "lists.removeIf")),
          new Plant(
              "a lease from the witness forgets what the node's catalog has noted",
              "test WitnessLeasesTest aVoterGoesByTheListsThatItsOwnCatalogHasNoted",
              new Edit(LEASES, "noted.apply(dictionary)", "Set.of()")),
          new Plant(
              "a list that only a catalog knows of is left out of the witness",
              "test WitnessLeasesTest aLeaderTellsTheWitnessOfThemSoThatNoOtherCatalogIsNeeded",
              new Edit(TOLD, "lists.addAll(listing.missed(origin));", "")),
          new Plant(
              "a restore decodes on a witness that never had its original",
              "test WitnessLeasesTest aRestoreOnAnotherWitnessDecodesNothingUntilItsResume",
              new Edit(TOLD, " && !it.isFreshRestore()", "")),
          new Plant(
              "a stopped dictionary's rename stays out of the witness",
              "test WitnessLeasesTest aStoppedDictionarysOldNameEndsAtANodeThatHearsOnlyTheWitness",
              new Edit(
                  "server.leader.LeaseEnds",
                  "names.mark(dictionary, office.consensus.identity());",
                  "")),
          new Plant(
              "one voter that has not restarted vouches for the catalog",
              "test StoppedDecodesTest oneVoterThatHasRunOnDoesNotVouchForTwoOldDisks",
              new Edit("server.leader.DecodeLeases", "matched > voters.size() / 2", "matched > 0")),
          new Plant(
              "an answer from before the leader's pause vouches",
              "test StoppedDecodesTest norDoTheyIfThePauseComesLater",
              new Edit("server.leader.DecodeLeases", "pulses.recentHealthAt(", "pulses.healthAt(")),
          new Plant(
              "a lacked list is forgotten once the witness has lost it",
              "test StoppedDecodesTest ifTheWitnessLosesTheListOnlyAnOperatorsWordBringsTheValueBack",
              new Edit(
                  "server.leader.ListGaps",
                  "noted = catalog.lackedLists(spec.id());",
                  "noted = Set.of();")),
          new Plant(
              "an erased id in a spelling of its own gets a second code",
              "test LostErasuresTest anIdInASpellingOfItsOwnKeepsItsCodeIfAnotherHistoryErasedIt",
              new Edit("client.values.Strays", "return texts.nullCount() == 0;", "return true;")),
          new Plant(
              "alter quotes a hidden value",
              "test LostErasuresTest alterQuotesNoHiddenValue",
              new Edit(
                  "client.Alteration",
                  "mayQuoteAHiddenValue.rethrowUnless(PermacodeException.Kind.INVALID);",
                  "mayQuoteAHiddenValue.rethrowUnless(PermacodeException.Kind.DENIED);")),
          new Plant(
              "a resting node sleeps through a deadline",
              "test PurgeDeadlinesTest aShorterTermCountsAndALongerOneDoesNot",
              new Edit(
                  "server.replica.Replicas",
                  "replica.shards.history.erasures.isTimeToPurge()",
                  "false")),
          new Plant(
              "a plain erasure passes for the same values' deferred one",
              "test PurgeDeadlinesTest aPlainErasureOfTheSameValueRemovesAllThatWait",
              new Edit(
                  "server.leader.EraseRequests",
                  "long id = list.digest() | 1;",
                  "long id = Digests.fold(0, list.codes()) | 1;"),
              new Edit("server.leader.EraseRequests", "!hastens && earlier", "earlier")),
          new Plant(
              "an erasure that finds nothing leaves the bytes that wait",
              "test PurgeDeadlinesTest aShorterTermHastensAllThatWaitThoughItFindsNothing",
              new Edit("server.leader.EraseRequests", "> request.purgeWithinMillis()", "< 0")),
          new Plant(
              "a lease never ends",
              "test LostErasuresTest aStandbyHidesItsOriginalsErasureWithinALease",
              new Edit(
                  LEASES, "Duration.ofMillis(granted.lease().millis())", "Duration.ofDays(1)")),
          new Plant(
              "a lease runs from its answer",
              "test LeasesTest anAnswerThatWaitedOutAPauseRenewsNothing",
              new Edit(
                  LEASES, "new Granted(lease, start)", "new Granted(lease, clock.nanoTime())")),
          new Plant(
              "a lease stands while its machine is suspended",
              "test LeasesTest norAtANodeWhoseMachineWasSuspended",
              new Edit("server.lease.LeaseClock", "skew().leapt() + ", "")),
          new Plant(
              "a node that has yet to take stock is believed to owe nothing",
              "test PurgeDeadlinesTest aNodeThatStartsOwesItsPurgeUntilItHasTakenStock",
              new Edit(
                  "server.leader.StatusReport",
                  "Pulses.hasCountedPurges(it, of -> of == id)",
                  "true")),
          new Plant(
              "a leader renews a lease without a majority",
              "test LeasesTest aLeaderThatIsCutOffRenewsNoLease",
              new Edit(
                  "server.leader.Leader",
                  "ruleOutASuccessor(); return erasures",
                  "return erasures"),
              new Edit("server.leader.DecodeLeases", "matched > voters.size() / 2", "matched > 0")),
          new Plant(
              "a rename does not wait for a node that it has not reached",
              "test LeasesTest norIsAnOldNameResolved",
              new Edit("server.leader.LeaseEnds", "grants.isEmpty() &&", "")),
          new Plant(
              "a change does not wait for a process that has its lease from the witness",
              "test LeasesTest norAtAProcessWhosePlaceAnotherHasTaken",
              new Edit("server.lease.Leases", "notes.add(process);", "")),
          new Plant(
              "a change does not wait for an earlier leader's leases",
              "test LeasesTest norUnderAnEarlierLeadersLease",
              new Edit("server.leader.LeaseEnds", "earlierLeadersLeases.passed() ||", "true ||")),
          new Plant(
              "a failure after a change passes for a refusal",
              "test UnknownOutcomesTest ifItIsTakenOverAfterTheListTheOutcomeIsUnknown",
              new Edit(
                  "server.leader.Proposed", "throw failure.afterChange();", "throw failure;")));

  private ErasurePlants() {}
}
