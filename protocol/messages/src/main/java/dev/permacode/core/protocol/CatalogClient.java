package dev.permacode.core.protocol;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import dev.permacode.core.env.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds a voter that can answer, and asks it. A silent voter is not given up at once: the others
 * are asked as well, so a frozen leader costs no more than its election, and a slow one is not
 * flooded. The longer a search has lasted, the less often it asks, so that a thousand callers leave
 * the voters time to elect a leader.
 */
public final class CatalogClient {
  private static final Duration ASK_OTHERS_AFTER = Duration.ofMillis(200);
  private static final Duration ASK_AGAIN_AFTER = Duration.ofMillis(100);
  private static final Duration PRESUME_LOST_AFTER = Duration.ofSeconds(5);
  private static final int MAX_ADDRESSES = 16;

  /** Pauses add at most a fifth to the time that a caller must wait anyway. */
  private static final int AGE_PER_PAUSE = 5;

  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(3);

  /** A leader that refuses because its own credential is bad loses its followers sooner. */
  private static final Duration TO_DEPOSE = Duration.ofSeconds(3);

  private record Denial(PermacodeException why, Deadline stands) {}

  private final Scheduler scheduler;
  private final Transport transport;
  private volatile List<Address> addresses;
  private volatile long cluster = Envelope.ANY_CLUSTER;

