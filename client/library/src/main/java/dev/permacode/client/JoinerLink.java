package dev.permacode.client;

import dev.permacode.client.routing.JoinerChoice;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.AssignedCalls;
import dev.permacode.core.protocol.CallRows;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.values.Reading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * A client's way to its dictionary's joiner. It gathers calls into requests, and sees each request
 * through: to another joiner if one fails, and to the client's own loads if none will have it.
 *
 * <p>Calls that a full joiner turns away go back to their places in the queue, and the client then
 * keeps only as much in flight as was let in. Sending them all again would spend the joiner's time
 * just when it has least.
 */
final class JoinerLink {
  /** Keeps a request off the connection and the queue that large loads fill. */
  private static final int USUAL_REQUEST_WEIGHT = 96 << 10;

  private static final int HEAVIEST_REQUEST = SharedLoads.MOST_WEIGHT / 8;
  private static final int MOST_REQUESTS_IN_FLIGHT = 32;
  private static final long MOST_WEIGHT_IN_FLIGHT =
      (long) MOST_REQUESTS_IN_FLIGHT * HEAVIEST_REQUEST;

  /** So much weight must be answered for each byte more that may be in flight. */
  private static final int ANSWERED_PER_GROWTH = 8;

  private static final Duration LONGEST_GATHERING = Duration.ofMillis(50);
  private static final Duration PAUSE_BEFORE_A_RETRY = Duration.ofMillis(50);

  /** A joiner that gives up at the caller's timeout must have time to withdraw, and to say why. */
  private static final Duration TO_HEAR_OF_A_TIMEOUT = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final Dictionary dictionary;
  private final Reading reading;
  private final String credential;
  private final Consumer<List<AssignCall>> ownLoads;
  private final Signal changed;
  private final Queue<AssignCall> waiting =
      new PriorityQueue<>(Comparator.comparingLong(call -> call.placeInQueue));
  private long nextPlace;
  private long waitingWeight;
  private int inFlight;
  private long weightInFlight;
  private long weightAllowed = MOST_WEIGHT_IN_FLIGHT;
  private boolean isGathering;

  JoinerLink(
      Scheduler scheduler,
      Dictionary dictionary,
      Reading reading,
      String credential,
      Consumer<List<AssignCall>> ownLoads) {
    this.scheduler = scheduler;
    this.dictionary = dictionary;
    this.reading = reading;
    this.credential = credential;
    this.ownLoads = ownLoads;
    this.changed = new Signal(scheduler);
  }

  void add(AssignCall call) {
    synchronized (this) {
      call.placeInQueue = nextPlace++;
    }
    enqueue(List.of(call));
  }

  private void enqueue(List<AssignCall> calls) {
    boolean starts;
    boolean isFull;
    synchronized (this) {
      waiting.addAll(calls);
      waitingWeight += weightOf(calls);
      isFull = waitingWeight >= USUAL_REQUEST_WEIGHT;
      starts = !isGathering && !calls.isEmpty();
      isGathering |= starts;
    }
    if (starts) {
      scheduler.execute(this::gatherAndSend);
    } else if (isFull) {
      changed.raise();
    }
  }

  /**
   * A lone call leaves at once. The more requests are in flight, the longer the next gathers calls:
   * threads that were answered together follow within a millisecond or two, and a steady stream
   * sends 20 requests a second.
   */
  private void gatherAndSend() {
    changed.await(this::isDue, gatheringTime());
    changed.await(this::hasRoomInFlight, Scheduler.FOREVER);
    List<AssignCall> calls = new ArrayList<>();
    if (takeInto(calls)) {
      scheduler.execute(this::gatherAndSend);
    }
    try {
      send(calls);
    } catch (RuntimeException | Error failure) {
      calls.forEach(call -> call.fail(AssignCall.outcomeUnknown(failure)));
    } finally {
      synchronized (this) {
        inFlight--;
        weightInFlight -= weightOf(calls);
      }
      changed.raise();
    }
  }

  private static long weightOf(List<AssignCall> calls) {
    long weight = 0;
    for (AssignCall call : calls) {
      weight += call.weight();
    }
    return weight;
  }

  private synchronized void noteAnswered(List<AssignCall> calls) {
    weightAllowed =
        Math.min(MOST_WEIGHT_IN_FLIGHT, weightAllowed + weightOf(calls) / ANSWERED_PER_GROWTH);
  }

  private synchronized void noteTurnedAway(List<AssignCall> calls) {
    weightAllowed =
        Math.max(USUAL_REQUEST_WEIGHT, Math.min(weightAllowed, weightInFlight) - weightOf(calls));
  }

  private synchronized Duration gatheringTime() {
    return inFlight > 3 ? LONGEST_GATHERING : Duration.ofMillis((1L << (2 * inFlight)) / 4);
  }

  private synchronized boolean isDue() {
    return inFlight == 0 || waitingWeight >= USUAL_REQUEST_WEIGHT;
  }

  private synchronized boolean hasRoomInFlight() {
    return inFlight < MOST_REQUESTS_IN_FLIGHT && weightInFlight < weightAllowed;
  }

