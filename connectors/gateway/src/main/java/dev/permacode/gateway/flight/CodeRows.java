package dev.permacode.gateway.flight;

import dev.permacode.client.Snapshot;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.arrow.ColumnReader;
import dev.permacode.gateway.arrow.ColumnWriter;
import dev.permacode.gateway.arrow.IpcMessage;
import dev.permacode.gateway.service.Budget;
import dev.permacode.gateway.service.Rules;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps one call's codes until they have all come, and then sends their values in order. */
final class CodeRows {
  private record Run(long firstIndex, Supplier<byte[]> codes) {}

  private final Snapshot snapshot;
  private final boolean binary;
  private final Lanes work;
  private final Consumer<IpcMessage> send;
  private final List<Run> runs = new ArrayList<>();

  CodeRows(Snapshot snapshot, boolean binary, Lanes work, Consumer<IpcMessage> send) {
    this.snapshot = snapshot;
    this.binary = binary;
    this.work = work;
    this.send = send;
  }

  void read(ColumnReader column, Spool spool) {
    long index = 0;
    for (Codes next; (next = column.readCodes()) != null; index += next.count()) {
      long firstIndex = index;
      Codes codes = next;
      work.start(
          () -> {
            Rules.checkKnown(firstIndex, codes, snapshot);
            ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * codes.count());
            bytes.asLongBuffer().put(codes.array());
            Run run = new Run(firstIndex, spool.keep(bytes.array()));
            return () -> runs.add(run);
          });
    }
    work.finish();
  }

  void sendValues() {
    for (Run run : runs) {
      work.start(() -> decode(run.firstIndex, ByteBuffer.wrap(run.codes.get()).asLongBuffer()));
    }
    work.finish();
  }

  /** Returns the step that sends the values. If they are too long, that takes half at a time. */
  private Runnable decode(long firstIndex, LongBuffer kept) {
    long[] codes = new long[kept.limit()];
    kept.get(0, codes);
    Optional<Strings> values = snapshot.decodeWithin(new Codes(codes), Budget.DECODED_BYTES);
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
