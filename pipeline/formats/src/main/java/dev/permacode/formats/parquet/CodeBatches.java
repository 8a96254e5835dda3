package dev.permacode.formats.parquet;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Decimals;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A section's rows as codes. */
final class CodeBatches implements Batches<Codes> {
  private final ColumnReader reader;
  private final ValueText text;
  private final long[] codes = new long[ROWS];
  private final Strings value = new Strings();
  private int count;

  CodeBatches(ColumnReader reader, ValueText text) {
    this.reader = reader;
    this.text = text;
  }

  @Override
  public @Nullable Codes next() {
    count = 0;
    long earlierRows = reader.rowsBefore();
    try {
      while (count < ROWS && reader.run() > 0) {
        int rows = Math.min(reader.run(), ROWS - count);
        add(reader.values(), rows);
        reader.consumed(rows);
      }
    } catch (BadData e) {
      throw reader.failure(e, earlierRows + count);
    }
    return count == 0 ? null : new Codes(count == ROWS ? codes : Arrays.copyOf(codes, count));
  }

  private void add(@Nullable Values values, int rows) {
    int end = count + rows;
    if (values != null
        && (text.type() == ValueType.SIGNED || text.type() == ValueType.UNSIGNED_64)) {
      values.readNumbers(codes, count, end);
      count = firstBad(count, end);
      if (count < end) {
        throw notACode();
      }
    }
    for (; count < end; count++) {
      codes[count] = values == null ? Codes.NONE : parseNext(values);
    }
  }

  private int firstBad(int from, int to) {
    int row = from;
    while (row < to && codes[row] >= 1) {
      row++;
    }
    return row;
  }

  private long parseNext(Values values) {
    values.advance();
    value.clear();
    text.add(values, value);
    long code = Decimals.parseCode(value.bytes(), 0, value.length(0));
    if (code < 1) {
      throw notACode();
    }
    return code;
  }

  private static BadData notACode() {
    return new BadData("a code must be a whole number from 1. Check --column.");
  }

  @Override
  public void close() {
    reader.close();
  }
}