  public CatalogClient(Scheduler scheduler, Transport transport, List<Address> addresses) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.addresses = List.copyOf(addresses);
  }

  /** From now on, talks only to this cluster. */
  public void pin(long clusterId) {
    cluster = clusterId;
  }

  /** Throws what the catalog answers, or {@code UNAVAILABLE} when the time is up. */
  public <R extends Reply> R call(CatalogRequest<R> request, Duration timeout) {
    Search<R> search = search(request);
    try {
      return search.await(timeout);
    } finally {
      search.cancel();
    }
  }

  /**
   * For a request that is never given up, by a caller that wants to know meanwhile why it waits.
   */
  public <R extends Reply> Search<R> search(CatalogRequest<R> request) {
    return new Search<>(request);
  }

  /** Learns of voters that have taken the place of others. */
  public void learn(List<Address> voters) {
    if (!addresses.containsAll(voters)) {
      prefer(voters);
    }
  }

  private synchronized void prefer(List<Address> first) {
    Set<Address> all = new LinkedHashSet<>(first);
    all.addAll(addresses);
    addresses =
        List.copyOf(all)
            .subList(0, Math.max(addresses.size(), Math.min(all.size(), MAX_ADDRESSES)));
  }

  /** One request, and who has been asked it. For one thread at a time. */
  public final class Search<R extends Reply> {
    private final Envelope envelope;
    private final Duration patience;
    private final long startNanos = scheduler.nanoTime();
    private final Signal answered = new Signal(scheduler);
    private final Map<Address, Call<R>> asking = new LinkedHashMap<>();
    private final Map<Address, Long> refusedAtNanos = new LinkedHashMap<>();
    private Deadline pause = new Deadline(scheduler, Duration.ZERO);
    private @Nullable Address namedLeader;
    private String reason = "No answer came.";
    private @Nullable Address reasonToldBy;
    private boolean letIn;
    private @Nullable PermacodeException denial;
    private @Nullable Address lastNamedFirst;
    private final Map<Address, PermacodeException> tooNewFor = new HashMap<>();
    private final Map<Address, Denial> deniedBy = new HashMap<>();

    private Search(CatalogRequest<R> request) {
      envelope = new Envelope(cluster, Envelope.ANY_NODE, 0, request);
      patience = ASK_OTHERS_AFTER.plus(request.heldFor());
    }

    /** As {@link CatalogClient#call}. After a failure it may be called again, and carries on. */
    public R await(Duration timeout) {
      Deadline deadline = new Deadline(scheduler, timeout);
      while (true) {
        CompletableFuture<Boolean> news = answered.next();
        for (Address address : new ArrayList<>(asking.keySet())) {
          R answer = check(address);
          if (answer != null) {
            cancel();
            return answer;
          }
        }
        // One node with a bad credential, or of another release, is only a node that is down.
        PermacodeException denied = denial;
        if (denied != null
            && !letIn
            && (deadline.passed() || refusedAtNanos.keySet().containsAll(addresses))) {
          denial = null;
          throw denied;
        } else if (tooNewFor.containsKey(lastNamedFirst)) {
          // The other nodes understand the request, but send it on to one that does not.
          throw tooNewFor.get(lastNamedFirst);
        } else if (deadline.passed()) {
          throw PermacodeException.unavailable(
              "The cluster's catalog can't be reached at " + addresses + ". " + reason);
        }
        if (asking.values().stream().allMatch(call -> call.age().compareTo(patience) > 0)) {
          askNext();
        }
        scheduler.await(news, ASK_AGAIN_AFTER.dividedBy(2));
      }
    }

    private void cancel() {
      asking.values().forEach(Call::cancel);
      asking.clear();
    }

    private void askNext() {
      Address next = namedLeader != null ? namedLeader : pause.passed() ? longestRested() : null;
      namedLeader = null;
      if (next != null && !asking.containsKey(next)) {
        Call<R> call = new Call<>(scheduler, transport, next, envelope);
        asking.put(next, call);
        answered.raiseAfter(call.future());
      }
    }

    /** The first address that has not been asked, or else the one that refused longest ago. */
    private @Nullable Address longestRested() {
      Address next = null;
      Duration longest = Collections.max(List.of(ASK_AGAIN_AFTER, longestPause()));
      for (Address address : addresses) {
        Duration rested = rested(address);
        if (rested.compareTo(longest) > 0) {
          next = address;
          longest = rested;
        }
      }
      return next;
    }

    private Duration rested(Address address) {
      Long refused = refusedAtNanos.get(address);
      if (asking.containsKey(address)) {
        return Duration.ZERO;
      }
      return refused == null ? Scheduler.FOREVER : scheduler.since(refused);
    }

    private Duration longestPause() {
      Duration share = scheduler.since(startNanos).dividedBy(AGE_PER_PAUSE);
      return Collections.min(List.of(share, LONGEST_PAUSE));
    }

    /** At random, so that callers that were refused together don't return together. */
    private void startPause() {
      Duration half = longestPause().dividedBy(2);
      pause = new Deadline(scheduler, half.plus(scheduler.randomUpTo(half)));
    }

    @SuppressWarnings("unchecked") // As in Call.result.
    private @Nullable R check(Address address) {
      Call<R> call = asking.get(address);
      if (call == null || (!call.isDone() && call.age().compareTo(PRESUME_LOST_AFTER) < 0)) {
        return null;
      }
      asking.remove(address);
      refusedAtNanos.put(address, scheduler.nanoTime());
      Reply reply;
      try {
        reply = call.reply();
      } catch (PermacodeException unreachable) {
        if (unreachable.kind() == Kind.DENIED) {
          deniedBy.putIfAbsent(
              address, new Denial(unreachable, new Deadline(scheduler, TO_DEPOSE)));
        }
        noteUnusable(address, unreachable);
        return null;
      }
      deniedBy.remove(address);
      if (reply instanceof Reply.Failure failure && failure.kind() == Kind.TOO_NEW) {
        PermacodeException tooNew =
            new PermacodeException(
                failure.kind(), "Cannot use " + address + ". " + failure.message());
        tooNewFor.put(address, tooNew);
        noteUnusable(address, tooNew);
        return null;
      }
      letIn = true;
      if (reply instanceof Reply.Elsewhere elsewhere) {
        prefer(elsewhere.voters());
        namedLeader = leaderWorthAsking(elsewhere);
        lastNamedFirst = elsewhere.voters().stream().findFirst().orElse(null);
        noteRefusal(address, elsewhere.reason());
        Denial byLeader = deniedBy.get(lastNamedFirst);
        boolean follows = elsewhere.reason().isEmpty() && elsewhere.voters().contains(address);
        if (follows && byLeader != null && byLeader.stands().passed()) {
          deniedBy.clear();
          throw byLeader.why();
        }
        return null;
      } else if (reply instanceof Reply.Failure failure) {
        noteRefusal(address, failure.message());
        if (failure.kind() != Kind.UNAVAILABLE && failure.kind() != Kind.WRONG_NODE) {
          throw new PermacodeException(failure.kind(), failure.message());
        }
        return null;
      }
      if (!addresses.get(0).equals(address)) {
        prefer(List.of(address));
      }
      return (R) reply;
    }

    /** A node that has no trouble to tell of names one that can answer, which needs no pause. */
    private @Nullable Address leaderWorthAsking(Reply.Elsewhere elsewhere) {
      return elsewhere.voters().stream()
          .findFirst()
          .filter(first -> elsewhere.reason().isEmpty())
          .filter(first -> rested(first).compareTo(ASK_AGAIN_AFTER) > 0)
          .orElse(null);
    }

    private void noteUnusable(Address address, PermacodeException why) {
      if (reasonToldBy == null || reasonToldBy.equals(address)) {
        reason = why.getMessage();
        reasonToldBy = null;
      }
      if (why.kind() == Kind.DENIED || why.kind() == Kind.TOO_NEW || why.kind() == Kind.TOO_OLD) {
        denial = why;
      }
    }

    private void noteRefusal(Address address, String told) {
      startPause();
      if (!told.isEmpty()) {
        reason = told;
        reasonToldBy = address;
      }
    }
  }
}
