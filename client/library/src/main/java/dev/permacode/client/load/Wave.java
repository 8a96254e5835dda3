package dev.permacode.client.load;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * As many rows as fit in memory at once, deduplicated together. Its pieces are at hand, or shelved.
 *
 * @param wayBack null if no codes are wanted
 */
record Wave(List<Piece> pieces, List<Shelf> shelves, @Nullable WayBack wayBack) {
  static int threadsFor(Scheduler scheduler, int items) {
    return Math.min(scheduler.parallelism(), 1 + (items >> 16));
  }

  void handOutCodes(Scheduler scheduler, Spool spool, boolean keepInMemory) {
    WayBack way = wayBack;
    if (way == null) {
      return;
    }

    AtomicBoolean missed = new AtomicBoolean();
    Consumer<List<Piece>> write =
        some -> {
          some.forEach(piece -> way.take(piece.answers()));
          missed.compareAndSet(false, some.stream().anyMatch(piece -> piece.misses() > 0));
        };
    write.accept(pieces);
    shelves.forEach(shelf -> shelf.lend(write));
    way.handOut(scheduler, spool, missed.get(), keepInMemory);
  }
}
