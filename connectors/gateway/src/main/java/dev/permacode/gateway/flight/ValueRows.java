package dev.permacode.gateway.flight;

import dev.permacode.client.RowStream;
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
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Deals one call's rows out to several streams of the client, and gathers their codes in order. */
final class ValueRows {
  /** Looks at a run's codes before they are sent. */
  interface Check {
    void run(long firstIndex, Codes codes, BitSet nulls);
  }

  private record Run(long firstIndex, int rows, Supplier<byte[]> nulls) {}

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

  void read(ColumnReader column, Supplier<RowStream> newStream) {
    try (Lanes work = new Lanes(scheduler, laneCount)) {
      for (long index = 0; ; ) {
        int number = work.awaitNext();
        if (number == lanes.size()) {
          lanes.add(new Lane(newStream.get(), new Strings()));
        }
        Lane lane = lanes.get(number);
        if (!column.readValues(lane.values)) {
          break;
        }
        runs.add(new Run(index, lane.values.count(), spool.keep(nullsOf(lane.values))));
        index += lane.values.count();
        work.start(
            () -> {
              lane.stream.add(lane.values);
              return Lanes.NOTHING_MORE;
            });
      }
      work.finish();
    }
    scheduler.parallel(lanes.size(), number -> lanes.get(number).stream.end());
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
    try (Lanes work = new Lanes(scheduler, laneCount)) {
      for (Run run : runs) {
        Lane lane = lanes.get(work.awaitNext());
        work.start(
            () -> {
              Codes codes = lane.stream.nextCodes(run.rows);
              check.run(run.firstIndex, codes, BitSet.valueOf(run.nulls.get()));
              IpcMessage batch = ColumnWriter.batch(codes);
              return () -> send.accept(batch);
            });
      }
      work.finish();
    }
  }

  private record Lane(RowStream stream, Strings values) {}
}
