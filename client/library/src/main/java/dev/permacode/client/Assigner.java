package dev.permacode.client;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.WorkQueue;
import dev.permacode.core.protocol.CallRows;
import dev.permacode.core.security.Identity;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Gets or assigns codes for many small calls, in few loads. Thread-safe.
 *
 * <p>Calls go to one node, the dictionary's <em>joiner</em>, where those of all clients share a
 * load. None is let in or refused because of another's rows, and a call whose values all have codes
 * needs no new version. This client loads a large call itself, and any that the joiner hands back.
 *
 * <p>A call may be repeated after any failure, and each value then gets the same code.
 */
public final class Assigner {
  /** What becomes of a cell that is not of the dictionary's kind. */
  public enum OnInvalid {
    /** It has no code, and its call is refused if it has more such cells than the rule allows. */
    FOLLOW_RULE,
    /** It has no code, however many there are, so that one junk id can't stop a stream. */
    NULL
  }

  private static final int MOST_WAITING_BYTES = 256 << 20;

  /** A heavier call is worth a load, and would only be copied once more on its way to a joiner. */
  private static final int HEAVIEST_TO_SEND = 1 << 20;

  private final ClientContext context;
  private final Scheduler scheduler;
  private final OnInvalid onInvalid;
  private final int roomBytes;
  private final Permits room;
  private final SharedLoads ownLoads;
  private final JoinerLink joiner;
  private final WorkQueue answers;

  Assigner(
      ClientContext context,
      Dictionary dictionary,
      Reading reading,
      OnInvalid onInvalid,
      Optional<Identity> caller) {
    this.context = context;
    this.scheduler = context.scheduler();
    this.onInvalid = onInvalid;
    this.roomBytes = (int) Math.min(MOST_WAITING_BYTES, context.options().memoryBytes() / 4);
    this.room = new Permits(scheduler, roomBytes);
    this.ownLoads = SharedLoads.inClient(scheduler, dictionary, reading);
    this.joiner =
        new JoinerLink(
            scheduler, dictionary, reading, caller.map(Identity::name).orElse(""), ownLoads::add);
    this.answers = new WorkQueue(scheduler, scheduler.parallelism());
  }

  /** See {@link Dictionary#getOrAssign}. */
  public Assigned getOrAssign(Strings values) {
    CompletableFuture<AssignCall.Answer> answer = submit(values);
    try {
      scheduler.await(answer, Scheduler.FOREVER);
    } catch (PermacodeException interrupted) {
      throw AssignCall.outcomeUnknown(interrupted);
    }
    return scheduler.join(answer).forCaller();
  }

  /** See {@link Dictionary#getOrAssignAsync}. */
  public CompletableFuture<Assigned> getOrAssignAsync(Strings values) {
    // What the caller chains to it must not run on the thread that the next batch waits for.
    return submit(values)
        .thenApply(AssignCall.Answer::forCaller)
        .whenCompleteAsync((answer, failure) -> {}, answers);
  }

  private CompletableFuture<AssignCall.Answer> submit(Strings values) {
    long weight = CallRows.weight(values.count(), values.totalBytes());
    int bytes = (int) Math.min(roomBytes, weight);
    Strings copy = new Strings(values.count(), values.totalBytes());
    copy.addAll(values, 0, values.count());
    room.acquire(bytes);
    AssignCall call =
        new AssignCall(copy, onInvalid == OnInvalid.NULL, List.of(), context.newDeadline());
    var unused = call.answer.whenComplete((answer, failure) -> room.release(bytes));
    if (weight > HEAVIEST_TO_SEND) {
      ownLoads.add(List.of(call));
    } else {
      joiner.add(call);
    }
    return call.answer;
  }
}
