package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in the rules of journal/fence.md. */
final class FencePlants {
  private static final String LEADER = "server.leader.Leader";
  private static final String ROUND = "server.leader.WitnessRound";
  private static final String CLAIMS = "server.witness.Claims";
  private static final String ACTS = "test UnwitnessedActsTest ";

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "an aborted load is swept before the witness has the abort",
              ACTS + "anAbortIsNeitherToldNorSwept",
              new Edit("server.replica.Replica", "witnessed.restrict(progress)", "progress")),
          new Plant(
              "a writer is told of an abort that the witness lacks",
              ACTS + "anAbortIsNeitherToldNorSwept",
              new Edit(LEADER, "witness.requireRecordOfAll();", "")),
          new Plant(
              "a shard is released before the witness has its move",
              ACTS + "aShardThatHasMovedIsKeptAndShown",
              new Edit("server.replica.Departures", "membership.isWitnessed(placement)", "true")),
          new Plant(
              "a draining node is shown empty before the witness has its moves",
              ACTS + "aShardThatHasMovedIsKeptAndShown",
              new Edit("server.leader.StatusReport", "countUnwitnessedDepartures();", "")),
          new Plant(
              "a drain is confirmed before the witness has it",
              ACTS + "aDrainIsNotConfirmed",
              new Edit("server.leader.Drains", "change.confirm();", "")),
          new Plant(
              "a dictionary's files go before the witness has its drop",
              ACTS + "aDroppedDictionarysFilesAreKept",
              new Edit("server.replica.Upkeep", "membership.isWitnessed(topology)", "true")),
          new Plant(
              "a node is given an id that the witness lacks",
              ACTS + "aNewNodeGetsNoIdThoughAKnownOneJoins",
              new Edit(LEADER, "witness.requireRecordOfMember(joined.node());", "")),
          new Plant(
              "lost versions are deleted before the witness has the resume",
              ACTS + "theFilesOfVersionsThatAResumeGivesUpAreKept",
              new Edit(
                  "server.leader.Pulses", "hasEveryResume ? abandoned : List.of()", "abandoned")),
          new Plant(
              "a backup is given what the witness lacks",
              ACTS + "aBackupIsGivenNoRecords",
              new Edit(
                  LEADER,
                  "witness.requireRecordOf(request.dictionary()); return records;",
                  "return records;")),
          new Plant(
              "the end of a restore is confirmed before the witness has it",
              ACTS + "theEndOfARestoreIsNotConfirmed",
              new Edit("server.leader.Restores", "change.confirmUnlessStopped(id);", "")),
          new Plant(
              "an emptied node waits for the witness to get its old id",
              ACTS + "anEmptiedNodeGetsItsIdBackFromALeaderThatHasNeverReachedTheWitness",
              new Edit("server.leader.WitnessKeeper", "|| catalog.isConfirmedMember(id)", "")),
          new Plant(
              "a lone survivor refuses a version that only the witness shows to be confirmed",
              "test RecordTest aLoneSurvivorServesAConfirmedVersionThatItsCatalogHasYetToNote",
              new Edit("server.CatalogService", "isUnnoted && hasLeader", "isUnnoted")),
          new Plant(
              "a voter whose witness is not mounted asks no other",
              "test RecordTest aVoterThatRestartsWithItsWitnessUnmountedFencesThroughAnother",
              new Edit("consensus.Fencing", "return mark.isPresent();", "return true;")),
          new Plant(
              "the storms' nodes sweep by what the witness lacks",
              new Edit("server.replica.Replica", "witnessed.restrict(progress)", "progress")),
          new Plant(
              "the storms' nodes release shards by what the witness lacks",
              new Edit("server.replica.Departures", "membership.isWitnessed(placement)", "true")),
          new Plant(
              "a resume evicts nobody",
              "test RivalsTest theOriginalConfirmsNoCodeThatTheRestoreHasGiven",
              new Edit(CLAIMS, "!evictions.isEmpty() &&", "false &&"),
              // Its trial write alone would make this idle original look again.
              new Edit(CLAIMS, "!isRewritten(theirs.readAgain())", "false")),
          new Plant(
              "a resume evicts nobody, in storms of takeovers",
              "test TakeoverStormTest noCodeIsShownWithTwoValues",
              new Edit(CLAIMS, "!evictions.isEmpty() &&", "false &&")),
          new Plant(
              "a copy's resume leaves its original's record alone",
              "test WitnessMemoryTest aCopyStopsItsRunningOriginalOnlyOnceItIsResumed",
              new Edit(
                  CLAIMS, "it -> it.replaceWith(it.record(), scheduler).isPresent()", "_ -> true")),
          new Plant(
              "an eviction says nothing once its cluster's record is unread",
              "test RivalsTest aRivalsUnreadableRecordIsNotPassedOver",
              new Edit("server.witness.Rivals", "!isToldOf(it, found)", "false")),
          new Plant(
              "nor once that record has lost the takeover",
              "test FormerOwnersTest norIfTheStandbysRecordWasLostToo",
              new Edit("server.witness.Rivals", "&& !it.isFreshRestore()", "")),
          new Plant(
              "a standby that gives up a lost takeover takes it out of its record",
              "test FormerOwnersTest norIfItsOwnWasLostWithTheEviction",
              new Edit(ROUND, "|| standing.isLostTakeover(seen)", ""),
              new Edit("server.leader.WitnessKeeper", "round.floorOf(spec)", "0")),
          new Plant(
              "a new voter knows no runs",
              "log NewVoterTest itMakesNoMajorityWithAProcessThatWasReplacedBeforeItCame",
              new Edit("consensus.Voter", "runs.learnFromTheLeader(pulse.runs());", "")),
          new Plant(
              "a resume passes over an owner that can't be read",
              "test RivalsTest norIsADamagedOneEvenByALeaderThatNeverReadIt",
              new Edit(CLAIMS, "|| witness.owners().mayHaveOwned(cluster, origin, turn)", "")),
          new Plant(
              "a resume that was stopped before its evictions confirms the codes below it",
              "test RivalsTest aResumeThatIsStoppedBeforeItsEvictionsConfirmsNoEarlierCode",
              new Edit("server.witness.Rivals", "|| hasFailedToTakeBack()", ""),
              new Edit("server.witness.Rivals", "!forks.containsKey(id)", "false")),
          new Plant(
              "a resume that was stopped before its evictions keeps its number",
              "test RivalsTest norDoesItLetTheNextPassOverAnOriginalThatCannotBeRead",
              new Edit(CLAIMS, "isNewResume(copy) && !mayGiveCodes(copy)", "false"),
              new Edit(
                  CLAIMS,
                  "return copiesElsewhere(origin).anyMatch(",
                  "return true || copiesElsewhere(origin).anyMatch(")),
          new Plant(
              "a busy rival holds up all of a resuming cluster's loads",
              "test RivalsTest aRivalThatGetsBusyAsAResumeCommitsStopsOnlyThatDictionary",
              new Edit(ROUND, "!outrun.isEmpty()", "false")),
          new Plant(
              "a write that has refilled an emptied witness confirms",
              "test RecordTest aStoreThatSwapsIntoAGapConfirmsNothingInAnEmptiedWitness",
              new Edit(ROUND, "written.filter(it -> !it.mayBeARefill())", "written")),
          new Plant(
              "an upgrade leaves the old entries",
              "test RecordTest anUpgradeIsNotRepeatedOnceItsRecordIsLost",
              new Edit(ROUND, "before.oldEntries().forEach(files::delete);", "")),
          new Plant(
              "a fence does for silent voters beside a copy",
              "test RecordTest aCopyOfOneVoterWaitsForTheSilentOneSinceTheWitnessMayBeACopyToo",
              new Edit("consensus.VoterSurvey", "log -> !log.copied()", "_ -> true")),
          new Plant(
              "a fence is made in a record that a voter knows to be old",
              "test RestoredWitnessTest aVoterThatKnewTheWitnessToBeFurtherAllowsNoFenceEvenAfterARestart",
              new Edit("consensus.Absences", "!mark.at().reaches(it.recorded())", "false")),
          new Plant(
              "a voter forgets at a restart how far the witness was",
              "test RestoredWitnessTest aVoterThatKnewTheWitnessToBeFurtherAllowsNoFenceEvenAfterARestart",
              new Edit("consensus.LogPages", "page.recorded().index()", "Long.MAX_VALUE")),
          new Plant(
              "a load shows its base before the witness has that",
              "test UnwitnessedVersionTest noLoadBeginsOnOne",
              new Edit("client.Load", "participation.awaitWitnessOfBase();", "")),
          new Plant(
              "a lost history's numbers are used again after a fence",
              "test RecordTest aTopologyAfterAFenceHasANumberThatNoLostOneHad",
              new Edit(
                  "server.CatalogService",
                  "Register.fencesBefore(term) * NUMBERS_BETWEEN_FENCES",
                  "0")),
          new Plant(
              "a voter shows a version that the catalog has not noted",
              "test WitnessTest aVersionWhoseFailedWriteHasLandedIsShownByNoVoterWhileItIsNotTheLatest",
              new Edit("server.CatalogService", "isUnnoted && hasLeader", "false")));

  private FencePlants() {}
}
