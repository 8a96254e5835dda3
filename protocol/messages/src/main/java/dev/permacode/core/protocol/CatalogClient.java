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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a voter that can answer, and asks it. A silent voter is not given up at once: the others
 * are asked as well, so a frozen leader costs no more than its election, and a slow one is not
 * flooded. The longer a search has lasted, the less often it asks, so that a thousand callers leave
 * the voters time to elect a leader. If a voter follows a leader that stays out of this caller's
 * reach, it is asked to pass the request on.
 */
public final class CatalogClient {
  /** After this, nobody waits for a voter's answer any more. */
  public static final Duration PRESUME_LOST_AFTER = Duration.ofSeconds(5);

  private static final Duration ASK_OTHERS_AFTER = Duration.ofMillis(200);
  private static final Duration ASK_AGAIN_AFTER = Duration.ofMillis(100);
  private static final int MAX_ADDRESSES = 16;
  private static final int RESERVE = 3;

  /** Pauses add at most a fifth to the time that a caller must wait anyway. */
  private static final int AGE_PER_PAUSE = 5;

  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(3);

  /** A leader that refuses because its own credential is bad loses its followers sooner. */
  private static final Duration TO_DEPOSE = Duration.ofSeconds(3);

  /** After this a silent leader is probed, since one that is only slow answers that at once. */
  private static final Duration PROBE_AFTER = Duration.ofMillis(500);

  /** Longer than it takes to replace a leader that has died. */
  private static final Duration DETOUR_AFTER = Duration.ofSeconds(1);

  private static final Duration KEEP_DETOUR_FOR = Duration.ofSeconds(10);

  private record Detour(Address via, Address leader, Deadline kept) {}

  private record Denial(PermacodeException why, Deadline stands) {}

  private final Scheduler scheduler;
  private final Transport transport;
  private volatile List<Address> addresses;
  private volatile long cluster = Envelope.ANY_CLUSTER;

  /** The one that last brought an answer. It is taken at once, beside the direct way. */
  private volatile @Nullable Detour provenDetour;