  /** Returns whether any call is left. Under backlog, requests grow. */
  private synchronized boolean takeInto(List<AssignCall> calls) {
    long share = waitingWeight / (MOST_REQUESTS_IN_FLIGHT - inFlight);
    long room = Math.min(HEAVIEST_REQUEST, weightAllowed - weightInFlight);
    long most = Math.max(USUAL_REQUEST_WEIGHT, Math.min(share, room));
    long weight = 0;
    do {
      weight += waiting.element().weight();
      calls.add(waiting.remove());
    } while (!waiting.isEmpty() && weight + waiting.element().weight() <= most);
    waitingWeight -= weight;
    inFlight++;
    weightInFlight += weight;
    isGathering = !waiting.isEmpty();
    return isGathering;
  }

  private void send(List<AssignCall> all) {
    Deadline deadline = all.get(all.size() - 1).toRetry;
    List<AssignCall> calls = all;
    while (true) {
      Opened opened = dictionary.opened();
      OptionalInt joiner = opened.joiners.choose(deadline.left().dividedBy(2));
      if (joiner.isEmpty()) {
        ownLoads.accept(calls);
        return;
      }
      Try tried = new Try(opened, joiner.getAsInt());
      tried.ask(calls, deadline);
      calls = List.copyOf(tried.unsettled.keySet());
      if (calls.isEmpty()) {
        return;
      } else if (deadline.passed()) {
        tried.unsettled.forEach(AssignCall::fail);
        return;
      }
      scheduler.sleep(scheduler.randomUpTo(PAUSE_BEFORE_A_RETRY).plus(PAUSE_BEFORE_A_RETRY));
      if (tried.wasTurnedAway) {
        enqueue(calls);
        return;
      }
    }
  }

  /** One request to one joiner. */
  private final class Try {
    private final ShardMap shardMap;
    private final JoinerChoice choice;
    private final int node;

    /** Each with its own trouble, which may quote its rows. */
    final Map<AssignCall, PermacodeException> unsettled = new LinkedHashMap<>();

    boolean wasTurnedAway;

    Try(Opened opened, int node) {
      this.shardMap = opened.shardMap;
      this.choice = opened.joiners;
      this.node = node;
    }

    void ask(List<AssignCall> calls, Deadline deadline) {
      NodeRequest.Assign request =
          new NodeRequest.Assign(
              scheduler.randomLong(),
              new NodeRequest.Assign.Terms(
                  shardMap.spec.id(),
                  shardMap.requiredName,
                  credential,
                  reading,
                  NodeRequest.Assign.Terms.patienceWithin(deadline.left())),
              shardMap.seen.heads(),
              calls.stream().map(call -> CallRows.of(call.cells, call.invalidAsNull)).toList());
      Reply reply;
      try {
        reply = choice.ask(node, request, deadline.left().plus(TO_HEAR_OF_A_TIMEOUT));
      } catch (PermacodeException lost) {
        calls.forEach(AssignCall::noteLostTry);
        leaveUnsettled(calls, lost);
        return;
      }
      if (reply instanceof AssignedCalls answer) {
        settle(calls, answer);
      } else if (reply instanceof Reply.Failure refusal && refusal.kind() == Kind.UNAVAILABLE) {
        retryElsewhere(calls, refusal);
      } else {
        // The node has taken no call. The client's own load learns why, or does without it.
        ownLoads.accept(calls);
      }
    }

    private void retryElsewhere(List<AssignCall> calls, Reply.Failure failure) {
      choice.noteFailed(node);
      leaveUnsettled(calls, PermacodeException.unavailable(failure.message()));
    }

    private void leaveUnsettled(List<AssignCall> calls, PermacodeException trouble) {
      calls.forEach(call -> unsettled.put(call, trouble));
    }

    private void settle(List<AssignCall> calls, AssignedCalls answer) {
      if (answer.isBusy()) {
        wasTurnedAway = true;
        noteTurnedAway(calls);
        leaveUnsettled(
            calls,
            PermacodeException.unavailable(
                "The node that joins this dictionary's calls has no room for more. Send fewer, or raise the nodes' --memory."));
        return;
      } else if (answer.revision() > shardMap.topology().revision()) {
        shardMap.refreshSoon();
      }
      noteAnswered(calls);
      answer.versions().forEach(shardMap.seen::note);
      List<AssignCall> handedBack = new ArrayList<>();
      for (int index = 0; index < calls.size(); index++) {
        AssignCall call = calls.get(index);
        AssignedCalls.Outcome outcome = answer.outcomes().get(index);
        if (outcome instanceof AssignedCalls.Coded coded) {
          Codes codes = new Codes(PackedCodes.unpack(coded.codes(), call.cells.count()));
          call.answer.complete(
              new AssignCall.Answer(
                  codes, coded.invalid(), shardMap.spec, answer.versions().get(coded.version())));
        } else if (outcome instanceof AssignedCalls.Failed failed) {
          settle(call, failed.failure());
        } else {
          handedBack.add(call);
        }
      }
      ownLoads.accept(handedBack);
    }

    private void settle(AssignCall call, Reply.Failure failure) {
      if (failure.kind() == Kind.OUTCOME_UNKNOWN) {
        call.noteLostTry();
      }
      if (failure.kind() == Kind.OUTCOME_UNKNOWN || failure.kind() == Kind.UNAVAILABLE) {
        retryElsewhere(List.of(call), failure);
      } else {
        call.fail(new PermacodeException(failure.kind(), failure.message()));
      }
    }
  }
}
