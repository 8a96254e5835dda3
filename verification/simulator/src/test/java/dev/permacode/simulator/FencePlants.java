package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in the rules of journal/fence.md. */
final class FencePlants {
  private static final String LEADER = "server.leader.Leader";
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
              new Edit(LEADER, "Proposed.run(witness::requireRecordOfAll);", "")),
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
                  "return records;")));

  private FencePlants() {}
}
