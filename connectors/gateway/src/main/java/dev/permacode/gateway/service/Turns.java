package dev.permacode.gateway.service;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.permacode.core.PermacodeException;
import dev.permacode.web.RequestGate;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a few calls run at once, in the order of their coming. A call counts until its answer has
 * left: by its turn, or by its share of the room for unread answers.
 *
 * <p>A load may wait long for the cluster, so one whose rows fit in that room waits there, and
 * gives its turn up. A dictionary's further loads get no turn while its waiting ones have more room
 * than is free, so one that is stuck takes neither the others' turns nor their room. Small encodes
 * wait there too.
 *
 * <p>Large loads keep their turns, and so do answers that don't fit. While those have every turn,
 * there is one spare. It goes to no load if loads may be what is stuck, and a silent caller can't
 * keep it from others. A second spare is for a load of another dictionary than theirs.
 *
 * <p>The parts of a load wait for each other in their turns. So its first part gets none while
 * loads that are still gathering theirs would leave too few for the rest.
 */
public final class Turns implements RequestGate {
  /** What an unread answer holds beside its bytes, such as a thread. */
  private static final int BYTES_PER_ANSWER = 64 << 10;

  /** A load's buffers and its messages' headers, whatever its rows. */
  private static final int BYTES_PER_LOAD = 64 << 10;

  /** A row's offset, hash and code, in each of a few copies, with its share of a piece. */
  private static final int BYTES_PER_ROW = 64;

  private static final int COPIES_OF_A_VALUE = 4;

  private enum Step {
    READING,
    LOADING,
    ANSWERING
  }

  /** What the parts of one load have in common. */
  public record Parts(String dictionary, String id, int count) {}

  private final int atOnce;
  private final int mostWaiting;
  private final Duration patience;
  private final Duration grace;
  private final int allRoom;
  private final Semaphore roomForAnswers;

  /** By dictionary, the room that its loads have while they wait for the cluster. */
  private final Map<String, Integer> roomOfLoads = new HashMap<>();

  private final NavigableSet<Turn> queue = new TreeSet<>(Comparator.comparingLong(it -> it.number));
  private final Set<Turn> holders = new HashSet<>();
  private @Nullable Turn spare;
  private @Nullable Turn spareForLoad;
  private long arrivals;
  private long refused;

  public Turns(CallBudget budget, int mostWaiting, Duration patience) {
    this.atOnce = budget.calls();
    this.mostWaiting = mostWaiting;
    this.patience = patience;
    this.grace = patience.dividedBy(4);
    this.allRoom = budget.unreadBytes();
    this.roomForAnswers = new Semaphore(budget.unreadBytes());
  }

  /** Waits for a turn. An interrupt means that nobody wants it any more. */
  @Override
  public Turn enter() {
    return arrive(Step.READING).await();
  }

  public Turn enterToLoad() {
    return arrive(Step.LOADING).await();
  }

  private synchronized Turn arrive(Step step) {
    Turn turn = new Turn(arrivals++, step);
    queue.add(turn);
    deal();
    if (queue.size() > mostWaiting) {
      // Loads that are stuck must not fill the queue against reads.
      Turn last =
          queue.reversed().stream().filter(it -> it.step == Step.LOADING).findFirst().orElse(turn);
      queue.remove(last);
      last.called.release();
    }
    return turn;
  }

  private void deal() {
    if (queue.isEmpty() && spare == null && spareForLoad == null) {
      return;
    }
    while (holders.size() < atOnce && Stream.concat(spares(), callable()).findAny().isPresent()) {
      Turn next = spare == null ? earliestWithoutTurn() : spare;
      holders.add(next);
      next.giveSpareBack();
    }
    if (spare == null && holders.stream().noneMatch(it -> it.step == Step.READING)) {
      boolean loadsMayBeStuck = holders.stream().anyMatch(it -> it.step == Step.LOADING);
      spare =
          callable()
              .filter(it -> it.step != Step.LOADING || !loadsMayBeStuck)
              .findFirst()
              .map(this::call)
              .orElse(null);
    }
    if (spareForLoad == null) {
      spareForLoad = nextLoadOfAnotherDictionary().map(this::call).orElse(null);
    }
  }

