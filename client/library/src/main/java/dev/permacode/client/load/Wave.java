package dev.permacode.client.load;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * As many rows as fit in memory at once, deduplicated together. Its pieces are at hand, or shelved.
 */
record Wave(List<Chunk> chunks, List<Piece> pieces, List<Shelf> shelves, int distinct) {

  /**
   * Gives the rows their codes. Only one wave's codes stay in memory whole (R12).
   *
   * @param spare arrays that may be overwritten
   */
  void handOutCodes(Scheduler scheduler, Spool spool, List<byte[]> spare, boolean keepInMemory) {
    WaveCodes codes = new WaveCodes(scheduler, distinct, spare);
    int threads = Math.min(scheduler.parallelism(), 1 + (distinct >> 16));
    AtomicBoolean missed = new AtomicBoolean();
    Consumer<List<Piece>> write =
        some -> {
          scheduler.parallel(some.size(), threads, i -> some.get(i).writeCodes(codes));
          missed.compareAndSet(false, some.stream().anyMatch(piece -> piece.misses() > 0));
        };
    write.accept(pieces);
    shelves.forEach(shelf -> shelf.lend(write));
    if (missed.get()) {
      scheduler.parallel(chunks.size(), threads, i -> chunks.get(i).findMiss(codes));
    }
    chunks.forEach(chunk -> chunk.useCodes(codes));
    if (!keepInMemory) {
      scheduler.parallel(chunks.size(), threads, i -> chunks.get(i).storeCodes(spool));
    }
  }
}
