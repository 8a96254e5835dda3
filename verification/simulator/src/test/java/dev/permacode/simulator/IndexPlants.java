package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in indexes, their checks and the searches. */
final class IndexPlants {

  private static final Edit NO_CHECK_AFTER_A_START =
      new Edit("storage.SecondSearch", "run.requireChecked();", "");

  private static final Edit EVERY_FILE_WAS_CHECKED =
      new Edit(
          "storage.index.IndexFile",
          "!name.endsWith(ending(cache.disk().modified(name)))",
          "false");

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "R3 a lookup trusts the hash",
              new Edit(
                  "storage.StringSearch",
                  "stored.holdsPacked(ordinal + step, strings, key)",
                  "true"),
              new Edit(
                  "storage.SlabReader", "hash.same(readOne(ordinal), 0, strings, index)", "true")),
          new Plant(
              "R4 a miss is worked out once",
              "test WrongIndexTest aBitFlipsInOneSearch",
              new Edit("storage.SecondSearch", "if (found) {", "if (false) {")),
          new Plant(
              "R4 a new index is let out whatever its check says",
              "test WrongIndexTest aBitFlipsAsItIsWritten",
              new Edit(
                  "storage.index.IndexFileWriter",
                  "kept.forEach(RunScan::check)",
                  "kept.forEach(IndexRun::markChecked)")),
          new Plant(
              "R4 an index that was found on disk proves a miss unchecked",
              "test WrongIndexTest everyStoredCopyIsWrongUnderItsChecksum",
              NO_CHECK_AFTER_A_START,
              EVERY_FILE_WAS_CHECKED,
              // That test's nodes are idle before its load comes.
              new Edit("storage.Checks", "holdings.indexes().checkFoundRuns(mayGoOn);", "")),
          new Plant(
              "R4 an index that was found on disk proves a miss unchecked, in storms",
              NO_CHECK_AFTER_A_START,
              EVERY_FILE_WAS_CHECKED),
          new Plant(
              "R4 an index's pages are read unchecked",
              "test WrongIndexTest bothSearchesWouldReadOneBadPage",
              new Edit(
                  "storage.index.RunPage",
                  "Bytes.checksum(bytes, 0, length + Integer.BYTES) == Bytes.checksum(stamp(salt, number))",
                  "true")),
          new Plant(
              "R4 the runs after a bad one are used across the gap",
              "test WrongIndexTest aBadRunIsRebuiltAndTheLaterOnesStay",
              new Edit("storage.IndexParts", "takeWhile(lost.negate())", "filter(lost.negate())"),
              new Edit(
                  "storage.SecondSearch",
                  "runs.get(probes.size()).firstRank() != reached",
                  "false")),
          new Plant(
              "R4 the index of another history is used",
              "test WrongIndexTest everyStoredCopyIsOfAnotherHistory",
              new Edit(
                  "storage.ShardIndex", "SlabCheck.passesThrough(spec, ranks, shared)", "true")),
          new Plant(
              "R4 a draft is used though a rival has taken some of its strings",
              "test DraftTest stringsKeepTheirCodesWhenLargeLoadsOverlap",
              new Edit("storage.SlabCheck", "filter(_ -> whole)", "filter(_ -> true)"),
              // Or the chain would disown the run.
              new Edit(
                  "storage.ShardIndex", "SlabCheck.passesThrough(spec, ranks, shared)", "true")),
          new Plant(
              "R4 a miss that has changed since its search is staged",
              "test ChangedCandidateTest aSpooledMissThatHasChangedIsNotStaged",
              new Edit("server.replica.CandidateMerge", "digest != searchedFor", "false")),
          new Plant(
              "R4 a storm's flipped bits meet no guard",
              NO_CHECK_AFTER_A_START,
              new Edit("storage.SecondSearch", "if (found) {", "if (false) {"),
              new Edit(
                  "storage.index.IndexFile",
                  "!name.endsWith(ending(cache.disk().modified(name)))",
                  "false")),
          new Plant(
              "a restart puts the scrub off",
              "test RestartedScrubTest rotIsFoundThoughTheNodeNeverRunsForAWholePeriod",
              new Edit(
                  "server.replica.CheckLog",
                  "this.whole = saved.whole();",
                  "this.whole = scheduler.now().toEpochMilli();"),
              new Edit("server.replica.CheckLog", "checked.put(each.name(), each.at())", "{}")));

  private IndexPlants() {}
}
