package dev.permacode.storage;

import java.util.Optional;

/** The one file of a repair's pass, from many threads. Closing it unpublished removes it. */
public final class RepairFile implements AutoCloseable {
  private final PackHoldings holdings;
  private final PackWriter pack;

  RepairFile(PackHoldings holdings, PackWriter pack) {
    this.holdings = holdings;
    this.pack = pack;
  }

  public RepairWriter newWriter(RepairWriter.Gap gap) {
    return new RepairWriter(pack, gap, holdings.erased());
  }

  /** The bytes written so far. */
  public long size() {
    return pack.size();
  }

  /**
   * Makes what the writers have finished durable, and gives it to its shards. Returns whether there
   * was any. It is read back first, since a copy that counts lets a drain or a restore end (R8).
   */
  public boolean publish() {
    Optional<PackFile> file = pack.sealChecked();
    file.ifPresent(holdings::addMerged);
    return file.isPresent();
  }

  @Override
  public void close() {
    pack.close();
  }
}