  /** A load may pass others to the spare, but not to a turn, or they could wait for ever. */
  private Turn earliestWithoutTurn() {
    Optional<Turn> first = callable().findFirst();
    return spareForLoad != null && first.map(it -> it.number).orElse(arrivals) > spareForLoad.number
        ? spareForLoad
        : call(first.orElseThrow());
  }

  private Stream<Turn> callable() {
    return queue.stream()
        .filter(
            it ->
                it.parts == null
                    ? it.dictionary.filter(this::hasItsShare).isEmpty()
                    : mayBegin(it.parts));
  }

  private boolean hasItsShare(String dictionary) {
    return roomOfLoads.getOrDefault(dictionary, 0) > roomForAnswers.availablePermits();
  }

  private boolean mayBegin(Parts load) {
    Map<Parts, List<Turn>> begun =
        Stream.concat(holders.stream(), spares())
            .filter(it -> it.parts != null && it.step == Step.LOADING)
            .collect(groupingBy(it -> requireNonNull(it.parts)));
    long promised =
        begun.entrySet().stream()
            .filter(it -> isGathering(it.getKey(), it.getValue()))
            .mapToLong(it -> it.getKey().count)
            .sum();
    return begun.containsKey(load) || promised == 0 || promised + load.count <= atOnce;
  }

  /** Parts that don't come may be at another gateway, behind a load that is held back here. */
  private boolean isGathering(Parts load, List<Turn> running) {
    Predicate<Long> isSoonAfterAPart =
        nanos -> running.stream().anyMatch(it -> nanos - it.knownSinceNanos < grace.toNanos());
    return running.size() < Math.min(load.count, atOnce)
        && (isSoonAfterAPart.test(System.nanoTime())
            || queue.stream()
                .anyMatch(
                    it ->
                        it.step == Step.READING
                            ? isSoonAfterAPart.test(it.knownSinceNanos)
                            : load.equals(it.parts)));
  }

  private Stream<Turn> spares() {
    return Stream.concat(Stream.ofNullable(spare), Stream.ofNullable(spareForLoad));
  }

  /** One whose request is still unread may be such a load. */
  private Optional<Turn> nextLoadOfAnotherDictionary() {
    Set<String> loading = dictionariesLoading();
    return callable()
        .filter(it -> it.step == Step.LOADING && !loading.isEmpty())
        .filter(it -> it.dictionary.filter(loading::contains).isEmpty())
        .findFirst();
  }

  private Set<String> dictionariesLoading() {
    return Stream.concat(holders.stream(), Stream.ofNullable(spare))
        .flatMap(it -> it.dictionary.stream())
        .collect(toSet());
  }

  private Turn call(Turn next) {
    queue.remove(next);
    next.called.release();
    return next;
  }

  public final class Turn implements Pass {
    private final long number;
    private long waitingSinceNanos = System.nanoTime();
    private final Semaphore called = new Semaphore(0);
    private Step step;
    private Optional<String> dictionary = Optional.empty();
    private int roomBytes;
    private boolean waitsForCluster;
    private @Nullable Parts parts;

    /** Its arrival, or for a load the reading of its request. */
    private long knownSinceNanos = System.nanoTime();

    private Turn(long number, Step step) {
      this.number = number;
      this.step = step;
    }

