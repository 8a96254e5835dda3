package dev.permacode.client;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** A committed erasure. Nodes carry it out by themselves; this waits for them. */
public final class Erasure {
  private static final int NODES_AT_ONCE = 256;
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** A node that gives no answer for this long counts as not reached. */
  private static final Duration SILENCE = Duration.ofSeconds(5);

  /** Beside loads, files are rewritten at a trickle. */
  private static final Duration PATIENCE_PER_BYTE = Duration.ofNanos(200);

  private final ShardMap shardMap;
  private final Head version;
  private final int count;

  private Erasure(ShardMap shardMap, Head version, int count) {
    this.shardMap = shardMap;
    this.version = version;
    this.count = count;
  }

  static Erasure ofNothing(ShardMap shardMap, Head version) {
    return new Erasure(shardMap, version, 0);
  }

  static Erasure commit(ShardMap shardMap, CatalogRequest.Erase request) {
    LoadState.Committed done = (LoadState.Committed) shardMap.context.ask(request);
    shardMap.seen.note(done.lineage());
    return new Erasure(shardMap, done.version().head(), request.positions().length);
  }

  /** The version that it is. If it has no strings, the one in which none was found. */
  public long version() {
    return version.version();
  }

  /** How many distinct strings it has, with any that were erased before. */
  public int count() {
    return count;
  }

  /** Returns once no node that can be reached decodes the strings, and names the others. */
  public List<Address> awaitHidden() {
    return await(false);
  }

  /**
   * Returns once no node that can be reached has their bytes in a file, and names the others. Those
   * catch up when they return. Fails with {@code OUTCOME_UNKNOWN} if a node answers and gets no
   * further.
   */
  public List<Address> awaitGone() {
    return await(true);
  }

  private List<Address> await(boolean gone) {
    if (count == 0) {
      return List.of();
    }
    try {
      shardMap.refetch();
      List<Member> members = shardMap.topology().members();
      boolean[] reached = new boolean[members.size()];
      shardMap
          .context
          .scheduler()
          .parallel(reached.length, NODES_AT_ONCE, i -> reached[i] = await(members.get(i), gone));
      return IntStream.range(0, reached.length)
          .filter(i -> !reached[i])
          .mapToObj(i -> members.get(i).address())
          .toList();
    } catch (PermacodeException e) {
      throw new PermacodeException(
          PermacodeException.Kind.OUTCOME_UNKNOWN,
          "The erasure is committed, as version %d, but not finished. %s Run it again to wait for it."
              .formatted(version(), e.getMessage()),
          e);
    }
  }

  private boolean await(Member node, boolean gone) {
    Scheduler scheduler = shardMap.context.scheduler();
    Deadline silence = new Deadline(scheduler, node.draining() ? PAUSE : SILENCE);
    Deadline stuck = shardMap.context.newDeadline();
    for (long bytesBefore = -1; !silence.passed(); scheduler.sleep(PAUSE)) {
      Reply.Verified left;
      try {
        left =
            shardMap
                .call(node.id(), new NodeRequest.CheckErased(shardMap.spec.id(), version))
                .await(SILENCE);
      } catch (PermacodeException askedAgain) {
        continue;
      }
      if (!gone || left.problem().isEmpty()) {
        return true;
      } else if (left.strings() != bytesBefore) {
        bytesBefore = left.strings();
        stuck.restart();
        stuck.extend(PATIENCE_PER_BYTE.multipliedBy(bytesBefore));
      } else if (stuck.passed()) {
        throw PermacodeException.unavailable("Node " + node.address() + ": " + left.problem());
      }
      silence = new Deadline(scheduler, SILENCE);
    }
    return false;
  }
}
