package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in erasures' lists, in leases, and in what a failed change is said to have done. */
final class ErasurePlants {
  private static final String LEASES = "server.lease.Leases";
  private static final String TOLD = "server.witness.ToldErasures";
  private static final String VALUES = "server.witness.ErasedValues";
  private static final String VALUE_LISTS = "server.leader.ValueLists";

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "a node shows the strings of a list that its history lacks",
              new Edit("server.replica.Replica", "erasures.listsLacked(lease)", "List.of()")),
          new Plant(
              "a list hits any string that has its code",
              "test LostErasuresTest aListHitsNoOtherStringThatHasItsCode",
              new Edit(
                  VALUES,
                  "return seen.high() == print.high()",
                  "return code == itsCode || seen.high() == print.high()"),
              new Edit(VALUES, "return isHinted &&", "return isListed || isHinted &&")),
          new Plant(
              "a list hits a value only under the code that it had",
              new Edit(
                  VALUES,
                  "return seen.high() == print.high()",
                  "return code == itsCode && seen.high() == print.high()")),
          new Plant(
              "a list misses the spellings that its own kind joins",
              "test ValueErasuresTest aKindJoinsTheSpellingsOfTwoHistories",
              new Edit(VALUES, "|| joining == listKind", "")),
          new Plant(
              "a list misses the spellings that another history's kind joins",
              "test ValueErasuresTest soDoesAKindThatIsGivenOnlyAfterTheErasure",
              new Edit(VALUES, "|| joining == ownKind", "")),
          new Plant(
              "a list of bytes hits another spelling",
              "test ValueErasuresTest withNoKindAnotherSpellingIsAnotherValue",
              new Edit(VALUES, "(joining == ValueKind.BYTES", "(true")),
          new Plant(
              "a list of an imported value misses the original's spelling",
              "test RespelledErasuresTest anErasureOfAnImportedIdReachesTheOriginalsSpelling",
              new Edit(VALUES, "code != Codes.NONE && code == itsCode", "false")),
          new Plant(
              "a list is committed with none of its strings",
              new Edit(VALUE_LISTS, "hits.add(sight.string);", "")),
          new Plant(
              "a list misses a value's lost code",
              "test LostErasuresTest aValueIsErasedUnderItsLostCodeToo",
              new Edit(VALUE_LISTS, "countOf(shared) < countOf(at)", "false")),
          new Plant(
              "a value that a history lacks is forgotten once its list is committed",
              new Edit(VALUE_LISTS, "awaited.add(value);", "")),
          new Plant(
              "an awaited value's bytes stay",
              "test ValueErasuresTest aLostValueStaysErasedWhenItIsLoadedAgain",
              new Edit("server.leader.Sweeps", "erase(dictionary, head, some)", "some.size()")),
          new Plant(
              "an erasure that finds nothing passes over an import's gaps",
              "test ValueErasuresTest itReachesACodeThatAnImportSkipped",
              new Edit(
                  "client.Snapshot",
                  "shardMap.spec.isRestored() && lineage.retired() > 0",
                  "false")),
          new Plant(
              "an import pairs an erased code with another value",
              "test ValueErasuresTest anImportThatPairsAnErasedCodeWithAnotherValueIsRefused",
              new Edit("client.imports.ByValue", "erased.check(faults);", "")),
          new Plant(
              "a list of format 6 searches only a part of a wide import",
              "test ValueErasuresTest soItDoesByAListOfFormatSix",
              new Edit(
                  "server.leader.EarlierLists",
                  "last == null ? range.upTo() : last.size()",
                  "range.upTo()")),
          new Plant(
              "an alter can't lock a hidden id's spelling",
              "test ValueErasuresTest aLostAlterPassesThoughAnErasedIdIsInASpellingOfItsOwnHere",
              new Edit("client.Alteration", "opened.lookups.forAudit()", "opened.lookups")),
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
                  "lastListsOf(origin).map(Reached::lastList).forEach(lists::add); return",
                  "return")),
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
              new Edit(TOLD, "!listing.isForeign(origin, dictionary)", "true")),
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
              "an original goes by its voters though it has a standby",
              "test OldSidesTest anOriginalThatHasAcknowledgedItsStandbyAnswersOnlyByTheWitness",
              new Edit(
                  "server.leader.DecodeLeases",
                  "catalog.withStandbys().contains(dictionary)",
                  "false")),
          new Plant(
              "an erasure does not wait for another cluster's lease",
              "test OldSidesTest itsLastLeaseIsWaitedOut",
              new Edit("server.leader.OldSides", "found.mayHaveLeases() ?", "false ?")),
          new Plant(
              "old disks vouch without the note of a standby",
              "test OldSidesTest disksFromBeforeTheAcknowledgementDoNotVouch",
              new Edit("server.witness.WitnessWatch", " && hasNotedStandbys(files, contents)", "")),
          new Plant(
              "an erasure passes over an original that has not answered",
              "test OldSidesTest orOnceAnOperatorSaysThatItIsStopped",
              new Edit("server.leader.OldSides", " && found.silent().isEmpty()", "")),
          new Plant(
              "a node on the old witness counts as having followed",
              "test OldSidesTest aNodeThatHasNotTakenTheNewWitnessHoldsAnErasureBack",
              new Edit("server.CatalogService", "side.witness() != 0 &&", "false &&")),
          new Plant(
              "voters that were given up count as stopped",
              "test OldSidesTest soDoVotersThatWereGivenUp",
              new Edit("server.catalog.CommandEffects", "halt.givesUpVoters()", "false")),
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
