package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.records.ReadPrice;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the disk's queue just deep enough, so that the order of the remaining work is still ours to
 * choose: by {@link Priority}, and within one by turns, so that a lone read never waits for all of
 * a load's.
 */
final class DiskQueue {
  /** Fills a slow disk. A deeper queue there would only make a lone read wait longer. */
  private static final int USUAL_DEPTH = 32;

  /** A quick disk's queue is deeper: as many reads as it ends in this time. */
  private static final Duration QUEUED_TIME = Duration.ofMillis(1);

  /** Each operation has a thread, and more than this would only wait for a core. */
  private static final int OPERATIONS_PER_CORE = 12;

  /** A group ends with its slowest read, so the queue needs several to stay full. */
  private static final int LEAST_GROUPS = 4;

  /** Keeps the disk busy, since such reads are large. */
  private static final int BACKGROUND_DEPTH = 4;

  /** A priority is passed over at most so often for each turn that it takes, so nothing starves. */
  private static final int MOST_PASSED_OVER = 128;

  /** A turn is as long as so many reads, so a lower priority is sure of a twentieth of the disk. */
  private static final int READS_PER_TURN = 6;

  /** While higher work is at the disk, a write is followed by so many times as long a rest. */
  private static final int REST = 7;

  private static final Duration LONGEST_REST = Duration.ofMillis(250);

  /** One read or write, or a <em>group</em> of reads that take so many places in the queue. */
  record Operation(int places, int bytesRead, Runnable work) {
    Operation(int bytesRead, Runnable work) {
      this(1, bytesRead, work);
    }
  }

  private static final class Job {
    final Operation operation;
    final Lane lane;
    final Wait caller;
    final CompletableFuture<Boolean> done = new CompletableFuture<>();

    /** How many jobs started before it. */
    long turn;

    Job(Operation operation, Lane lane, Wait caller) {
      this.operation = operation;
      this.lane = lane;
      this.caller = caller;
    }
  }

  /** A thread's wait for a batch. It advances with each operation that is not behind them all. */
  private static final class Wait {
    final Runnable listener;
    final SequencedSet<Job> atDisk = new LinkedHashSet<>();
    int unstarted;

    /** A <em>rush</em> is a batch that more than fills the queue, as a search's steps do. */
    boolean isARush;

    Wait(Runnable listener, int operations) {
      this.listener = listener;
      this.unstarted = operations;
    }

    boolean isAdvancedBy(Job job) {
      return unstarted > 0 || atDisk.getLast().turn >= job.turn;
    }
  }

  private static final class Lane {
    final Queue<Iterator<Job>> batches = new ArrayDeque<>();
    final int depth;
    int running;
    int passedOver;
    int turnsLastTaken = 1;
    int rushes;
    long ended;

    /** A rush has just ended, and its thread is about to bring the next. */
    boolean expectsARush;

    Lane(int depth) {
      this.depth = depth;
    }

    boolean isOverdue() {
      return passedOver >= MOST_PASSED_OVER * turnsLastTaken;
    }

    boolean keepsDiskBusy() {
      return !batches.isEmpty() || running >= BACKGROUND_DEPTH || rushes > 0 || expectsARush;
    }
  }

  private final Scheduler scheduler;
  private final IntSupplier mostReadsTogether;
  private final int mostOperations;
  private final int mostDepth;
  private final Map<Priority, Lane> lanes = new EnumMap<>(Priority.class);
  private final DiskRates rates;
  private final ReadLength length = new ReadLength();
  private final Map<Object, Runnable> listenersByThread = new ConcurrentHashMap<>();
  private final Set<Wait> waits = new LinkedHashSet<>();

  /** What the last {@link DiskTrial} found. */
  volatile Optional<ReadPrice> triedPrice = Optional.empty();

  private int depth;
  private long started;

  /** In places, as a lane's is. */
  private int running;

  private int threads;
  private int waiting;
  private long lastFreedNanos;
  private long reads;
  private long bytesRead;

  DiskQueue(Scheduler scheduler, int mostDepth, IntSupplier mostReadsTogether) {
    this.scheduler = scheduler;
    this.mostReadsTogether = mostReadsTogether;
    int cores = scheduler.parallelism();
    this.mostOperations = Math.max(USUAL_DEPTH, OPERATIONS_PER_CORE * cores);
    this.mostDepth = mostDepth;
    this.depth = Math.min(mostDepth, USUAL_DEPTH);
    this.rates = new DiskRates(cores);
    for (Priority priority : Priority.values()) {
      lanes.put(priority, new Lane(priority == Priority.LOAD ? mostDepth : BACKGROUND_DEPTH));
    }
  }

