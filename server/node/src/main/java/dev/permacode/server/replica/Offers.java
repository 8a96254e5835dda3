package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.PhaseLog;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.WorkQueue;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.NodeRequest.Piece;
import dev.permacode.core.protocol.Work;
import dev.permacode.core.strings.PackedBlock;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One attempt's pieces that wait for their search. Each shard has a queue, and one search takes all
 * that wait there, so a slow disk makes its own batches. A piece that waits holds no thread.
 */
final class Offers {
  /** After so many strings a thread lets other loads have a turn. */
  private static final int STRINGS_PER_TURN = 1 << 18;

  /** Fewer strings are not worth waking another thread for. */
  private static final int STRINGS_PER_THREAD = 1024;

  /** From so many runs on, small pieces wait for each other. They then share the index's pages. */
  private static final int CROWD = 8;

  private static final int STRINGS_WORTH_A_SEARCH = 8192;

  /**
   * Twice a shard's hour on 250 machines. A search for a quarter of one reads half of the index.
   */
  private static final int STRINGS_THAT_END_GATHERING = 32_768;

  private static final Duration GAP_THAT_ENDS_GATHERING = Duration.ofMillis(10);
  private static final int MOST_GAPS = 30;

  /** Pieces that may be searched together. */
  record Target(int shard, Head base) {}

  /** With the sum of places, a whole piece is told from one that has only its misses. */
  private record Name(long run, Target target, int number, boolean last, int places) {
    /** The default one is slow for a fleet's thousands of pieces. */
    @Override
    public int hashCode() {
      return 31 * (31 * Long.hashCode(run) + target.shard) + number;
    }
  }

  /** A piece, and the codes that it is to be answered with. */
  record Waiting(
      long run, Head base, Piece piece, PackedBlock.Size size, CompletableFuture<byte[]> codes) {
    Target target() {
      return new Target(piece.shard(), base);
    }

    private Name name() {
      return new Name(run, target(), piece.number(), piece.last(), piece.places());
    }

    /** Its search has two copies of its strings, and about eight numbers for each. */
    long searchBytes() {
      return 2L * size.plainBytes() + 8L * Long.BYTES * size.count();
    }

    /** Even an empty piece is work. */
    private long weight() {
      return 1L + size.count();
    }
  }

  private final Scheduler scheduler;
  private final WorkQueue threads;
  private final int mostThreads;
  private final Supplier<Consumer<List<Waiting>>> newSearch;
  private final WorkCount count;
  private final SequencedMap<Target, Queue<Waiting>> queues = new LinkedHashMap<>();
  private final Map<Name, Waiting> unanswered = new LinkedHashMap<>();
  private final Set<Long> runsTurnedAway = new HashSet<>();
  private final Set<Long> runs = new HashSet<>();
  private final List<Target> searching = new ArrayList<>();

  /**
   * Searches whose buffers have grown, for the next turns. Soft, as no budget counts them (R12).
   */
  private final Deque<SoftReference<Consumer<List<Waiting>>>> idleSearches = new ArrayDeque<>();

  private int turns;
  private boolean gathering;
  private long arrivals;
  private long searched;
  private long nanosWaitedByChoice;

  /** So many of the oldest queues have had their gathering. */
  private int gathered;

  /** Each thread has a search to itself, which must answer every piece that it is given. */
  Offers(
      Scheduler scheduler,
      WorkQueue threads,
      int mostThreads,
      WorkCount count,
      Supplier<Consumer<List<Waiting>>> newSearch) {
    this.scheduler = scheduler;
    this.threads = threads;
    this.mostThreads = mostThreads;
    this.count = count;
    this.newSearch = newSearch;
  }

  /** Never waits. A piece that is sent again while the first is unanswered shares its search. */
  List<CompletableFuture<byte[]>> add(NodeRequest.Offer offer) {
    List<Waiting> pieces =
        offer.pieces().stream()
            .map(
                piece ->
                    new Waiting(
                        offer.run(),
                        offer.base(),
                        piece,
                        PackedBlock.sizeOf(piece.strings()),
                        new CompletableFuture<>()))
            .toList();
    List<CompletableFuture<byte[]>> answers = pieces.stream().map(this::enqueue).toList();
    if (beginsGathering(offer.run())) {
      scheduler.execute(this::gather);
    }
    startTurns();
    return answers;
  }

  private synchronized boolean beginsGathering(long run) {
    arrivals++;
    if (runs.size() < CROWD) {
      runs.add(run);
    }
    boolean begins = !gathering && runs.size() == CROWD && hasThinQueues();
    gathering |= begins;
    return begins;
  }

  private synchronized boolean hasThinQueues() {
    return count.read().waiting() < (long) STRINGS_THAT_END_GATHERING * queues.size();
  }

