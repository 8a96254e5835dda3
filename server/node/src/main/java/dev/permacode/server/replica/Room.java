package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Progress;
import dev.permacode.storage.Ballast;
import dev.permacode.storage.ShardHolding;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Makes room on a full disk, by giving up {@link Ballast} whose strings can be fetched again. */
final class Room {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration PATIENCE_PER_STRING = Duration.ofNanos(100_000);

  private final Shards shards;
  private final Progress progress;
  private final Layout layout;
  private final Ballast ballast;

  Room(Shards shards, Progress progress) {
    this.shards = shards;
    this.progress = progress;
    this.layout = shards.layout();
    this.ballast = new Ballast(shards.holdings, progress);
  }

  /** For a repair that has no room beside the file that it is to replace. */
  void dropRuinedFiles() {
    if (isTrusted()) {
      ballast.dropRuined(shards.machine.membership().lastAttemptAtJoin(), this::areVerified);
    }
  }

  /** For a disk that is full of shards that have left. A majority keeps those that have not. */
  void dropAWastefulFile() {
    if (isTrusted()
        && shards.spec.replicas() > shards.spec.majority()
        && layout.moves().isEmpty()
        && shards.holdings.departed().isEmpty()
        && shards.holdings.shards().stream().noneMatch(ShardHolding::isBehind)) {
      ballast.dropWasteful(
          shards.machine.disk().freeBytes(),
          some -> othersPass(some, this::has),
          this::areVerified);
    }
  }

  private boolean isTrusted() {
    return !progress.inDoubt() && !shards.isInDoubt();
  }

  private boolean areVerified(Set<Integer> wanted) {
    return othersPass(wanted, this::has) && othersPass(wanted, this::verifies);
  }

  /** Whether each shard passes on a majority without this node, or of two replicas on the other. */
  private boolean othersPass(Set<Integer> wanted, BiPredicate<Integer, Integer> passes) {
    int needed = Math.max(1, Math.min(shards.spec.majority(), shards.spec.replicas() - 1));
    return wanted.stream()
        .allMatch(
            shard ->
                othersOf(shard).filter(node -> passes.test(node, shard)).limit(needed).count()
                    == needed);
  }

  private IntStream othersOf(int shard) {
    return Arrays.stream(layout.holdersOf(shard))
        .filter(node -> node != shards.machine.membership().id());
  }

  private boolean has(int node, int shard) {
    var prove = new NodeRequest.Prove(shards.spec.id(), progress.head(), new int[] {shard});
    try {
      return shards.machine.membership().call(node, prove).await(PATIENCE).shards().length == 1;
    } catch (PermacodeException no) {
      return false;
    }
  }

  private boolean verifies(int node, int shard) {
    long strings = (progress.head().size() - shards.spec.emptyHead().size()) / shards.spec.shards();
    Duration patience = PATIENCE.plus(PATIENCE_PER_STRING.multipliedBy(strings));
    var verify = new NodeRequest.Verify(shards.spec.id(), progress.head(), shard);
    try {
      return shards.machine.membership().call(node, verify).await(patience).problem().isEmpty();
    } catch (PermacodeException no) {
      return false;
    }
  }
}
