package dev.permacode.spark;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Mark;
import dev.permacode.client.Receipt;
import dev.permacode.client.Snapshot;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.spark.plan.Window;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.TaskContext;
import org.jspecify.annotations.Nullable;

/** What the tasks of a {@link SparkCrew} do on executors. None of them waits for another. */
record Duties(Target target, Reading reading, String crew, boolean wantCodes)
    implements Serializable {
  private static final int FEW_PARTITIONS = 16;
  private static final int SHARED_REPEATS = 3;

  /** A partition has been read, by this task attempt, into that pool. */
  record Share(String place, String pool, long attempt, Receipt receipt, Tally tally)
      implements Passes.Result {}

  /** A partition has been looked up in a version. */
  record Check(long misses, Tally tally) implements Passes.Result {}

  record Delivery(String pool, Receipt receipt) implements Serializable {}

  record Failure(PermacodeException.Kind kind, String message) implements Serializable {}

  /** A pool that was asked for and is not listed is lost. A failure would only happen again. */
  record Deliveries(List<Delivery> made, List<Failure> failures) implements Serializable {
    static final Deliveries NONE = new Deliveries(List.of(), List.of());
  }

  /**
   * A pool of a task's own is sent at once, so no other task can spoil it and no executor need be
   * found again. But nodes keep a record of every pool for every shard. So many partitions that are
   * read again share pools too, unless those keep getting lost.
   */
  private static boolean sharesPool(Passes.Turn turn) {
    return TaskContext.get().attemptNumber() == 0
        && (turn.repeat() == 0
            || (turn.partitions() > FEW_PARTITIONS && turn.repeat() <= SHARED_REPEATS));
  }

  Share gather(Passes.Turn turn, Window rows, Ticket ticket) {
    long attempt = TaskContext.get().taskAttemptId();
    boolean shared = sharesPool(turn);
    boolean keepsCodes = wantCodes && shared && turn.repeat() == 0;
    String key =
        shared
            ? Pools.sharedKey(crew, turn.pass(), turn.repeat())
            : Pools.privateKey(crew, attempt);
    Dictionary dictionary = shared ? target.dictionary() : target.dictionaryForTask();
    Pools.dropPassesBefore(crew, turn.pass());
    Pool pool =
        Pools.open(
            key,
            shared,
            () -> new Pool(key, dictionary.contribute(ticket, keepsCodes), shared, keepsCodes));
    try {
      Tally tally = pool.gather(turn.partition(), rows);
      Receipt receipt =
          shared ? pool.promise() : pool.deliver(Set.of(attempt), ticket).orElseThrow();
      return new Share(PlacedRdd.here(), key, attempt, receipt, tally);
    } catch (RuntimeException failure) {
      pool.spoil();
      throw failure;
    }
  }

  /** Each pool comes with the task attempts that the driver knows to have filled it. */
  Deliveries deliver(Map<String, Set<Long>> pools, Ticket ticket) {
    List<Delivery> made = new ArrayList<>();
    try {
      pools.forEach(
          (key, winners) ->
              Pools.find(key)
                  .ifPresent(
                      pool ->
                          pool.deliver(winners, ticket)
                              .ifPresent(receipt -> made.add(new Delivery(key, receipt)))));
      return new Deliveries(made, List.of());
    } catch (PermacodeException e) {
      return new Deliveries(made, List.of(new Failure(e.kind(), e.getMessage())));
    }
  }

  /** Fetches the codes of the wanted pools, if there is a commit, and closes the others. */
  Deliveries disband(Set<String> wanted, @Nullable Ticket committed) {
    for (Pool pool : Pools.ofCrew(crew)) {
      if (committed == null || !wanted.contains(pool.key) || !fetchCodes(pool, committed)) {
        pool.close();
      }
    }
    return Deliveries.NONE;
  }

  private static boolean fetchCodes(Pool pool, Ticket committed) {
    try {
      return pool.fetchCodes(committed);
    } catch (PermacodeException theFrameWillAskByString) {
      return false;
    }
  }

  Check check(Window rows, Mark version) {
    Snapshot snapshot = target.snapshotForTask(version).reading(reading);
    Tally tally = Tally.ZERO;
    long withoutCode = 0;
    while (rows.canAdvance()) {
      rows.advance(Encoding.WINDOW_ROWS);
      Strings cells = rows.values();
      tally = tally.plus(Tally.of(cells, rows.rowHashes(), snapshot));
      withoutCode += snapshot.find(cells).gaps();
    }
    return new Check(withoutCode - tally.nulls() - tally.invalid(), tally);
  }
}
