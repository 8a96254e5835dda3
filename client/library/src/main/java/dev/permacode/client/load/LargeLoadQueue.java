package dev.permacode.client.load;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Large loads read at the same time, but send one at a time. Rivals often bring the same new
 * strings. One that has a code by then costs a lookup, and otherwise three copies on disk and a
 * rebase on every replica. The line serves speed alone: any load may leave it.
 */
public final class LargeLoadQueue {
  /** Not long enough to sit out an election. */
  private static final Duration FIRST_ANSWER = Duration.ofMillis(500);

  private static final Duration LATER_ANSWERS = Duration.ofSeconds(2);
  private static final Duration LOOK_EVERY = Duration.ofMillis(20);
  private static final Duration LONGEST_STANDSTILL = Duration.ofSeconds(10);

  private final ClientContext context;
  private final Scheduler scheduler;
  private final Participation participation;
  private final long startNanos;

  public LargeLoadQueue(ClientContext context, Participation participation) {
    this.context = context;
    this.scheduler = context.scheduler();
    this.participation = participation;
    this.startNanos = scheduler.nanoTime();
  }

  /**
   * Returns the newest head, once the loads ahead have ended. So as not to wait for a far larger
   * one, it gives up when none has ended for as long as this load took to get ready.
   */
  public Head awaitTurn() {
    Deadline standstill =
        new Deadline(
            scheduler, Collections.min(List.of(scheduler.since(startNanos), LONGEST_STANDSTILL)));
    Head head = participation.base.head();
    try {
      Reply.Line line = ask(FIRST_ANSWER);
      for (int ahead = line.ahead(); ; line = ask(LATER_ANSWERS)) {
        head = line.head().version() > head.version() ? line.head() : head;
        if (line.ahead() < ahead) {
          ahead = line.ahead();
          standstill.restart();
        }
        if (ahead == 0 || standstill.passed()) {
          return head;
        }
        scheduler.sleep(LOOK_EVERY);
      }
    } catch (PermacodeException commitWillFindOut) {
      return head;
    }
  }

  private Reply.Line ask(Duration timeout) {
    return context.catalog().call(new CatalogRequest.Queue(participation.writer()), timeout);
  }
}