  /** Small pieces wait for their shard's search to end, or each would read the same pages again. */
  private synchronized Optional<Target> oldestReady() {
    return queues.entrySet().stream()
        .limit(gathering ? gathered : queues.size())
        .filter(queue -> !searching.contains(queue.getKey()) || isWorthASearch(queue.getValue()))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private static boolean isWorthASearch(Queue<Waiting> queue) {
    return queue.stream().mapToLong(Waiting::weight).sum() >= STRINGS_WORTH_A_SEARCH;
  }

  private synchronized long arrivals() {
    return arrivals;
  }

  private void gather() {
    try {
      long seen = -1;
      for (int gap = 0; gap < MOST_GAPS && seen != arrivals() && hasThinQueues(); gap++) {
        seen = arrivals();
        scheduler.sleep(GAP_THAT_ENDS_GATHERING);
        noteGap();
      }
    } finally {
      synchronized (this) {
        gathering = false;
        gathered = queues.size();
      }
      startTurns();
    }
  }

  private synchronized void noteGap() {
    nanosWaitedByChoice += searching.isEmpty() ? GAP_THAT_ENDS_GATHERING.toNanos() : 0;
  }

  private synchronized CompletableFuture<byte[]> enqueue(Waiting piece) {
    Waiting first = unanswered.get(piece.name());
    if (first != null && !first.codes.isDone() && first.size.equals(piece.size)) {
      return first.codes;
    }
    unanswered.put(piece.name(), piece);
    queues.computeIfAbsent(piece.target(), _ -> new ArrayDeque<>()).add(piece);
    count.add(piece.weight());
    return piece.codes;
  }

  private void startTurns() {
    while (claimTurn()) {
      var _ = threads.submit(this::takeTurn);
    }
  }

  /** Two at least, so that one works while the other waits for the disk. */
  private synchronized boolean claimTurn() {
    Work now = count.read();
    long wanted = 2 + (now.waiting() + now.running()) / STRINGS_PER_THREAD;
    boolean needed = turns < Math.min(mostThreads, wanted) && oldestReady().isPresent();
    turns += needed ? 1 : 0;
    return needed;
  }

  private boolean takeTurn() {
    try {
      List<Waiting> group = nextGroup();
      Consumer<List<Waiting>> search =
          group.isEmpty() ? _ -> {} : takeIdleSearch().orElseGet(newSearch);
      long done = 0;
      while (!group.isEmpty()) {
        done += search(group, search);
        group = done < STRINGS_PER_TURN ? nextGroup() : List.of();
      }
      if (done >= STRINGS_WORTH_A_SEARCH) {
        keepIdle(search);
      }
    } finally {
      synchronized (this) {
        turns--;
      }
      startTurns();
    }
    return true;
  }

  private synchronized Optional<Consumer<List<Waiting>>> takeIdleSearch() {
    return Optional.ofNullable(idleSearches.poll()).map(SoftReference::get);
  }

  private synchronized void keepIdle(Consumer<List<Waiting>> search) {
    idleSearches.push(new SoftReference<>(search));
  }

  private long search(List<Waiting> group, Consumer<List<Waiting>> search) {
    long weight = group.stream().mapToLong(Waiting::weight).sum();
    try {
      count.run(weight, () -> search.accept(group));
    } catch (RuntimeException | VirtualMachineError failure) {
      group.forEach(piece -> piece.codes.completeExceptionally(failure));
    }
    synchronized (this) {
      group.forEach(piece -> unanswered.remove(piece.name(), piece));
      searching.remove(group.getFirst().target());
      searched += weight;
      if (unanswered.isEmpty()) {
        PhaseLog.ended("search", searched);
      }
    }
    return weight;
  }

  /** As much as one block holds, which bounds a search's memory (R12). */
  private synchronized List<Waiting> nextGroup() {
    List<Waiting> group = new ArrayList<>();
    Target oldest = oldestReady().orElse(null);
    if (oldest == null) {
      return group;
    }
    gathered = Math.max(0, gathered - 1);
    Queue<Waiting> queue = Objects.requireNonNull(queues.remove(oldest));
    searching.add(oldest);
    long strings = 0;
    long bytes = 0;
    while (!queue.isEmpty()) {
      strings += queue.element().size.count();
      bytes += queue.element().size.plainBytes();
      if (!group.isEmpty()
          && (strings > PackedBlock.MAX_COUNT || bytes > PackedBlock.TARGET_BYTES)) {
        queues.putLast(oldest, queue);
        break;
      }
      group.add(queue.remove());
    }
    return group;
  }

  /**
   * Fails the unanswered pieces, so that their writers go to other holders. A run that comes back
   * has found no other, and is served.
   */
  void turnAway() {
    List<Waiting> refused;
    synchronized (this) {
      refused =
          unanswered.values().stream().filter(it -> !runsTurnedAway.contains(it.run)).toList();
      refused.forEach(piece -> runsTurnedAway.add(piece.run));
    }
    refuse(refused, "Other holders will finish its work sooner.");
  }

  void close() {
    List<Waiting> refused;
    synchronized (this) {
      refused = List.copyOf(unanswered.values());
    }
    refuse(refused, "The load has ended.");
  }

  private void refuse(List<Waiting> pieces, String why) {
    pieces.forEach(this::dequeue);
    PermacodeException refusal = PermacodeException.unavailable(why);
    pieces.forEach(piece -> piece.codes.completeExceptionally(refusal));
  }

  private synchronized void dequeue(Waiting piece) {
    unanswered.remove(piece.name(), piece);
    Queue<Waiting> queue = queues.get(piece.target());
    if (queue != null && queue.remove(piece)) {
      count.drop(piece.weight());
      if (queue.isEmpty()) {
        queues.remove(piece.target());
      }
    }
  }

  Work work() {
    return count.read();
  }

  /** The same without the time spent on gathering, which a stand-in would not need again. */
  synchronized Work pace() {
    Work all = count.read();
    long busyNanos = Math.max(0, all.busyNanos() - nanosWaitedByChoice);
    return new Work(
        all.waiting(), all.running(), all.done(), busyNanos, all.stillNanos(), all.bytesRead());
  }
}