  public CatalogClient(Scheduler scheduler, Transport transport, List<Address> addresses) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.addresses = addresses.stream().distinct().toList();
  }

  /** From now on, talks only to this cluster. */
  public void pin(long clusterId) {
    cluster = clusterId;
  }

  /**
   * Throws what the catalog answers, or {@code UNAVAILABLE} when the time is up. If any try may
   * have made a change, it throws {@code OUTCOME_UNKNOWN} instead.
   */
  public <R extends Reply> R call(CatalogRequest<R> request, Duration timeout) {
    return call(request, timeout, Scheduler.FOREVER);
  }

  /**
   * For a caller that takes silence to mean that there is no leader. Time in which this process
   * stood still does not count, since nobody was asked in it.
   */
  public <R extends Reply> R callThroughPauses(CatalogRequest<R> request, Duration patience) {
    return call(request, patience, ASK_OTHERS_AFTER);
  }

  private <R extends Reply> R call(
      CatalogRequest<R> request, Duration timeout, Duration longestStep) {
    Search<R> search = search(request);
    try {
      return search.await(timeout, longestStep);
    } catch (PermacodeException failure) {
      throw search.doubt.about(failure);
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

  /** Nodes to ask last. Any of them can name the voters, which a leader's answers never do. */
  public synchronized void keepInReserve(List<Member> nodes) {
    addresses =
        Stream.concat(
                addresses.stream(),
                nodes.stream().filter(it -> !it.draining()).map(Member::address).limit(RESERVE))
            .distinct()
            .limit(Math.max(addresses.size(), MAX_ADDRESSES))
            .toList();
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
    private final CatalogRequest<R> request;
    private final ChangeInDoubt doubt;
    private final long pinned = cluster;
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

    /** Those that have been called and have not replied since, with the time of the first call. */
    private final Map<Address, Long> silentSinceNanos = new HashMap<>();

    private final Map<Address, Call<Reply.Vitals>> probes = new LinkedHashMap<>();
    private @Nullable Detour detour;
    private @Nullable Call<R> passedOn;

    private Search(CatalogRequest<R> request) {
      this.request = request;
      doubt = new ChangeInDoubt(request instanceof ChangeRequest);
      patience = ASK_OTHERS_AFTER.plus(request.heldFor());
      detour = Optional.ofNullable(provenDetour).filter(it -> !it.kept().passed()).orElse(null);
    }

    /** As {@link CatalogClient#call}. After a failure it may be called again, and carries on. */
    public R await(Duration timeout) {
      return await(timeout, Scheduler.FOREVER);
    }

    private R await(Duration timeout, Duration longestStep) {
      Duration waited = Duration.ZERO;
      long lastStepNanos = scheduler.nanoTime();
      while (true) {
        CompletableFuture<Boolean> news = answered.next();
        for (Address address : new ArrayList<>(asking.keySet())) {
          R answer = check(address);
          if (answer != null) {
            cancel();
            return answer;
          }
        }
        R passedBack = followDetour();
        if (passedBack != null) {
          cancel();
          return passedBack;
        }
        long now = scheduler.nanoTime();
        waited = waited.plusNanos(Math.min(now - lastStepNanos, longestStep.toNanos()));
        lastStepNanos = now;
        boolean isTimeUp = waited.compareTo(timeout) >= 0;
        // One node with a bad credential, or of another release, is only a node that is down.
        PermacodeException denied = denial;
        if (denied != null
            && !letIn
            && (isTimeUp || refusedAtNanos.keySet().containsAll(addresses))) {
          denial = null;
          throw denied;
        } else if (tooNewFor.containsKey(lastNamedFirst)) {
          // The other nodes understand the request, but send it on to one that does not.
          throw tooNewFor.get(lastNamedFirst);
        } else if (isTimeUp) {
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
      probes.values().forEach(Call::cancel);
      if (passedOn != null) {
        passedOn.cancel();
      }
    }

    private Call<R> send(Address voter, Request<R> message) {
      Call<R> call = Call.toCatalog(scheduler, transport, voter, pinned, message);
      doubt.noteSent(call);
      answered.raiseAfter(call.future());
      return call;
    }

    private void planDetour(Address via, Address leader) {
      Long since = silentSinceNanos.get(leader);
      if (detour != null
          || since == null
          || deniedBy.containsKey(leader)
          || scheduler.since(since).compareTo(PROBE_AFTER.plus(request.heldFor())) < 0) {
        return;
      }
      Call<Reply.Vitals> probe =
          probes.computeIfAbsent(
              leader,
              to -> Call.toCatalog(scheduler, transport, to, pinned, new NodeRequest.Probe()));
      if (probe.isDone() && !probe.future().isCompletedExceptionally()) {
        noteReached(leader);
      } else if (probe.age().compareTo(DETOUR_AFTER) > 0) {
        detour = new Detour(via, leader, new Deadline(scheduler, KEEP_DETOUR_FOR));
      }
    }

    private void noteReached(Address address) {
      silentSinceNanos.remove(address);
      Optional.ofNullable(probes.remove(address)).ifPresent(Call::cancel);
      Detour proven = provenDetour;
      if (proven != null && proven.leader().equals(address)) {
        provenDetour = null;
      }
    }

    /** The voter is still asked as any other meanwhile, since it may be the next leader. */
    private @Nullable R followDetour() {
      Detour taken = detour;
      Call<R> call = passedOn;
      if (taken == null || (call != null && isAwaited(call))) {
        return null;
      } else if (call == null) {
        passedOn = send(taken.via(), new NodeRequest.Forward<>(request));
        return null;
      }
      detour = null;
      passedOn = null;
      Reply reply;
      try {
        reply = call.reply();
      } catch (PermacodeException unreachable) {
        return null;
      }
      if (reply
          instanceof Reply.Elsewhere) { // The voter says that too if the leader's answer was lost.
        return null;
      }
      doubt.noteReply(call, reply);
      provenDetour =
          new Detour(taken.via(), taken.leader(), new Deadline(scheduler, KEEP_DETOUR_FOR));
      return answerIn(reply, taken.leader());
    }

    private boolean isAwaited(Call<R> call) {
      return !call.isDone() && call.age().compareTo(PRESUME_LOST_AFTER) < 0;
    }

    private void askNext() {
      Address next = namedLeader != null ? namedLeader : pause.passed() ? longestRested() : null;
      namedLeader = null;
      if (next != null && !asking.containsKey(next)) {
        silentSinceNanos.putIfAbsent(next, scheduler.nanoTime());
        asking.put(next, send(next, request));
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

    private @Nullable R check(Address address) {
      Call<R> call = asking.get(address);
      if (call == null || isAwaited(call)) {
        return null;
      }
      asking.remove(address);
      refusedAtNanos.put(address, scheduler.nanoTime());
      Reply reply;
      try {
        reply = call.reply();
      } catch (PermacodeException unreachable) {
        if (unreachable.kind() == Kind.DENIED) {
          doubt.noteNotLetIn(call);
          deniedBy.putIfAbsent(
              address, new Denial(unreachable, new Deadline(scheduler, TO_DEPOSE)));
        }
        noteUnusable(address, unreachable);
        return null;
      }
      doubt.noteReply(call, reply);
      deniedBy.remove(address);
      noteReached(address);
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
        if (follows) {
          planDetour(address, elsewhere.voters().get(0));
        }
        return null;
      }
      R answer = answerIn(reply, address);
      if (answer != null && !addresses.get(0).equals(address)) {
        prefer(List.of(address));
      }
      return answer;
    }

    /** Nothing, if it is a failure that may pass. */
    @SuppressWarnings("unchecked") // As in Call.result.
    private @Nullable R answerIn(Reply reply, Address from) {
      if (reply instanceof Reply.Failure failure) {
        noteRefusal(from, failure.message());
        if (failure.kind() != Kind.UNAVAILABLE && failure.kind() != Kind.WRONG_NODE) {
          throw new PermacodeException(failure.kind(), failure.message());
        }
        return null;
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
