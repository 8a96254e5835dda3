package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in sealed versions, and in what follows a dictionary's name. */
final class DictionaryPlants {
  static final List<Plant> ALL =
      List.of(
          new Plant(
              "a snapshot is installed without its sealed files",
              "test SealedVersionsTest aVoterThatIsBehindHasTheFilesBeforeItTakesTheSnapshot",
              new Edit("consensus.Inbox", "whole && !copier", "false && !copier")),
          new Plant(
              "a sealed load is committed again",
              "test SealedVersionsTest everyVersionOutlastsAPowerCutAndNoSnapshotHoldsTheOldOnes",
              new Edit("server.catalog.VersionLog", "sealed.find(loadId)", "Optional.empty()")),
          new Plant(
              "sealed files are never reread",
              "test SealedVersionsTest filesThatRotOnEachVoterInTurnAreCopiedFromTheOthers",
              new Edit("consensus.ArchiveFiles", "!recheck(id) &&", "false &&")),
          new Plant(
              "a version's number is taken for that of the dictionary's namesake",
              "test HousekeepingTest aKeptDictionaryFollowsItsNameAndAPinnedReaderDoesNot",
              new Edit(
                  "client.Dictionary",
                  "first.snapshot(first.pin(version))",
                  "current.get().snapshot(current.get().pin(version))")));

  private DictionaryPlants() {}
}
