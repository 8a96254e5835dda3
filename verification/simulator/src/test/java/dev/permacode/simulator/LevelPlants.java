package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in old levels, their folds and their searches. */
final class LevelPlants {

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "R4 a level's outline is let out unchecked",
              "test FoldTest aBitFlipsAsTheOutlineIsWritten",
              new Edit("storage.index.LevelBuilder", "() -> requireSound(written)", "() -> {}"),
              new Edit("storage.index.LevelOutline", "else if (!checked)", "else if (false)")),
          new Plant(
              "R4 an outline's pages are read unchecked",
              "test FoldTest bothSearchesWouldReadOneBadPageOfTheOutline",
              new Edit(
                  "storage.index.WordTable",
                  "if (!RunPage.isSound(page, RunPage.CHECKSUM_AT, salt, wanted)) { // It may",
                  "if (false) { // It may")),
          new Plant(
              "R4 a level is searched once",
              "test FoldTest aBitFlipsInOneSearchOfASlice",
              new Edit("storage.SecondSearch", "if (level != null) {", "if (false) {")),
          new Plant(
              "R4 each turn of the second search takes the first one's keys",
              "test FoldTest aLoadIsSearchedInSeveralTurns",
              new Edit(
                  "storage.Finder",
                  "search.codes(), part.from, part.to,",
                  "search.codes(), 0, part.to - part.from,")),
          new Plant(
              "R4 a level that lacks a slice proves a miss",
              "test FoldTest aLostSliceThatHasNoRoomProvesNoMiss",
              new Edit("storage.ShardIndex", "current.lacksASlice() ? 0 :", ""),
              new Edit(
                  "storage.SecondSearch",
                  "if (level != null) {",
                  "if (level != null && level.isWhole()) {")),
          new Plant(
              "R4 a slice that is rebuilt from too few strings is used",
              "test FoldTest aLostSliceIsRebuiltAlone",
              new Edit(
                  "storage.SliceGathering",
                  "slicing.startOf(slice)).from()",
                  "slicing.startOf(slice)).to()"),
              new Edit(
                  "storage.index.OldLevel",
                  "&& run.header.sum() == outline.header.sliceSums()[number]",
                  "")),
          new Plant(
              "the outline that a fold has replaced stays",
              "test FoldTest foldsLeaveEachNodeOneLevel",
              new Edit("storage.Indexes", "mayHaveUnusedFiles |= files.add(outline.file());", "")),
          new Plant(
              "a trial of the disk counts reads that have failed",
              "test TriedDiskTest aTrialWhoseReadsFailSetsNoPrice",
              new Edit("storage.cache.DiskTrial", "if (failed.get()) {", "if (false) {")),
          new Plant(
              "a trial of the disk counts though a load has disturbed it",
              "test TriedDiskTest aTrialBesideALoadsReadsSetsNoPrice",
              new Edit(
                  "storage.cache.DiskTrial", "timing.foreign * OWN_PER_FOREIGN <= count", "true")),
          new Plant(
              "R4 a fold goes on without the entries of a bad slice",
              "test FoldTest aFoldMeetsBadSlices",
              new Edit("storage.Fold", "number, List.of(rebuilt),", "number, List.of(),"),
              new Edit("storage.index.LevelBuilder", "() -> requireSound(written)", "() -> {}")),
          new Plant(
              "R4 a fold forgets the earlier level's entries",
              new Edit(
                  "storage.index.LevelBuilder",
                  "sorter.merge(number, old,",
                  "sorter.merge(number, List.of(),"),
              new Edit("storage.index.LevelBuilder", "() -> requireSound(written)", "() -> {}")));

  private LevelPlants() {}
}
