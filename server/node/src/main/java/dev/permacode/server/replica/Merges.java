package dev.permacode.server.replica;

import dev.permacode.core.env.Scheduler;
import dev.permacode.server.Rounds;
import dev.permacode.storage.Compaction;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.MergePolicy;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * A node's merges. One runs at a time, unless it is large: smaller ones then run beside it, or the
 * files of small loads would pile up for as long as it took (R12).
 */
final class Merges {
  private static final List<Long> LANE_BYTES =
      List.of(Compaction.MAX_FILE_BYTES, 1L << 30, 32L << 20);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

  /** With its link, its numbering and its share of the runs. */
  private static final long HEAP_BYTES_PER_SLAB = 1 << 10;

  private static final long LEAST_HEAP_FOR_SLABS = 2 << 20;

  private final Scheduler scheduler;
  private final Replicas replicas;
  private final LongConsumer pace;
  private final List<Lane> lanes;
  private final HeapBudget heap;
  private final Membership membership;
  private final long mostSlabs;
  private final MergePolicy policy;
  private volatile long roomForFiles = Long.MAX_VALUE;
  private volatile boolean needsHeap;
  private volatile boolean stopped;

  Merges(Machine machine, Replicas replicas, LongConsumer pace) {
    this.heap = machine.heap();
    this.membership = machine.membership();
    this.policy = machine.mergePolicy();
    this.mostSlabs =
        Math.max(LEAST_HEAP_FOR_SLABS, machine.memoryBytes() / 8) / HEAP_BYTES_PER_SLAB;
    this.scheduler = machine.scheduler();
    this.replicas = replicas;
    this.pace = pace;
    this.lanes = LANE_BYTES.stream().map(Lane::new).toList();
  }

  /** Doesn't wait for them. */
  void start() {
    countSlabs();
    lanes.stream()
        .filter(lane -> (lane.isOpen() && lane.choices.isDue()) || !lane.chore.trouble().isEmpty())
        .forEach(lane -> lane.chore.start());
  }

  Stream<Chore> chores() {
    return lanes.stream().map(lane -> lane.chore);
  }

  void stop() {
    stopped = true;
  }

  /** Quiet dictionaries have slabs to give too, so it wakes them. */
  private void countSlabs() {
    boolean tooMany =
        replicas.holdings().stream()
                .flatMap(holdings -> holdings.files().stream())
                .mapToLong(StoredFile::slabCount)
                .sum()
            > mostSlabs;
    if (tooMany && !needsHeap) {
      replicas.noteActivity();
    }
    needsHeap = tooMany;
    // A file has a slab of each shard. Half of the room is left for small and replaced files.
    long shards = replicas.holdings().stream().mapToLong(each -> each.shards().size()).sum();
    roomForFiles = mostSlabs / 2 / Math.max(1, shards);
    long surplus = replicas.holdings().stream().mapToLong(Holdings::surplusSlabs).sum();
    // Loads must not wait for merges that will not come.
    heap.noteSlabs(surplus > mostSlabs && surplus - strandedSlabs() > mostSlabs);
  }

  private long strandedSlabs() {
    return replicas.holdings().stream().mapToLong(each -> each.strandedSlabs(policy)).sum();
  }

  private final class Lane {
    final long maxBytes;
    final Chore chore = new Chore(scheduler, AFTER_FAILURE, this::run);
    final Thrift choices = new Thrift(scheduler);
    volatile long runningBytes;
    private final Rounds<Replica> rounds = replicas.newRounds();
    private boolean hasMerged;

    Lane(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    boolean isOpen() {
      return !stopped
          && (maxBytes == Compaction.MAX_FILE_BYTES
              || lanes.stream().anyMatch(lane -> lane.runningBytes > maxBytes));
    }

    /** Dictionaries take turns, so that a busy one starves no other. */
    private void run() {
      do {
        hasMerged = false;
        Chore.forEach(rounds.next(replicas.allOpen()), this::mergeOnce);
      } while (hasMerged);
    }

    private Optional<Compaction> claim(Replica replica) {
      return replica.shards.holdings.claimMerge(
          policy.forNode(membership.id()).withRoomFor(roomForFiles),
          maxBytes,
          replicas.needsRoom(),
          needsHeap);
    }

    private void mergeOnce(Replica replica) {
      Compaction merge =
          isOpen() && !replica.provisional ? choices.call(() -> claim(replica)).orElse(null) : null;
      if (merge != null) {
        runningBytes = merge.bytes();
        try {
          merge.run(scheduler, needsHeap && merge.bytes() <= LANE_BYTES.getLast() ? _ -> {} : pace);
          hasMerged = true;
          replica.activity.note();
        } finally {
          runningBytes = 0;
        }
      }
    }
  }
}
