package dev.permacode.server.leader;

import dev.permacode.consensus.Register;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Signal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Shows that a leader has no successor, before it tells a reader how things stand. A majority can't
 * show that: one of its voters may have been replaced behind a cut and run on, and the replacement
 * have fenced. So it takes the word of every voter, or else of the witness, whichever comes first.
 * See journal/bugs/replaced-voter-makes-a-second-majority.md.
 */
final class Succession {
  /** The last voter is seldom further behind a majority, so the witness is seldom asked. */
  private static final Duration HEAD_START = Duration.ofMillis(3);

  /** A look takes two requests. No client waits more than 5 s for one answer. */
  private static final Duration PATIENCE = Duration.ofMillis(4500);

  private static final Duration LOOK_AGAIN = Duration.ofMillis(200);

  /** A store that hangs holds no more threads than this. */
  private static final int MOST_LOOKS = 32;

  private final Office office;
  private final Register register;
  private final long term;
  private final Signal news;
  private final Deadline overdue;
  private final List<CompletableFuture<?>> looks = new ArrayList<>();
  private final AtomicLong lastClearLook = new AtomicLong();
  private final AtomicLong furthestRead = new AtomicLong();
  private CompletableFuture<?> newestLook = CompletableFuture.completedFuture(true);
  private long looksBegun;

  Succession(Office office, Register register, long term) {
    this.office = office;
    this.register = register;
    this.term = term;
    this.overdue = new Deadline(office.scheduler, LOOK_AGAIN);
    this.news = new Signal(office.scheduler);
  }

  /**
   * Returns once the local catalog has every change that anyone was told of before the call. The
   * result bounds the position of any record by which a voter has shown a version that the catalog
   * had not noted. It is 0 if none has.
   */
  long ruleOut() {
    // A look that is under way may have begun before a successor's fence.
    long firstLook = looksBegun() + 1;
    CompletableFuture<Boolean> byAll = office.consensus.rollCall();
    try {
      office.barrier();
      if (!office.scheduler.await(byAll, HEAD_START)) {
        awaitEither(byAll, firstLook);
      }
      if (lastClearLook.get() >= firstLook) {
        return furthestRead.get();
      }
      return office.scheduler.join(byAll) ? 0 : Long.MAX_VALUE;
    } finally {
      byAll.cancel(false);
    }
  }

  private void awaitEither(CompletableFuture<Boolean> byAll, long firstLook) {
    Deadline patience = new Deadline(office.scheduler, PATIENCE);
    news.raiseAfter(byAll);
    while (true) {
      CompletableFuture<Boolean> change = news.next();
      if (byAll.isDone() || lastClearLook.get() >= firstLook) {
        return;
      } else if (patience.passed()) {
        throw PermacodeException.unavailable(
            "The catalog's leader hears neither from every voter nor from the witness, so it can't tell whether another has taken its place. Start the missing voter, or bring the witness back.");
      }
      lookIfDue();
      office.scheduler.await(change, LOOK_AGAIN.dividedBy(4));
    }
  }

  private synchronized long looksBegun() {
    return looksBegun;
  }

  /** All who wait share the looks. One that is overdue may be on a dead connection. */
  private synchronized void lookIfDue() {
    looks.removeIf(CompletableFuture::isDone);
    if (looks.size() < MOST_LOOKS && (newestLook.isDone() || overdue.passed())) {
      long number = ++looksBegun;
      overdue.restart();
      newestLook = office.scheduler.fork(() -> look(number));
      looks.add(newestLook);
      news.raiseAfter(newestLook);
    }
  }

  private boolean look(long number) {
    Optional<Register.Mark> mark = read();
    if (mark.filter(it -> it.term() <= term).isPresent()) {
      furthestRead.accumulateAndGet(mark.get().at().index(), Math::max);
      lastClearLook.accumulateAndGet(number, Math::max);
    } else {
      mark.ifPresent(office.consensus::heed);
      office.scheduler.sleep(LOOK_AGAIN);
    }
    return true;
  }

  /** A missing record shows nothing, since others may have the right folder mounted. */
  private Optional<Register.Mark> read() {
    try {
      return register.update(office.consensus.identity(), same -> same);
    } catch (PermacodeException unreachable) {
      return Optional.empty();
    }
  }
}
