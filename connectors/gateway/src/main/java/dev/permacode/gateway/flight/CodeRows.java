package dev.permacode.gateway.flight;

import dev.permacode.client.Snapshot;
import dev.permacode.core.env.InOrder;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.arrow.ColumnReader;
import dev.permacode.gateway.arrow.ColumnWriter;
import dev.permacode.gateway.arrow.IpcMessage;
import dev.permacode.gateway.service.CallBudget;
import dev.permacode.gateway.service.Rules;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps one call's codes until they have all come, and then sends their values in order. */
final class CodeRows {
  private record Run(long firstIndex, Supplier<byte[]> codes) {}

  private final Snapshot snapshot;
  private final boolean binary;
  private final Scheduler scheduler;
  private final Semaphore lanes;
  private final Consumer<IpcMessage> send;
  private final List<Run> runs = new ArrayList<>();
  private long rowsRead;

  CodeRows(
      Snapshot snapshot,
      boolean binary,
      Scheduler scheduler,
      int lanes,
      Consumer<IpcMessage> send) {
    this.snapshot = snapshot;
    this.binary = binary;
    this.scheduler = scheduler;
    this.lanes = new Semaphore(lanes);
    this.send = send;
  }

  void read(ColumnReader column, Spool spool) {
    try (InOrder<Run> kept = new InOrder<>(scheduler, lanes, () -> readRun(column, spool))) {
      kept.forEach(runs::add);
    }
  }

  private @Nullable Supplier<Run> readRun(ColumnReader column, Spool spool) {
    Codes codes = column.readCodes();
    if (codes == null) {
      return null;
    }
    long firstIndex = rowsRead;
    rowsRead += codes.count();
    return () -> {
      snapshot.checkCodes(codes, Rules.places(firstIndex));
      ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * codes.count());
      bytes.asLongBuffer().put(codes.array());
      return new Run(firstIndex, spool.keep(bytes.array()));
    };
  }

  void sendValues() {
    InOrder.Tasks<Runnable> decodings =
        InOrder.each(
            runs, run -> decode(run.firstIndex, ByteBuffer.wrap(run.codes.get()).asLongBuffer()));
    try (InOrder<Runnable> sendings = new InOrder<>(scheduler, lanes, decodings)) {
      sendings.forEach(Runnable::run);
    }
  }

  /** Returns the step that sends the values. If they are too long, that takes half at a time. */
  private Runnable decode(long firstIndex, LongBuffer kept) {
    long[] codes = new long[kept.limit()];
    kept.get(0, codes);
    Optional<Strings> values = snapshot.decodeWithin(new Codes(codes), CallBudget.DECODED_BYTES);
    if (values.isEmpty()) {
      int half = codes.length / 2;
      return () -> {
        decode(firstIndex, kept.slice(0, half)).run();
        decode(firstIndex + half, kept.slice(half, codes.length - half)).run();
      };
    }
    if (!binary) {
      Rules.checkText(firstIndex, values.get());
    }
    IpcMessage batch = ColumnWriter.batch(values.get());
    return () -> send.accept(batch);
  }
}
