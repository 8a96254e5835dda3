package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in the rules of journal/zones.md. */
final class ZonePlants {
  private static final String TEST = "test ZonesTest ";
  private static final String MOVES = "test MovesAmongZonesTest ";
  private static final String PLAN = "server.leader.MovePlan";
  private static final String RACKS = "server.leader.AbsentRacks";

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "staging waits for a server that it can't reach",
              TEST + "aCutBetweenTwoFollowersCostsNothing",
              new Edit(
                  "server.replica.StagingPass",
                  "skipsTheSilent = isFirst",
                  "skipsTheSilent = false")),
          new Plant(
              "each load finds out again whom it can't reach",
              TEST + "norDoesANodeThatTheWriterCannotReach",
              new Edit(
                  "client.routing.Router", "router.choice.avoid(SickLinks.State.SILENT);", "")),
          new Plant(
              "a distant node serves small loads",
              TEST + "aDistantNodeServesNoSmallLoadUntilItIsNear",
              new Edit("client.Load", "router.choice.avoid(SickLinks.State.LATE);", "")),
          new Plant(
              "a rack that is away is rebuilt as one node would be",
              TEST + "aRackThatIsAwayKeepsItsReplicasAndReturnsNodeByNode",
              new Edit("server.leader.Outages", "&& !absentRacks.excuses(node)", "")),
          new Plant(
              "a rack is rebuilt onto disks that it would fill",
              TEST + "aRackIsRebuiltInTheEndButOnlyOnceThereIsRoom",
              new Edit(RACKS, "hasRoom = haveRoomForTheAbsent(topology)", "hasRoom = true")),
          new Plant(
              "a replica leaves its rack for one that has another",
              MOVES + "whenTwoZonesGrow",
              new Edit(PLAN, ".filter(move -> !crowds(move, goal))", "")),
          new Plant(
              "a stand-in home crowds a rack",
              MOVES + "whenADrainedReplicasOnlyHomeInItsZoneIsDown",
              new Edit(PLAN, ".filter(other -> !crowds(other, target))", "")));

  private ZonePlants() {}
}