  <T> T observing(Runnable listener, Supplier<T> work) {
    Object thread = scheduler.thread();
    Runnable outer = listenersByThread.put(thread, listener);
    try {
      return work.get();
    } finally {
      listenersByThread.compute(thread, (_, _) -> outer);
    }
  }

  /** Waits for the operations, and throws what the first that failed threw. */
  void run(List<Operation> batch, Priority priority) {
    Lane lane = Objects.requireNonNull(lanes.get(priority));
    Wait wait =
        new Wait(listenersByThread.getOrDefault(scheduler.thread(), () -> {}), batch.size());
    List<Job> jobs = batch.stream().map(each -> new Job(each, lane, wait)).toList();
    if (jobs.size() == 1 && startAtOnce(jobs.getFirst())) {
      perform(jobs.getFirst());
    } else if (!jobs.isEmpty()) {
      enqueue(jobs, lane);
    }
    startWorkers();
    // The last is mostly the last to end, so this thread is woken about once.
    jobs.reversed().forEach(job -> scheduler.join(job.done));
  }

  Disk.Turns turnsToWrite(Priority priority) {
    return new Disk.Turns() {
      @Override
      public void take(Runnable write) {
        run(List.of(new Operation(0, () -> writeAndRest(write, priority))), priority);
      }

      @Override
      public boolean givesWay() {
        return priority != Priority.LOAD;
      }
    };
  }

  /**
   * A load writes one block at a time, so it seldom waits here, and going second would still leave
   * a merge half of the disk. The rest keeps the priority's one place.
   */
  private void writeAndRest(Runnable write, Priority priority) {
    long start = scheduler.nanoTime();
    long before = sumAbove(priority, lane -> lane.ended);
    write.run();
    if (sumAbove(priority, lane -> lane.ended + lane.running) > before) {
      Duration rest = scheduler.since(start).multipliedBy(REST);
      scheduler.sleep(rest.compareTo(LONGEST_REST) < 0 ? rest : LONGEST_REST);
    }
  }

  private synchronized long sumAbove(Priority priority, ToLongFunction<Lane> count) {
    return lanes.entrySet().stream()
        .takeWhile(entry -> entry.getKey() != priority)
        .mapToLong(entry -> count.applyAsLong(entry.getValue()))
        .sum();
  }

  private synchronized boolean startAtOnce(Job job) {
    boolean starts = waiting == 0 && mayStart(job.lane);
    if (starts) {
      noteStart(job);
    }
    return starts;
  }

  private synchronized void enqueue(List<Job> jobs, Lane lane) {
    lane.batches.add(jobs.iterator());
    waiting += jobs.size();
    Wait wait = jobs.getFirst().caller;
    waits.add(wait);
    wait.isARush =
        lane == lanes.get(Priority.LOAD)
            && jobs.stream().mapToInt(job -> job.operation.places).sum() > depth;
    lane.rushes += wait.isARush ? 1 : 0;
  }

  private void startWorkers() {
    for (Job job; (job = next()) != null; ) {
      Job first = job;
      scheduler.execute(() -> work(first));
    }
  }

  private void work(Job first) {
    perform(first);
    for (Job job; (job = next()) != null; ) {
      startWorkers();
      perform(job);
    }
  }

  private void perform(Job job) {
    var _ =
        job.done.completeAsync(
            () -> {
              try {
                job.operation.work.run();
                listenersTo(job).forEach(Runnable::run);
                return true;
              } finally {
                if (noteEnd(job)) {
                  scheduler.execute(() -> awaitNextRush(job.lane));
                }
              }
            },
            Runnable::run);
  }

  /**
   * A search leaves the disk idle for a moment between its steps. Long reads that slipped in each
   * time could take half of a slow disk, so they wait for as long as one of them would take.
   */
  private void awaitNextRush(Lane lane) {
    try {
      scheduler.sleep(timeOfALongRead());
    } finally {
      synchronized (this) {
        lane.expectsARush = false;
      }
      startWorkers();
    }
  }

  private synchronized Duration timeOfALongRead() {
    Duration time = rates.timeFor(ReadPlan.MAX_BYTES, price().bytesPerRead());
    return time.compareTo(LONGEST_REST) < 0 ? time : LONGEST_REST;
  }

  private synchronized @Nullable Job next() {
    Lane chosen = null;
    // A lower priority may start only where no higher one is busy, or when its turn is overdue.
    for (Lane lane : lanes.values()) {
      chosen = !lane.batches.isEmpty() && mayStart(lane) ? lane : chosen;
    }
    if (chosen == null) {
      return null;
    }
    Iterator<Job> batch = chosen.batches.remove();
    Job job = batch.next();
    if (batch.hasNext()) {
      chosen.batches.add(batch);
    }
    waiting--;
    noteStart(job);
    return job;
  }

