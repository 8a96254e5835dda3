package dev.permacode.pipeline.columns;

import dev.permacode.core.Bytes;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** Values that wait in a spool, to be read back in their order. */
final class SpilledValues {
  private static final int CHUNK_BYTES = 32 << 10;
  private static final int NULL = -1;

  private final Spool spool;
  private final List<Supplier<byte[]>> chunks = new ArrayList<>();
  private ByteWriter filling = new ByteWriter(0);
  private int filled;

  SpilledValues(Spool spool) {
    this.spool = spool;
  }

  void add(Strings values) {
    for (int row = 0; row < values.count(); row++) {
      filling = filled == 0 ? new ByteWriter(CHUNK_BYTES + CHUNK_BYTES / 16) : filling;
      filling.writeInt(values.isNull(row) ? NULL : values.length(row));
      filling.writeBytes(values.bytes(), values.start(row), values.length(row));
      filled += Integer.BYTES + values.length(row);
      if (filled >= CHUNK_BYTES) {
        flush();
      }
    }
  }

  void flush() {
    if (filled > 0) {
      chunks.add(spool.keep(filling.toArray()));
      filling = new ByteWriter(0);
      filled = 0;
    }
  }

  final class Replay {
    private final Iterator<Supplier<byte[]>> rest = chunks.iterator();
    private byte[] chunk = {};
    private int at;

    void addNextTo(Strings into) {
      if (at == chunk.length) {
        chunk = rest.next().get();
        at = 0;
      }
      int length = Bytes.getInt(chunk, at);
      at += Integer.BYTES;
      if (length == NULL) {
        into.addNull();
      } else {
        into.add(chunk, at, length);
        at += length;
      }
    }
  }
}
