package dev.permacode.gateway.flight;

import dev.permacode.client.RowStream;
import dev.permacode.client.values.Inspection;
import dev.permacode.core.env.InOrder;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.arrow.ColumnReader;
import dev.permacode.gateway.arrow.ColumnWriter;
import dev.permacode.gateway.arrow.IpcMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Deals one call's rows out to several streams of the client, and gathers their codes in order. */
final class ValueRows {
  private record Run(RowStream stream, long firstIndex, int rows) {}

  private final Scheduler scheduler;
  private final int laneCount;
  private final Inspection.Section inspection;
  private final List<Lane> lanes = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();

  ValueRows(Scheduler scheduler, int laneCount, Inspection.Section inspection) {
    this.scheduler = scheduler;
    this.laneCount = laneCount;
    this.inspection = inspection;
  }

  /** Run n goes to lane n modulo their count, which the run before has left by then. */
  void read(ColumnReader column, Supplier<RowStream> newStream) {
    try (InOrder<Lane> work = inLanes(() -> readRun(column, newStream))) {
      work.forEach(_ -> {});
    }
    inspection.end();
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
    if (!column.readValues(lane.cells)) {
      return null;
    }
    Strings values = inspection.read(lane.cells);
    long index = runs.isEmpty() ? 0 : runs.getLast().firstIndex + runs.getLast().rows;
    runs.add(new Run(lane.stream, index, values.count()));
    return () -> {
      lane.stream.add(values);
      return lane;
    };
  }

  /** Once an encoder has finished: the index of the first value that has no code. */
  OptionalLong firstMiss() {
    return lanes.stream()
        .flatMapToLong(lane -> lane.stream.firstMiss().stream().map(row -> indexOf(lane, row)))
        .min();
  }

  private long indexOf(Lane lane, long rowInStream) {
    long left = rowInStream;
    int number = lanes.indexOf(lane);
    for (; left >= runs.get(number).rows; number += laneCount) {
      left -= runs.get(number).rows;
    }
    return runs.get(number).firstIndex + left;
  }

  void sendCodes(Consumer<IpcMessage> send) {
    try (InOrder<IpcMessage> batches = inLanes(InOrder.each(runs, ValueRows::codesOf))) {
      batches.forEach(send);
    }
  }

  private static IpcMessage codesOf(Run run) {
    return ColumnWriter.batch(run.stream.nextCodes(run.rows));
  }

  private record Lane(RowStream stream, Strings cells) {}
}