  private boolean mayStart(Lane lane) {
    int limit = lane.depth;
    for (Lane higher : lanes.values()) {
      if (higher == lane) {
        break;
      } else if (higher.keepsDiskBusy() && !lane.isOverdue()) {
        return false;
      } else if (higher.running > 0 || !higher.batches.isEmpty()) {
        limit = 1;
      }
    }
    return running < depth && threads < mostOperations && lane.running < limit;
  }

  private void noteStart(Job job) {
    int places = job.operation.places;
    lanes.values().forEach(lane -> lane.passedOver += lane.batches.isEmpty() ? 0 : places);
    job.lane.passedOver = 0;
    job.lane.turnsLastTaken = turnsOf(job.operation);
    lastFreedNanos = running == 0 ? scheduler.nanoTime() : lastFreedNanos;
    job.lane.running += places;
    running += places;
    threads++;
    job.turn = started++;
    job.caller.unstarted--;
    job.caller.atDisk.add(job);
    waits.add(job.caller);
  }

  /** A check's read of a megabyte would otherwise take a sixth of the disk from a load. */
  private int turnsOf(Operation operation) {
    int bytesPerTurn = Math.min(ReadPlan.MAX_BYTES, READS_PER_TURN * price().bytesPerRead());
    return Math.max(1, Math.ceilDiv(operation.bytesRead, bytesPerTurn));
  }

  /** Every read comes here under the one lock, so this goes through the waits and not the jobs. */
  private synchronized List<Runnable> listenersTo(Job job) {
    List<Runnable> listeners = new ArrayList<>(waits.size());
    for (Wait wait : waits) {
      if (wait.isAdvancedBy(job)) {
        listeners.add(wait.listener);
      }
    }
    return listeners;
  }

  /** Returns whether the job's lane has begun to expect a rush. */
  private synchronized boolean noteEnd(Job job) {
    boolean expected = job.lane.expectsARush;
    // Reads that wait only because they give way leave the disk below its limits.
    boolean atALimit = waiting > 0 && running >= Math.min(depth, BACKGROUND_DEPTH);
    job.caller.atDisk.remove(job);
    if (job.caller.unstarted == 0 && job.caller.atDisk.isEmpty()) {
      waits.remove(job.caller);
      job.lane.expectsARush |= job.caller.isARush && --job.lane.rushes == 0 && waiting > 0;
    }
    int places = job.operation.places;
    job.lane.running -= places;
    job.lane.ended++;
    running -= places;
    threads--;
    long now = scheduler.nanoTime();
    if (job.operation.bytesRead > 0) {
      reads += places;
      bytesRead += job.operation.bytesRead;
      rates.noteReads(places, job.operation.bytesRead, now, atALimit);
      length.noteRead(job.operation.bytesRead, now - lastFreedNanos);
      depth = (int) Math.min(mostDepth, Math.max(USUAL_DEPTH, rates.readsIn(QUEUED_TIME)));
    }
    lastFreedNanos = now;
    return job.lane.expectsARush && !expected;
  }

  synchronized ReadPrice price() {
    return triedPrice.orElseGet(() -> ReadPrice.ofSeparateLimits(rates.bytesPerOperation()));
  }

  /**
   * Background work takes its turns in bytes, which leaves fewer for each of a load's reads. Only a
   * tried price is exact enough to allow for that.
   */
  synchronized ReadPrice priceForALoad() {
    long busy =
        lanes.values().stream()
            .skip(1)
            .filter(lane -> lane.running > 0 || !lane.batches.isEmpty())
            .count();
    ReadPrice price = price();
    if (busy == 0 || triedPrice.isEmpty()) {
      return price;
    }
    long bytes =
        price.bytesPerRead() * (MOST_PASSED_OVER - busy * READS_PER_TURN) / MOST_PASSED_OVER;
    return new ReadPrice((int) Math.max(PAGE_BYTES, bytes), price.longestGapBytes());
  }

  /** No more than the disk ends in a moment, so that a group holds nothing up. */
  synchronized int mostReadsInAGroup() {
    int most =
        length.isCrawling() ? 1 : Math.min(mostReadsTogether.getAsInt(), depth / LEAST_GROUPS);
    return Math.clamp(rates.readsIn(QUEUED_TIME), 1, Math.max(1, most));
  }

  synchronized int mostPagesInARead() {
    return length.mostPages();
  }

  synchronized long reads() {
    return reads;
  }

  synchronized long bytesRead() {
    return bytesRead;
  }
}
