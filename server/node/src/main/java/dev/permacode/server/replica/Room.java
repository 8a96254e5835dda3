package dev.permacode.server.replica;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.storage.Ballast;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Makes room on a full disk, by giving up {@link Ballast} whose strings can be fetched again. */
final class Room {
  private final Shards shards;
  private final Repairs ofHeld;
  private final Progress progress;
  private final Topology placement;
  private final Layout layout;
  private final Ballast ballast;
  private final OtherCopies others;

  Room(Shards shards, Repairs ofHeld, Progress progress) {
    this.shards = shards;
    this.ofHeld = ofHeld;
    this.progress = progress;
    this.placement = shards.machine.membership().topology();
    this.layout = placement.layout(shards.spec.id());
    this.others = new OtherCopies(shards, progress.head());
    this.ballast = shards.holdings.ballast(progress);
  }

  /** For a repair that has no room beside the file that it is to replace. */
  void dropRuinedFiles() {
    if (isTrusted()) {
      ballast.dropRuined(shards.machine.membership().lastAttemptAtJoin(), this::areVerified);
    }
  }

  /** For a disk that is full of shards that have left. A majority keeps those that have not. */
  void dropAWastefulFile() {
    if (canSpareACopy() && isSettled()) {
      ballast.dropWasteful(some -> othersPass(some, others::has), this::areVerified);
    }
  }

  /** The shards that keep a wasteful file here, if only their moving away can free it. */
  Optional<Reply.Stranded> stranded() {
    return canSpareACopy() || !isTrusted() ? Optional.empty() : ballast.stranded();
  }

  private boolean canSpareACopy() {
    return shards.spec.replicas() > shards.spec.majority();
  }

  /**
   * Waits for moves, or a file would be fetched again for each shard that leaves. Waits for a
   * repair too, unless that waits for room.
   */
  private boolean isSettled() {
    return isTrusted()
        && (layout.moves().isEmpty() || shards.sinceMovesChanged().compareTo(others.patience()) > 0)
        && shards.holdings.departed().isEmpty()
        && (ofHeld.lacksRoom()
            || shards.holdings.shards().stream()
                .noneMatch(shard -> shard.isBehind() && shards.isHeld(shard)));
  }

  private boolean isTrusted() {
    return !progress.mayLackHistory() && !shards.hasSeenMoreThanCatalog();
  }

  /** The placement says who the others are, so the witness must have it. */
  private boolean areVerified(Set<Integer> wanted) {
    return shards.machine.membership().isWitnessed(placement)
        && othersPass(wanted, others::has)
        && othersPass(wanted, others::verifies);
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
}
