package dev.permacode.gateway.flight;

import dev.permacode.client.RowStream;
import dev.permacode.core.env.InOrder;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.arrow.ColumnReader;
import dev.permacode.gateway.arrow.ColumnWriter;
import dev.permacode.gateway.arrow.IpcMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Deals one call's rows out to several streams of the client, and gathers their codes in order. */
final class ValueRows {
  /** Looks at a run's codes before they are sent. */
  interface Check {
    void run(long firstIndex, Codes codes, BitSet nulls);
  }

  private record Run(RowStream stream, long firstIndex, int rows, Supplier<byte[]> nulls) {}

  private final Scheduler scheduler;
  private final int laneCount;
  private final Spool spool;
  private final List<Lane> lanes = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();

  ValueRows(Scheduler scheduler, int laneCount, Spool spool) {
    this.scheduler = scheduler;
    this.laneCount = laneCount;
    this.spool = spool;
  }

  /** Run n goes to lane n modulo their count, which the run before has left by then. */
  void read(ColumnReader column, Supplier<RowStream> newStream) {
    try (InOrder<Lane> work = inLanes(() -> readRun(column, newStream))) {
      work.forEach(_ -> {});
    }
    scheduler.parallel(lanes.size(), number -> lanes.get(number).stream.end());
  }

  private <T> InOrder<T> inLanes(InOrder.Tasks<T> tasks) {
    return new InOrder<>(scheduler, new Semaphore(laneCount), tasks);
  }

  private @Nullable Supplier<Lane> readRun(ColumnReader column, Supplier<RowStream> newStream) {
    int number = runs.size() % laneCount;
    if (number == lanes.size()) {
      lanes.add(new Lane(newStream.get(), new Strings()));
    }
    Lane lane = lanes.get(number);
    if (!column.readValues(lane.values)) {
      return null;
    }
    long index = runs.isEmpty() ? 0 : runs.getLast().firstIndex + runs.getLast().rows;
    runs.add(new Run(lane.stream, index, lane.values.count(), spool.keep(nullsOf(lane.values))));
    return () -> {
      lane.stream.add(lane.values);
      return lane;
    };
  }

  private static byte[] nullsOf(Strings values) {
    BitSet nulls = new BitSet();
    int rows = values.nullCount() == 0 ? 0 : values.count();
    for (int row = 0; row < rows; row++) {
      nulls.set(row, values.isNull(row));
    }
    return nulls.toByteArray();
  }

  void sendCodes(Check check, Consumer<IpcMessage> send) {
    try (InOrder<IpcMessage> batches = inLanes(InOrder.each(runs, run -> codesOf(run, check)))) {
      batches.forEach(send);
    }
  }

  private static IpcMessage codesOf(Run run, Check check) {
    Codes codes = run.stream.nextCodes(run.rows);
    check.run(run.firstIndex, codes, BitSet.valueOf(run.nulls.get()));
    return ColumnWriter.batch(codes);
  }

  private record Lane(RowStream stream, Strings values) {}
}
