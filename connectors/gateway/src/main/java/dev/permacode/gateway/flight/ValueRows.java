package dev.permacode.gateway.flight;

import dev.permacode.client.Origin;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.env.InOrder;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.arrow.ColumnReader;
import dev.permacode.gateway.arrow.ColumnWriter;
import dev.permacode.gateway.arrow.IpcMessage;
import dev.permacode.gateway.service.Rules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Deals one call's rows out to several streams of the client, and gathers their codes in order. */
final class ValueRows {
  private record Run(RowStream stream, long firstIndex, int rows) {}

  private record Cell(long index, String bytes) {}

  private final Scheduler scheduler;
  private final int laneCount;
  private final List<Lane> lanes = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();

  private long bytes;

  ValueRows(Scheduler scheduler, int laneCount) {
    this.scheduler = scheduler;
    this.laneCount = laneCount;
  }

  /** Run n goes to lane n modulo their count, which the run before has left by then. */
  void read(ColumnReader column, Function<Origin, RowStream> newStream) {
    try (InOrder<Lane> work = inLanes(() -> readRun(column, newStream))) {
      work.forEach(_ -> {});
    }
    scheduler.parallel(lanes.size(), number -> lanes.get(number).stream.end());
  }

  private <T> InOrder<T> inLanes(InOrder.Tasks<T> tasks) {
    return new InOrder<>(scheduler, new Semaphore(laneCount), tasks);
  }

  private @Nullable Supplier<Lane> readRun(
      ColumnReader column, Function<Origin, RowStream> newStream) {
    int number = runs.size() % laneCount;
    if (number == lanes.size()) {
      lanes.add(new Lane(number, newStream));
    }
    Lane lane = lanes.get(number);
    if (!column.readValues(lane.cells)) {
      return null;
    }
    bytes += lane.cells.totalBytes();
    runs.add(new Run(lane.stream, count(), lane.cells.count()));
    return () -> {
      lane.stream.add(lane.cells);
      return lane;
    };
  }

  /** Once an encoder has finished: refuses the first invalid value, or else the first miss. */
  void requireCodes(Snapshot snapshot) {
    Optional<Cell> invalid =
        lanes.stream()
            .flatMap(lane -> Stream.ofNullable(lane.firstInvalid).map(lane::inCall))
            .min(Comparator.comparingLong(Cell::index));
    if (invalid.isPresent()) {
      Cell cell = invalid.get();
      throw snapshot.invalid(cell.bytes, Rules.place(cell.index), Rules.MISSING_ADVICE);
    }
    OptionalLong miss =
        lanes.stream()
            .flatMapToLong(lane -> lane.stream.firstMiss().stream().map(lane::indexOf))
            .min();
    if (miss.isPresent()) {
      throw snapshot.missing(Rules.place(miss.getAsLong()), Rules.MISSING_ADVICE);
    }
  }

  long count() {
    return runs.isEmpty() ? 0 : runs.getLast().firstIndex + runs.getLast().rows;
  }

  long bytes() {
    return bytes;
  }

  long invalid() {
    return lanes.stream().mapToLong(lane -> lane.stream.invalid()).sum();
  }

  void sendCodes(Consumer<IpcMessage> send) {
    try (InOrder<IpcMessage> batches = inLanes(InOrder.each(runs, ValueRows::codesOf))) {
      batches.forEach(send);
    }
  }

  private static IpcMessage codesOf(Run run) {
    return ColumnWriter.batch(run.stream.nextCodes(run.rows));
  }

  private final class Lane implements Origin {
    final int number;
    final RowStream stream;
    final Strings cells = new Strings();
    @Nullable Cell firstInvalid;

    Lane(int number, Function<Origin, RowStream> newStream) {
      this.number = number;
      this.stream = newStream.apply(this);
    }

    @Override
    public void invalid(long row, String cell) {
      firstInvalid = firstInvalid == null ? new Cell(row, cell) : firstInvalid;
    }

    @Override
    public String place(long row) {
      return Rules.place(indexOf(row));
    }

    Cell inCall(Cell inLane) {
      return new Cell(indexOf(inLane.index), inLane.bytes);
    }

    long indexOf(long rowInStream) {
      long left = rowInStream;
      int run = number;
      for (; left >= runs.get(run).rows; run += laneCount) {
        left -= runs.get(run).rows;
      }
      return runs.get(run).firstIndex + left;
    }
  }
}
