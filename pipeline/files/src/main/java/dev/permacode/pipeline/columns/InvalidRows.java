package dev.permacode.pipeline.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.permacode.core.env.Spool;
import dev.permacode.core.values.Cells;
import dev.permacode.formats.Utf8;
import dev.permacode.pipeline.support.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One section's invalid rows. They wait in a spool until they are listed, since a row's number in
 * its file is known only when the sections before it have been read.
 */
final class InvalidRows {
  private static final int BLOCK_BYTES = 64 << 10;

  /** A value that is not UTF-8 is given in hex. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Line(
      String file,
      @Nullable String column,
      long row,
      @Nullable String value,
      @Nullable String hex) {}

  private final Spool spool;
  private final List<Supplier<byte[]>> blocks = new ArrayList<>();
  private ByteArrayOutputStream block = new ByteArrayOutputStream(0);

  InvalidRows(Spool spool) {
    this.spool = spool;
  }

  void add(long row, String cell) {
    ByteBuffer head = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
    block.writeBytes(head.putLong(row).putInt(cell.length()).array());
    block.writeBytes(Cells.bytes(cell));
    if (block.size() >= BLOCK_BYTES) {
      flush();
    }
  }

  void flush() {
    if (block.size() > 0) {
      blocks.add(spool.keep(block.toByteArray()));
      block = new ByteArrayOutputStream(0);
    }
  }

  /** Writes a line of JSON for each row that was flushed. The section's first has that number. */
  void list(
      String file, @Nullable String column, long firstNumber, boolean withValues, OutputStream out)
      throws IOException {
    for (Supplier<byte[]> kept : blocks) {
      StringBuilder lines = new StringBuilder();
      for (ByteBuffer rows = ByteBuffer.wrap(kept.get()); rows.hasRemaining(); ) {
        long row = firstNumber + rows.getLong();
        byte[] cell = new byte[rows.getInt()];
        rows.get(cell);
        boolean isText = Utf8.isValid(cell, 0, cell.length);
        String value = withValues && isText ? new String(cell, UTF_8) : null;
        String hex = withValues && !isText ? HexFormat.of().formatHex(cell) : null;
        lines.append(Json.of(new Line(file, column, row, value, hex))).append('\n');
      }
      out.write(lines.toString().getBytes(UTF_8));
    }
  }
}
