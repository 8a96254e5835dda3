package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** The checks of one dictionary's files. Each marks what it finds damaged, so it gets repaired. */
public final class Checks {
  private final Scheduler scheduler;
  private final PackHoldings holdings;
  private final DictionarySpec spec;

  Checks(Scheduler scheduler, PackHoldings holdings) {
    this.scheduler = scheduler;
    this.holdings = holdings;
    this.spec = holdings.spec();
  }

  /** Throws if the files were made under another seed, with which every search would miss. */
  public void requireOwnSeed() {
    if (SeedCheck.disproves(
        spec, holdings.files().stream().flatMap(file -> file.slabs().stream()).toList())) {
      throw PermacodeException.damaged(
          "The seed of '%s' is not that of its files. Restart this node, and test its memory."
              .formatted(spec.name()));
    }
  }

  /** Whether {@link #checkSlabs} or {@link #readReplacements} has anything to do. */
  public boolean areDue() {
    return !holdings.replacementsToRead().isEmpty()
        || !holdings.shards().stream().allMatch(shard -> shard.chain().isChecked());
  }

  /** Checks the slabs that have yet to be, before a miss has to wait for that (R4). */
  public void checkSlabs(int threads) {
    List<Link> unchecked =
        holdings.shards().stream()
            .flatMap(shard -> shard.chain().links().stream())
            .filter(link -> !link.slab().isChecked())
            .toList();
    scheduler.parallel(unchecked.size(), threads, i -> SlabCheck.require(spec, unchecked.get(i)));
  }

  /** Reads the slabs that other files are waiting to make way for (R8). */
  public void readReplacements() {
    PackCheck.readReplacements(holdings);
  }

  /**
   * Checks that each string with a code up to {@code size} encodes to that code and no lower one.
   * Returns how many such strings there are, or throws {@code DAMAGED}.
   */
  public long verify(Chain chain, long size) {
    return ChainCheck.verify(holdings, chain, size);
  }

  /**
   * Reads a file as a restart would, and says what it found.
   *
   * @param pace hears how many bytes are about to be read, and may hold the check back
   */
  public Optional<String> findDamage(StoredFile file, LongConsumer pace) {
    return PackCheck.findDamage(holdings, (PackFile) file, pace);
  }

  /** The same for one replica, before another node gives up its own copy (R8). */
  public Optional<String> findDamage(Chain chain) {
    return PackCheck.findDamage(holdings, chain);
  }

  /** The same for the index files. A damaged one is built again, so there is nothing to report. */
  public void renewDamagedIndexes(LongConsumer pace) {
    holdings.indexes().checkOnDisk(pace);
  }

  /** For when there is no other copy: the error may have passed, or the file been put back. */
  public void reconsiderDamage() {
    PackCheck.reconsider(holdings);
  }

  /** Checks the index runs that were found on the disk, so that no load has to (R4). */
  public void checkFoundRuns(BooleanSupplier mayGoOn) {
    holdings.indexes().checkFoundRuns(mayGoOn);
  }
}
