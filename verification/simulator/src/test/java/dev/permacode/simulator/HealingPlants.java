package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in what follows a restore, an absence or a failed disk. Most need a scripted test. */
final class HealingPlants {
  private static final String LATE_NODE =
      "test LatestTest aNodeThatStartsSecondsAfterTheRestIsHeard";
  private static final Edit STAGE_EVERYTHING =
      new Edit("server.replica.Shards", "lacks(holding, near)", "false");

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "a node keeps its replicas for as long as it answers",
              new Edit(
                  "server.leader.Outages",
                  "diskFails(health.get()) || shortOfRoom.contains(node)",
                  "false")),
          new Plant(
              "only the first dictionary is repaired",
              new Edit(
                  "server.leader.Movers",
                  ".filter(this::mayMove)",
                  ".filter(this::mayMove).limit(1)")),
          new Plant(
              "R9 a rescue doesn't wait for its copy",
              "test FailedNodesTest aRescueWaitsForItsCopy",
              new Edit(
                  "server.leader.Mover",
                  "!health.isBehind(dictionary, move.shard())",
                  "rescuing || !health.isBehind(dictionary, move.shard())"),
              new Edit(
                  "server.leader.Mover",
                  "!proved.contains(move)",
                  "!proved.contains(move) && !(rescuing && copied.contains(move))")),
          new Plant(
              "nodes that are late after a cold start are replaced at once",
              "test FailedNodesTest nodesThatAreLateAfterAColdStartGetTheirFullTime",
              new Edit(
                  "server.leader.Outages",
                  "heardInFull.contains(node) || pulses.isPastColdStart()",
                  "true")),
          new Plant(
              "a new leader takes an election for a cold start",
              "test FailedNodesTest loadsGoOnWhenTheLeaderAndItsNeighbourDie",
              new Edit("server.leader.Outages", "Reply.Health::pastColdStart", "_ -> false")),
          new Plant(
              "each dictionary's repair waits for the dead nodes",
              "test ManyDictionariesTest theyGetTheirMajoritiesBackTogether",
              new Edit(
                  "server.replica.Membership", "Arrays.binarySearch(failing, node) >= 0", "false")),
          new Plant(
              "R11 latest is told before the nodes have started",
              LATE_NODE,
              new Edit(
                  "server.leader.Hearing", "!pulses.awaitEvidence()", "!pulses.awaitFirstRound()")),
          new Plant(
              "a load commits before the nodes have started",
              LATE_NODE,
              new Edit(
                  "server.leader.Coordinator",
                  "pulses.awaitEvidence()",
                  "pulses.awaitFirstRound()")),
          new Plant(
              "a node keeps its evidence until it has joined",
              "test LatestTest aNodeThatCannotJoinIsHeard",
              new Edit("server.replica.ReplicaService", "membership.isNamedIn(envelope)", "false")),
          new Plant(
              "latest ignores the version in the state folder",
              "test LatestTest aNewClientKnowsByItsStateFolderWhatEveryNodeHasForgotten",
              new Edit("client.Opened", "highestLostOf(seen)", "highestLostOf(List.of())")),
          new Plant(
              "any leader can say that a load did not commit",
              "test OldCatalogTest norAfterARestoreThatNothingShows",
              new Edit("client.load.Participation", "era == eraWhileReading", "true")),
          new Plant(
              "resume opens under an old rule",
              "test LostRuleTest resumeWaitsForTheAlterAndGivesItItsVersion",
              new Edit("server.leader.Sightings", "!milestones.isHeld(seen)", "false")),
          new Plant(
              "a stopped dictionary's own alters pass for lost ones",
              "test LostRuleTest altersThatBringBackOnlyPartOfItAreNotEnough",
              new Edit("server.leader.Sightings", "!milestones.isHeld(seen)", "true")),
          new Plant(
              "a rule that was given up is missed again",
              "test LostRuleTest aRuleThatWasGivenUpStopsNothingAgainNorDoesAnEarlierOne",
              new Edit("server.catalog.RuleLog", "Math.max(number, other + 1)", "number"),
              new Edit("server.catalog.RuleLog", "keepEarlier(number - other - 1);", "")),
          new Plant(
              "resume takes a code below those that survive",
              "test OldCatalogTest aCodeBelowThoseThatSurviveIsRefusedAndGivesNoVoterUp",
              new Edit(
                  "server.catalog.LostHistory",
                  "word.after(surviving) < surviving.size()",
                  "false")),
          new Plant(
              "a restored machine gives way although it was resumed since",
              "test GrownClusterTest unlessAnotherHasFollowedTheRestore",
              new Edit("consensus.Abdication", "it.hasCommitted(entry)", "true")),
          new Plant(
              "R12 a node that is far behind stages every load",
              "test CatchUpTest whileItsRepairIsHeldUpItPilesUpNoLoads",
              STAGE_EVERYTHING),
          new Plant(
              "each staged load fetches all the history that was missed",
              "test CatchUpTest whileItsRepairIsHeldUpItPilesUpNoLoads",
              STAGE_EVERYTHING,
              new Edit(
                  "server.replica.Shards", "Math.min(version, from.version() + ahead)", "version")),
          new Plant(
              "R4 a far shard skips to the head whatever its digest",
              new Edit("storage.ShardHolding", "current.digest() == digest", "true")),
          new Plant(
              "a repair trusts that some peer's list is right",
              "test LongHistoryTest aPeerThatListsWrongSegmentsCostsOnlyTime",
              new Edit("server.replica.Repair", "|| fillByRecords(far, target)", "")),
          new Plant(
              "a repair waits behind verify",
              "test RefillTest aHolderAnswersWhileItsChecksQueue",
              new Edit("server.Node", "_ -> salvages;", "_ -> shardChecks;")),
          new Plant(
              "a window is sized as if each load touched every shard",
              "test RefillTest soAreTheyByTheRecordsIfNoPeerListsThem",
              new Edit("server.replica.ShardHistory", "parent.version() < end &&", "false &&")),
          new Plant(
              "a client takes only a higher revision",
              "test LastingClientTest itLoadsIntoARestoredClusterWhoseRevisionHasGoneBack",
              new Edit("client.routing.ShardMap", "before::equals", "known -> false")),
          new Plant(
              "a client takes one revision for one placement",
              "test LastingClientTest itLoadsIntoARestoredClusterThatHasComeToItsRevisionByAnotherWay",
              new Edit(
                  "client.routing.ShardMap",
                  "!told.equals(edition())",
                  "told.revision() != topology.revision()")),
          new Plant(
              "only a leader tells a client where shards have gone",
              "test LastingClientTest itReadsItsPinsWithNoLeaderAfterReplicasHaveMoved",
              new Edit(
                  "client.routing.ShardMap",
                  "catchUpWith(topology.revision() + 1, timeout);",
                  "")));

  private HealingPlants() {}
}
