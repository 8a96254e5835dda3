package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in how pages are read, from a cache or around it. */
final class CachePlants {
  private static final String BYTES = "bytes 1";
  private static final String GROUPED =
      "test GroupedReadsTest eachPageHasItsOwnBytesAndOnesThatAreCutOffHaveNone";

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "R4 pages are read unchecked",
              "test RottenStringTest itIsReadRightWhicheverCopyIsTheSoundOne",
              new Edit(
                  "storage.Slab",
                  "return SlabPages.isSound(into, start, header.salt(), page);",
                  "return true;")),
          new Plant(
              "a bit that flips in the cache is blamed on the disk",
              "test RottenStringTest aBitThatFlipsInEveryCacheIsNoDamage",
              new Edit(
                  "storage.Slab",
                  "file.bytes().forget(positionOf(page), SlabPages.STORED_BYTES);",
                  "")),
          new Plant(
              "R4 cached pairs are read unchecked",
              "test CachedPairsTest flippedBitsChangeNoCode",
              new Edit(
                  "storage.cache.PairBucket",
                  "code != Codes.NONE && isSound(at) ?",
                  "code != Codes.NONE ?")),
          new Plant(
              "R4 a filter's blocks are read unchecked",
              "test CachedPairsTest flippedBitsInAFilterHideNoString",
              new Edit(
                  "storage.index.RunFilter",
                  "&& RunPage.isSound(into, RunPage.CHECKSUM_AT, salt, number)",
                  "")),
          new Plant(
              "dictionaries share their cached pairs",
              "test CachedPairsTest anotherDictionarySeesNone",
              new Edit("storage.cache.PairBucket", "&& ownerAt(at) == owner", "")),
          new Plant(
              "cached pairs outlive their history",
              "test CachedPairsTest aDropOverwritesThem",
              new Edit("storage.cache.PairTable", "bucket.removeAll(owner);", "")),
          new Plant(
              "an erased string is cached again",
              "test CachedPairsTest anErasedStringLeavesThemAndNeverReturns",
              new Edit("storage.RecentStrings", "hashes, allowed,", "hashes, codes,")),
          new Plant(
              "R4 popular strings are read unchecked",
              "test PopularStringsTest flippedBitsChangeNoAnswer",
              new Edit("storage.cache.PopularTable", "&& Bytes.getInt(line, 0) == checksum()", "")),
          new Plant(
              "dictionaries share their popular strings",
              "test PopularStringsTest anotherDictionarySeesNone",
              new Edit(
                  "storage.cache.PopularTable",
                  "Bytes.getInt(line, OWNER_AT) == owner.number &&",
                  "")),
          new Plant(
              "a pinned read sees a later popular string",
              "test PopularStringsTest anEarlierVersionSeesNone",
              new Edit("storage.PopularStrings", "code <= size ? code : Codes.NONE", "code")),
          new Plant(
              "an erased string becomes popular again",
              "test PopularStringsTest anErasedStringLeavesAndNeverReturns",
              new Edit(
                  "storage.PopularStrings", "&& Arrays.binarySearch(barred, codes[key]) < 0", "")),
          new Plant(
              "a read that the kernel cut short counts as whole",
              GROUPED,
              new Edit(
                  "storage.ReadsTogether",
                  "lengths[i] >= each.skipped + read.length()",
                  "lengths[i] >= 0")),
          new Plant(
              "a group's reads all get the bytes of its first",
              GROUPED,
              new Edit("storage.ReadsTogether", "each.at + each.skipped;", "each.skipped;")),
          new Plant(
              "a read of a group that failed is cached",
              GROUPED,
              new Edit("storage.cache.PageRead", "if (done[i]) {", "if (true) {")),
          new Plant(
              "a read leaves out the wrong pages",
              GROUPED,
              new Edit("storage.cache.PageRead", "last + 1, gaps)", "last + 1, gaps >> 1)")),
          new Plant(
              "verify reads the cache",
              BYTES,
              new Edit(
                  "storage.PackCheck", "pack.disk().openUncached(name)", "pack.disk().open(name)")),
          new Plant(
              "verify skips what a node has in memory",
              BYTES,
              new Edit(
                  "storage.PackCheck",
                  "inFileOrder(slabs).forEach(extent -> read(stored, extent, pace));",
                  "")),
          new Plant(
              "verify reads a replaced file through its old handle",
              BYTES,
              new Edit("storage.PackFile", "Disk disk() {", "Disk.File kept; Disk disk() {"),
              new Edit(
                  "storage.PackCheck",
                  "try (Disk.File stored = pack.disk().openUncached(name)) {",
                  "try { if (pack.kept == null) pack.kept = pack.disk().openUncached(name); Disk.File stored = pack.kept;")));

  private CachePlants() {}
}
