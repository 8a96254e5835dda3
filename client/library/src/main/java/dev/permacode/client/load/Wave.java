package dev.permacode.client.load;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import java.util.List;

/** As many rows as fit in memory at once, deduplicated together. */
record Wave(List<Chunk> chunks, List<Piece> pieces, int distinct) {

  /**
   * Gives the rows their codes. Only one wave's codes stay in memory whole (R12).
   *
   * @param spare arrays that may be overwritten
   */
  void handOutCodes(Scheduler scheduler, Spool spool, List<byte[]> spare, boolean keepInMemory) {
    WaveCodes codes = new WaveCodes(scheduler, distinct, spare);
    int threads = Math.min(scheduler.parallelism(), 1 + (distinct >> 16));
    scheduler.parallel(pieces.size(), threads, i -> pieces.get(i).writeCodes(codes));
    if (pieces.stream().anyMatch(piece -> piece.misses() > 0)) {
      scheduler.parallel(chunks.size(), threads, i -> chunks.get(i).findMiss(codes));
    }
    chunks.forEach(chunk -> chunk.useCodes(codes));
    if (!keepInMemory) {
      scheduler.parallel(chunks.size(), threads, i -> chunks.get(i).storeCodes(spool));
    }
  }
}