    private Turn await() {
      try {
        long left = patienceLeftNanos();
        // No event tells that another load's grace has run out.
        long pause = parts == null ? Long.MAX_VALUE : grace.toNanos() / 8;
        while (left > 0 && !called.tryAcquire(Math.min(left, pause), NANOSECONDS)) {
          synchronized (Turns.this) {
            deal();
          }
          left = patienceLeftNanos();
        }
        synchronized (Turns.this) {
          called.drainPermits();
          if (equals(spare) || equals(spareForLoad) || holders.contains(this)) {
            return this;
          }
          refused++;
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      close();
      throw PermacodeException.unavailable(
          "The gateway is busy with other calls. Try again, or start it with more --calls.");
    }

    private long patienceLeftNanos() {
      synchronized (Turns.this) {
        return patience.toNanos() - (System.nanoTime() - waitingSinceNanos);
      }
    }

    private void giveSpareBack() {
      spare = equals(spare) ? null : spare;
      spareForLoad = equals(spareForLoad) ? null : spareForLoad;
    }

    /**
     * The call has turned out to load this dictionary. With a spare turn it may have to wait again,
     * if there is room for the bytes that it has read.
     */
    public Turn beginLoad(String name, int bytesRead) {
      return begin(name, bytesRead, null);
    }

    /** The call has turned out to be one of several parts. It may have to wait again. */
    public Turn beginPart(Parts load) {
      return begin(load.dictionary, 0, load);
    }

    private Turn begin(String name, int bytesRead, @Nullable Parts load) {
      synchronized (Turns.this) {
        boolean mustWait = load == null && hasItsShare(name);
        boolean isOutOfTurn =
            mustWait
                || (equals(spare) && step == Step.READING)
                || (equals(spareForLoad) && dictionariesLoading().contains(name))
                || (load != null && !mayBegin(load));
        step = Step.LOADING;
        dictionary = Optional.of(name);
        parts = load;
        knownSinceNanos = System.nanoTime();
        if (mustWait && bytesRead > Math.max(0, roomForAnswers.availablePermits() - allRoom / 4)) {
          // Its body would take the room that other dictionaries' loads are to wait in.
          close();
          called.release();
        } else if (isOutOfTurn && roomForAnswers.tryAcquire(bytesRead)) {
          roomBytes = bytesRead;
          holders.remove(this);
          giveSpareBack();
          queue.add(this);
        } else {
          called.release();
        }
        deal();
      }
      return await();
    }

    /** The load has read all of its rows. It gives its turn up if there is room for them. */
    public void awaitCluster(long rows, long bytes) {
      long weight = weightOf(rows, bytes);
      synchronized (Turns.this) {
        if (weight <= roomForAnswers.availablePermits() / 2 && takeRoom((int) weight)) {
          waitsForCluster = true;
          roomOfLoads.merge(dictionary.orElseThrow(), roomBytes, Integer::sum);
          deal();
        }
      }
    }

    /**
     * The same for an encode. Those take at most a quarter of the room, and leave loads the rest.
     */
    public void awaitLookup(long rows, long bytes) {
      long weight = weightOf(rows, bytes);
      synchronized (Turns.this) {
        if (roomForAnswers.availablePermits() - weight >= allRoom * 3L / 4
            && takeRoom((int) weight)) {
          deal();
        }
      }
    }

    private static long weightOf(long rows, long bytes) {
      return BYTES_PER_LOAD + BYTES_PER_ROW * rows + COPIES_OF_A_VALUE * bytes;
    }

    public void beginAnswer() {
      synchronized (Turns.this) {
        step = Step.ANSWERING;
        deal();
      }
    }

    /** Whether a caller that has been silent for so long must give way to those who wait. */
    public boolean isForfeitAfter(Duration silence) {
      synchronized (Turns.this) {
        boolean isWanted =
            equals(spare)
                ? !queue.isEmpty()
                : equals(spareForLoad) && nextLoadOfAnotherDictionary().isPresent();
        if (!isWanted || silence.compareTo(grace) < 0) {
          return false;
        }
        // Only those behind it move up, so later callers can't prolong a wait.
        Stream.concat(queue.stream(), spares())
            .filter(it -> it.number > number)
            .forEach(it -> it.waitingSinceNanos = System.nanoTime());
        return true;
      }
    }

    @Override
    public boolean tradeForRoom(int answerBytes) {
      synchronized (Turns.this) {
        boolean fits = takeRoom(answerBytes + BYTES_PER_ANSWER);
        deal();
        return fits;
      }
    }

    private boolean takeRoom(int bytes) {
      if (!roomForAnswers.tryAcquire(bytes)) {
        return false;
      }
      giveAllBack();
      roomBytes = bytes;
      return true;
    }

    private void giveAllBack() {
      if (waitsForCluster) {
        roomOfLoads.computeIfPresent(
            dictionary.orElseThrow(), (_, all) -> all == roomBytes ? null : all - roomBytes);
      }
      waitsForCluster = false;
      roomForAnswers.release(roomBytes);
      roomBytes = 0;
      queue.remove(this);
      holders.remove(this);
      giveSpareBack();
    }

    @Override
    public void close() {
      synchronized (Turns.this) {
        giveAllBack();
        deal();
      }
    }
  }

  public synchronized int running() {
    return holders.size() + (int) spares().count();
  }

  public synchronized int waiting() {
    return queue.size();
  }

  public synchronized long refused() {
    return refused;
  }
}
