package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.storage.ShardHolding;
import dev.permacode.storage.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Reads one dictionary's version records, as far as they concern some shards. */
final class History {
  private static final int VERSIONS_PER_WINDOW = 1024;
  private static final int VERSIONS_SHARED = 16;
  private static final int[] NO_SHARDS = {};

  /** What the versions after {@code from}, up to {@code to}, added to each shard. */
  record Window(Head from, Head to, Map<Integer, List<Step>> stepsByShard) {
    List<Step> steps(int shard) {
      return stepsByShard.getOrDefault(shard, List.of());
    }
  }

  private final Machine machine;
  private final long dictionary;

  History(Machine machine, long dictionary) {
    this.machine = machine;
    this.dictionary = dictionary;
  }

  /** The next stretch of versions after {@code from}, up to the target at most. */
  Window after(Head from, long target, List<ShardHolding> shards) {
    long last = Math.min(target, from.version() + VERSIONS_PER_WINDOW);
    int[] numbers = shards.stream().mapToInt(ShardHolding::shard).toArray();
    Map<Integer, List<Step>> steps = new HashMap<>();
    Head parent = from;
    for (Change change :
        follow(LongStream.rangeClosed(from.version() + 1, last).toArray(), numbers)) {
      if (change.parentDigest() != parent.digest()) {
        throw forked(parent);
      }
      for (Change.Segment segment : change.segments()) {
        steps
            .computeIfAbsent(segment.shard(), shard -> new ArrayList<>())
            .add(new Step(parent, change.head(), change.staging(), segment));
      }
      parent = change.head();
    }
    machine.witness().saw(dictionary, parent);
    return new Window(from, parent, steps);
  }

  /**
   * The changes of versions that this node has seen committed, which the catalog must still have.
   */
  Map<Long, Change> recall(List<Head> seen, int[] shards) {
    long[] versions = seen.stream().mapToLong(Head::version).distinct().sorted().toArray();
    Map<Long, Change> changes = new HashMap<>();
    try {
      askAll(versions, shards, change -> changes.put(change.head().version(), change));
    } catch (PermacodeException e) {
      if (e.kind() != Kind.NOT_FOUND) {
        throw e;
      }
    }
    for (Head head :
        seen.stream().sorted((a, b) -> Long.compare(b.version(), a.version())).toList()) {
      Change change = changes.get(head.version());
      if (change == null || !change.head().equals(head)) {
        machine.witness().saw(dictionary, head);
        throw forked(head);
      }
    }
    return changes;
  }

  /** The stagings of the versions up to the head that have a code above {@code size}, at least. */
  Set<StagingId> committedAbove(long size, Head head) {
    // A catalog that has lost history would call a committed load aborted.
    recall(machine.witness().newest(dictionary).stream().toList(), NO_SHARDS);
    List<Change> changes = new ArrayList<>();
    for (long last = head.version();
        last > 0 && changes.stream().allMatch(change -> change.head().size() > size); ) {
      long first = Math.max(1, last - Math.max(VERSIONS_SHARED, changes.size()) + 1);
      askAll(LongStream.rangeClosed(first, last).toArray(), NO_SHARDS, changes::add);
      last = first - 1;
    }
    return changes.stream().map(Change::staging).collect(Collectors.toSet());
  }

  private void askAll(long[] versions, int[] shards, Consumer<Change> each) {
    for (int done = 0; done < versions.length; ) {
      int end = Math.min(versions.length, done + VERSIONS_PER_WINDOW);
      List<Change> some = ask(Arrays.copyOfRange(versions, done, end), shards);
      some.forEach(each);
      done += some.size();
    }
  }

  /** After a commit every node wants the same few versions. One that is far behind asks alone. */
  private List<Change> follow(long[] versions, int[] shards) {
    if (versions.length > VERSIONS_SHARED) {
      return ask(versions, shards);
    }
    Membership membership = machine.membership();
    int[] wanted = membership.withShardsOfGroup(dictionary, shards);
    return membership
        .askWithGroup(new CatalogRequest.History(dictionary, versions, wanted))
        .changes();
  }

  private List<Change> ask(long[] versions, int[] shards) {
    return machine
        .membership()
        .ask(new CatalogRequest.History(dictionary, versions, shards))
        .changes();
  }

  private static PermacodeException forked(Head seen) {
    return new PermacodeException(
        Kind.HALTED,
        "This node has seen a version " + seen.version() + " that the catalog has lost.");
  }
}
