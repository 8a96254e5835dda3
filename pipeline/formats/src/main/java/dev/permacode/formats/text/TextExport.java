package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Entries;
import org.jspecify.annotations.Nullable;

/** A dictionary's entries as chunks of CSV, or of plain text with only the values. */
final class TextExport implements Chunks {
  private final Batches<Entries> entries;
  private final boolean csv;
  private final CsvCells cells = new CsvCells(CellStyle.RFC_4180, new Delimiter(","), false);

  private @Nullable Entries batch;
  private int row;
  private boolean hasBegun;

  TextExport(Batches<Entries> entries, boolean csv) {
    this.csv = csv;
    this.entries = entries;
  }

  byte[] header() {
    return (csv ? "value,code\n" : "").getBytes(UTF_8);
  }

  @Override
  public boolean fill(ChunkSink out) {
    boolean hasMore = addBatches(out);
    if (!hasBegun && !csv) {
      ByteOrderMark.protect(out);
    }
    hasBegun = true;
    return hasMore;
  }

  private boolean addBatches(ChunkSink out) {
    while (!out.isFull()) {
      if (batch == null || row == batch.values().count()) {
        batch = entries.next();
        row = 0;
      }
      if (batch == null) {
        return false;
      }
      addRows(batch.values(), batch.codes(), out);
    }
    return true;
  }

  private void addRows(Strings values, Codes codes, ChunkSink out) {
    for (; row < values.count() && !out.isFull(); row++) {
      int start = values.start(row);
      addRow(
          values.isNull(row) ? null : values.bytes(),
          start,
          start + values.length(row),
          codes.get(row),
          out);
    }
  }

  /** An erased value has no bytes. */
  private void addRow(byte @Nullable [] bytes, int start, int end, long code, ChunkSink out) {
    if (csv) {
      if (bytes != null) {
        cells.write(bytes, start, end, out);
      }
      out.add(',');
      out.addDecimal(code);
    } else if (bytes != null) {
      try {
        PlainDialect.writeValue(bytes, start, end, out);
      } catch (BadRow e) {
        throw PermacodeException.invalid("Code " + code + ": " + e.problem());
      }
    }
    out.add('\n');
  }
}
