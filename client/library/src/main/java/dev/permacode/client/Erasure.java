package dev.permacode.client;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** A committed erasure. Nodes carry it out by themselves; this waits for them. */
public final class Erasure {
  private static final int NODES_AT_ONCE = 256;
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** A node that gives no answer for this long counts as not reached. */
  private static final Duration SILENCE = Duration.ofSeconds(5);

  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(2);

  /** Beside loads, files are rewritten at a trickle, in three passes of 60 ns a byte. */
  private static final Duration PATIENCE_PER_BYTE = Duration.ofNanos(400);

  private final ShardMap shardMap;
  private final long version;

  /** The erasure whose bytes {@link #awaitGone} waits for, with all earlier ones'. */
  private final Optional<Head> awaited;

  private final int count;
  private final Optional<Instant> purgeBy;

  private Erasure(
      ShardMap shardMap,
      long version,
      Optional<Head> awaited,
      int count,
      Optional<Instant> purgeBy) {
    this.awaited = awaited;
    this.purgeBy = purgeBy;
    this.shardMap = shardMap;
    this.version = version;
    this.count = count;
  }

  static Erasure ofNothing(ShardMap shardMap, Head version) {
    return new Erasure(shardMap, version.version(), Optional.empty(), 0, Optional.empty());
  }

  /** An erasure that found nothing in that version, and only waits for this earlier one. */
  Erasure awaitedAfterNothingIn(Head foundIn) {
    return new Erasure(shardMap, foundIn.version(), awaited, 0, Optional.empty());
  }

  static Erasure commit(ShardMap shardMap, CatalogRequest.Erase request) {
    LoadState.Committed done = (LoadState.Committed) shardMap.context.ask(request);
    shardMap.seen.note(done.lineage());
    long within = request.purgeWithinMillis();
    return new Erasure(
        shardMap,
        done.version().version(),
        Optional.of(done.version().head()),
        request.positions().length,
        Optional.of(Instant.ofEpochMilli(done.version().timeMillis() + within))
            .filter(it -> within > 0));
  }

  /** The version that it is. If it needed none, the one in which no string was found. */
  public long version() {
    return version;
  }

  /** How many distinct strings it has, with any that were erased before. */
  public int count() {
    return count;
  }

  /** When the nodes are to have removed the bytes at the latest. Empty if they do so at once. */
  public Optional<Instant> purgeBy() {
    return purgeBy;
  }

  /** Returns once the strings no longer decode, and names the nodes that it could not reach. */
  public List<Address> awaitHidden() {
    return await(false);
  }

  /**
   * Returns once no node that can be reached has their bytes in a file, or those of an earlier
   * erasure, and names the others. Those catch up when they return. Fails with {@code
   * OUTCOME_UNKNOWN} if a node answers and gets no further. It is only for an erasure with no
   * {@link #purgeBy}.
   */
  public List<Address> awaitGone() {
    if (purgeBy.isPresent()) {
      throw new IllegalStateException(
          "The bytes may stay until "
              + purgeBy.get()
              + ". To have them gone now, erase the same codes with no term.");
    }
    return await(true);
  }

  private List<Address> await(boolean gone) {
    if (awaited.isEmpty() || (count == 0 && !gone)) {
      return List.of();
    }
    try {
      Map<Integer, Address> unreached = new ConcurrentSkipListMap<>();
      awaitAll(unreached, gone);
      if (gone) {
        // A node that was done early may since have copied from one that was not.
        awaitAll(unreached, true);
      }
      return List.copyOf(unreached.values());
    } catch (PermacodeException e) {
      throw new PermacodeException(
          Kind.OUTCOME_UNKNOWN,
          "The erasure is committed, as version %d, but not finished. %s Run it again to wait for it."
              .formatted(awaited.get().version(), e.getMessage()),
          e);
    }
  }

  private void awaitAll(Map<Integer, Address> unreached, boolean gone) {
    shardMap.refetch();
    List<Member> members = shardMap.topology().members();
    shardMap
        .context
        .scheduler()
        .parallel(
            members.size(),
            NODES_AT_ONCE,
            i -> {
              Member node = members.get(i);
              if (!unreached.containsKey(node.id()) && !await(node, gone)) {
                unreached.put(node.id(), node.address());
              }
            });
  }

  /** Returns false if the node is silent. */
  private boolean await(Member node, boolean gone) {
    Scheduler scheduler = shardMap.context.scheduler();
    Deadline silence = new Deadline(scheduler, node.draining() ? PAUSE : SILENCE);
    int unanswered = 0;
    Deadline stuck = shardMap.context.newDeadline();
    Set<Long> bytesSeen = new HashSet<>();
    // This process may stand still, so time alone proves no silence.
    for (; unanswered < 2 || !silence.passed(); scheduler.sleep(PAUSE)) {
      Reply answer = ask(node);
      String problem;
      if (answer instanceof Reply.Verified left) {
        if (!gone || left.problem().isEmpty()) {
          return true;
        } else if (bytesSeen.add(left.strings())) {
          stuck.restart();
          stuck.extend(PATIENCE_PER_BYTE.multipliedBy(left.strings()));
        }
        problem = left.problem();
      } else if (answer instanceof Reply.Failure failure) {
        problem = failure.message();
      } else {
        unanswered++;
        continue;
      }

      if (stuck.passed()) {
        throw PermacodeException.unavailable("Node " + node.address() + ": " + problem);
      }
      silence = new Deadline(scheduler, SILENCE);
      unanswered = 0;
    }
    return false;
  }

  /** Null if this node gives no answer. An error is one, and so is a refusal to let us in. */
  private @Nullable Reply ask(Member node) {
    try {
      Call<?> call =
          shardMap.call(
              node.id(), new NodeRequest.CheckErased(shardMap.spec.id(), awaited.orElseThrow()));
      if (!shardMap.context.scheduler().await(call.future(), SILENCE)) {
        call.cancel();
        shardMap.call(node.id(), new NodeRequest.Probe()).await(PROBE_PATIENCE);
        return new Reply.Failure(
            Kind.UNAVAILABLE, "It is running, but can't check its files in time.");
      }
      Reply reply = call.reply();
      return reply instanceof Reply.Failure failure && failure.kind() == Kind.WRONG_NODE
          ? null
          : reply;
    } catch (PermacodeException e) {
      return e.kind() == Kind.UNAVAILABLE ? null : new Reply.Failure(e.kind(), e.getMessage());
    }
  }
}
