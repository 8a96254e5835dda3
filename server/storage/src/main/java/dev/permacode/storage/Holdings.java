package dev.permacode.storage;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Cache;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * All that a node stores of one dictionary, and the only way to it. Slabs, pages and indexes stay
 * behind this interface. Any call may read the disk, so none is for the holder of a monitor, except
 * those that only place or list shards.
 */
public interface Holdings extends AutoCloseable {
  /** Opens the dictionary's files, for the shards that the catalog has just placed here. */
  static Holdings open(Scheduler scheduler, Cache cache, DictionarySpec spec, int[] placed) {
    return new PackHoldings(scheduler, cache, spec, placed);
  }

  /** A merged slab's claim: that it leaves its shard with this digest, at this version. */
  record Claim(int shard, Head last, long digest) {}

  DictionarySpec spec();

  void addTo(CachePlan plan, IntPredicate isServed);

  // Which shards are here.

  /** Sets the shards that belong here. What this node had of any other is kept until released. */
  void place(int[] placed);

  Collection<ShardHolding> shards();

  /** Throws if it is not placed here. */
  ShardHolding shard(int shard);

  Optional<ShardHolding> find(int shard);

  /** The shards that have left, and are yet to be released. */
  List<Integer> departed();

  /** Those of them that keep a file which could otherwise be deleted. */
  List<Integer> departedKeepingFiles();

  /** Lets go of what a shard left here, since one of its holders has it whole. */
  void release(int shard);

  /**
   * What a shard has left here, to be taken through the catalog again, since a staged slab holds no
   * codes. It serves only other nodes' repairs.
   */
  ShardHolding retrace(int shard);

  /** A shard that is placed here again starts from what it left, which may be the only copy. */
  void takeBackDeparted();

  // What was found on the disk.

  /** A read error can pass, and until they are repaired these files may be the only copies. */
  void retryUnreadable();

  /** Merged slabs found on disk, which count for nothing until the catalog confirms them. */
  List<Claim> unconfirmed();

  /**
   * Takes in those that match the catalog. Those that end in a version that it doesn't know stay
   * unconfirmed.
   */
  void confirm(Predicate<Claim> isKnown, Predicate<Claim> matches);

  /** Lets go of unconfirmed slabs. */
  void discard(Predicate<Claim> chosen);

  // Reading.

  /** Keeps every file open that the work can come upon, whatever merges replace meanwhile. */
  <T> T reading(Supplier<T> work);

  /** For work that may take minutes: only the files of its chain stay open for it. */
  <T> T readingChain(Supplier<Chain> source, Function<Chain, T> work);

  Finder newFinder();

  /**
   * The strings of as many of the first codes as one block may hold. Each code is in the chain and
   * shard given for its row, or this throws.
   */
  List<byte[]> decode(Chain[] chains, int[] shards, long[] codes);

  /**
   * The strings at the first of these positions as they are stored, tombstones too. No client may
   * see them.
   */
  Strings readStored(Chain[] chains, long[] positions);

  /** The position of each imported code's string, or none for a gap. */
  long[] positionsOf(Lineage lineage, Chain[] chains, long[] codes);

  /** The imported code that is listed at each position. */
  long[] listedAt(Lineage lineage, Chain[] chains, long[] positions);

  /**
   * For a repair: the strings of the ranges of codes, up to the first that can't be read or one
   * block's worth, from whatever slabs there are (R9).
   *
   * @param unconfirmed in the last resort: reads the first range from slabs that the catalog has
   *     not vouched for
   */
  byte[] salvage(int shard, long[] firstCodes, int[] counts, boolean unconfirmed);

  // Writing.

  StagingFile newStagingFile(StagingId id);

  RepairFile newRepairFile();

  /**
   * Claims a merge that is due, of files that are newer than those of any running one. It must then
   * be run.
   *
   * @param needsRoom whether even a few shards that have left a file are worth rewriting it for
   * @param needsHeap whether the node has so many slabs that even two small files are worth merging
   */
  Optional<Compaction> claimMerge(
      MergePolicy policy, long maxBytes, boolean needsRoom, boolean needsHeap);

  IndexUpkeep indexUpkeep();

  // Erasing.

  Erased erased();

  /**
   * From now on these strings are written and salvaged as tombstones, and merges rewrite their
   * files once their graces start.
   */
  void replaceErased(Erased all);

  /** The oldest erasure whose strings some files may still have, and the size of all such files. */
  record PurgeOwed(Grace grace, long bytes) {}

  Optional<PurgeOwed> purgeOwed();

  /** Clears the cache of what searches have found, when there is reason to distrust them. */
  void forgetRecent();

  /**
   * The size of the files, finished or not, that may have an erased string whose grace has started.
   * With none, those are durably gone.
   */
  OptionalLong bytesToErase();

  // Checking and deleting.

  Checks checks();

  /**
   * Deletes the files that hold nothing needed, going only by what the catalog recorded (R8).
   *
   * @param lastAttemptFound the newest attempt that a file found at the start can be from. One that
   *     can't be read may hold any of them, and the progress may be minutes old.
   */
  void sweep(Progress progress, long lastAttemptFound);

  /** All that the files hold must be from versions up to the head of this progress. */
  Ballast ballast(Progress progress);

  List<? extends StoredFile> files();

  /** How many slabs are in small files, or in files that merges have just replaced. */
  int surplusSlabs();

  /** How many of the surplus slabs no merge will soon take. This goes through every chain. */
  int strandedSlabs(MergePolicy policy);

  List<Integer> shardsInFiles();

  /** The shards of which a file here, finished or not, may have strings. They only ever grow. */
  Set<Integer> shardsEverHere();

  long bytes();

  @Override
  void close();
}
