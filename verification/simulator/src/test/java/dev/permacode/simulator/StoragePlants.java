package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in writing, rebasing and deleting pack files. */
final class StoragePlants {
  private static final String OPERATIONS = "operations 1";
  private static final String ONE_HAS_ROTTED =
      "test FullNodesTest noCopyGoesWhileAnotherHasRottedUnseen";

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "a load begins while an import holds loads",
              "test ImportAndEraseTest aLoadFromBeforeAnImportGetsTheImportedCodes",
              new Edit(
                  "server.catalog.Catalog",
                  "hold.plan().filter(plan -> plan.loadId().equals(loadId)).isPresent()",
                  "true")),
          new Plant(
              "an imported string's position is given out as its code",
              "test ImportAndEraseTest aLoadFromBeforeAnImportGetsTheImportedCodes",
              new Edit("storage.StringSearch", "stored.lastLabel().codeAt(position)", "position"),
              new Edit(
                  "storage.StringSearch", "readerOf(at.slab()).lastLabel().codeAt(code)", "code")),
          new Plant(
              "a tombstone does not count as its string",
              "test ImportAndEraseTest aLoadFromBeforeAnErasureGetsTheOldCodeAndLeavesNoBytes",
              new Edit(
                  "storage.SlabReader",
                  "hash.same(readOne(ordinal), 0, strings, index)",
                  "readOne(ordinal).equal(0, strings, index)")),
          new Plant(
              "an erasure overlooks the strings that a rebase dropped",
              "test ImportAndEraseTest aLoadFromBeforeAnErasureGetsTheOldCodeAndLeavesNoBytes",
              new Edit(
                  "storage.DirtyFiles",
                  "shard, staged.checkedSize(),",
                  "shard, ends.containsKey(slab) ? ends.get(slab) - 1 : Long.MAX_VALUE,")),
          new Plant(
              "an erased string is decoded until its file is rewritten",
              "test ImportAndEraseTest aNodeThatMissedAnErasureHidesItAtOldVersionsThoughItCannotRewrite",
              new Edit("storage.PackHoldings", "known.has(shards[i], codes[i])", "false")),
          new Plant(
              "R7 a replica keeps the result of a rebase that lost",
              new Edit(
                  "storage.Dropping",
                  "size <= checkedSize",
                  "size <= checkedSize || checkedSize != ((SlabHeader.Staged) slab.header().origin()).checkedSize()")),
          new Plant(
              "R8 staged files go before their outcome is recorded",
              new Edit("storage.ShardHolding", "progress.isClosed(id.attempt())", "true")),
          new Plant(
              "R8 a full node gives up its copy on the others' word",
              ONE_HAS_ROTTED,
              new Edit("server.replica.Room", "&& othersPass(wanted, others::verifies)", "")),
          new Plant(
              "R8 a full node gives up its copy for one other",
              ONE_HAS_ROTTED,
              new Edit("server.replica.Room", "shards.spec.replicas() - 1", "1")),
          new Plant(
              "R8 full nodes count on each other's copies",
              "test FullNodesTest holdersThatAreAllFullTakeTurns",
              new Edit(
                  "storage.Ballast", "slabs.forEach(slab -> slab.markDamaged(\"makes way\"));", ""),
              new Edit(
                  "storage.Ballast",
                  "holdings.shards().forEach(shard -> shard.forget(wasteful.file()));",
                  "slabs.forEach(slab -> slab.markDamaged(\"too late\"));"
                      + " holdings.shards().forEach(shard -> shard.forget(wasteful.file()));")),
          new Plant(
              "R8 a node with room to spare gives up a copy that others have",
              new Edit("server.replica.Upkeep", "replicas.needsRoom() &&", ""),
              new Edit("storage.Compaction", ".and(MergePolicy::hasRoomToGive)", ""),
              new Edit(
                  "storage.Compaction", "file.liveBytes() <= roomToShrink(freeBytes)", "false")),
          new Plant(
              "R4 a merge's copied blocks are not compared",
              "test CopiedBlocksTest aBlockThatChangesOnItsWayIsNotKept",
              new Edit("storage.CopyCheck", "sum == blockSum &&", "")),
          new Plant(
              "a pack file is not synced",
              new Edit("storage.PackWriter", "writing.file().sync();", "")),
          new Plant(
              "a pack file's name is not synced",
              new Edit("storage.PackWriter", "disk.syncDirectory();", "")),
          new Plant(
              "a sync that failed is tried again",
              OPERATIONS,
              new Edit(
                  "storage.PackWriter",
                  "writing.file().sync();",
                  "try { writing.file().sync(); } catch (PermacodeException e) { writing.file().sync(); }")),
          new Plant(
              "a merged file that spans the fork is let go",
              new Edit("storage.PackHoldings", "discard(isKnown);", "discard(header -> true);")),
          new Plant(
              "R8 a copy counts before it is read back",
              "test SpoiltCopyTest itDoesSoThoughACacheHidesTheDamage",
              new Edit("storage.RepairFile", "pack.sealChecked()", "pack.seal()")),
          new Plant(
              "a load's only copy counts before it is read back",
              "test SpoiltCopyTest aLoadWithOneReplicaIsNotConfirmedOnASpoiltCopy",
              new Edit("storage.StagingFile", "pack.sealChecked()", "pack.seal()")),
          new Plant(
              "R8 a drained node takes its successor's word for a copy that nobody has read",
              "test SpoiltCopyTest itKeepsItsFileIfTheCopyRotsJustAfterItWasReadBack",
              new Edit("server.replica.Departures", "others.hasOnDisk(node, shard)", "true")),
          new Plant(
              "R8 an old pulse lets an unreadable file go",
              "test UnreadableFileTest itStaysWhileTheLoadThatWroteItIsOpen",
              new Edit(
                  "storage.PackHoldings", "progress.isClosedThrough(lastAttemptFound)", "true")),
          new Plant(
              "an aborted load's file is kept while its shard is behind",
              new Edit(
                  "server.replica.Shards",
                  "!committed.containsKey(id) || !lacks(shard,",
                  "committed.containsKey(id) && !lacks(shard,")));

  private StoragePlants() {}
}
