package dev.permacode.formats.text;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Decimals;
import dev.permacode.formats.TableFile;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One pass over a section, which turns its rows into batches. */
abstract class SectionReader<T> implements Batches<T> {
  private final TextSection section;
  final Rows rows;
  final RowCheck check;
  private long rowsRead;
  private boolean ended;

  private SectionReader(TextSection section, RowCheck check, Rows rows) {
    this.section = section;
    this.check = check;
    this.rows = rows;
  }

  static Batches<Strings> values(TextSection section) {
    return values(section, section.open());
  }

  static OfValues values(TextSection section, Rows parser) {
    return new OfValues(section, section.check(), parser, SectionReader::addOwnValue);
  }

  static Batches<Codes> codes(TextSection section) {
    return new OfCodes(section);
  }

  /** See {@link TableFile#repeat}. */
  static OfValues repeating(
      TextSection section, RowCheck check, byte @Nullable [] value, Rows parser) {
    return new OfValues(
        section,
        check,
        parser,
        (rows, batch) -> {
          if (value == null || rows.isEmptyLine()) {
            batch.addNull();
          } else {
            batch.add(value, 0, value.length);
          }
        });
  }

  private static void addOwnValue(Rows rows, Strings batch) {
    if (rows.valueLength == Rows.NULL) {
      batch.addNull();
    } else if (rows.valueLength <= Strings.MAX_VALUE_BYTES) {
      batch.add(rows.value, rows.valueStart, rows.valueLength);
    } else {
      throw new BadRow(
          "the value is too long. It has %d bytes, and the most allowed is %d."
              .formatted(rows.valueLength, Strings.MAX_VALUE_BYTES));
    }
  }

  /** Reads the next batch, and gives its number of rows. */
  abstract int fill();

  abstract T batch();

  @Override
  public final @Nullable T next() {
    if (ended) {
      return null;
    }
    int count;
    try {
      count = fill();
    } catch (BadRow e) {
      throw section.errorAt(rows, e);
    }
    endBatch(count);
    return ended ? null : batch();
  }

  void endBatch(int count) {
    rowsRead += count;
    section.noteProgress(rows.window);
    if (count == 0) {
      check.finish();
      section.finishPass(rowsRead);
      ended = true;
    }
  }

  @Override
  public final void close() {
    rows.window.close();
  }

  /** It may lead the readers of other columns, which parse each row again in its window. */
  static final class OfValues extends SectionReader<Strings> {
    private final Strings batch = new Strings();
    private final BiConsumer<Rows, Strings> addValue;
    private @Nullable OfValues follower;

    private OfValues(
        TextSection section, RowCheck check, Rows parser, BiConsumer<Rows, Strings> addValue) {
      super(section, check, parser);
      this.addValue = addValue;
    }

    void lead(OfValues next) {
      follower = next;
    }

    @Override
    int fill() {
      for (OfValues each = this; each != null; each = each.follower) {
        each.batch.clear();
      }
      boolean hasMore = true;
      while (hasMore && batch.count() < ROWS) {
        hasMore = addStride();
      }
      return batch.count();
    }

    /** False once the rows have ended, or a batch has enough bytes. */
    private boolean addStride() {
      for (int i = 0; i < STRIDE; i++) {
        if (!rows.next() || !addRow()) {
          return false;
        }
      }
      return true;
    }

    /** Says whether there is room for another. */
    private boolean addRow() {
      check.check(rows);
      addValue.accept(rows, batch);
      return (follower == null || follower.addRowOf(rows)) && batch.totalBytes() < BYTES;
    }

    private boolean addRowOf(Rows leader) {
      int end = rows.window.position;
      rows.window.position = leader.rowStart;
      if (!rows.next() || rows.window.position != end) {
        throw new IllegalStateException("Two columns disagree on where a row ends.");
      }
      return addRow();
    }

    @Override
    void endBatch(int count) {
      super.endBatch(count);
      if (follower != null) {
        follower.endBatch(count);
      }
    }

    @Override
    Strings batch() {
      return batch;
    }
  }

  private static final class OfCodes extends SectionReader<Codes> {
    private final long[] codes = new long[ROWS];
    private int count;

    OfCodes(TextSection section) {
      super(section, section.check(), section.open());
    }

    @Override
    int fill() {
      for (count = 0; count < ROWS && rows.next(); count++) {
        if (rows.valueLength == 2
            && rows.value[rows.valueStart] == '"'
            && rows.valueText().equals("\"\"")) {
          // Many programs write a null so when it is alone on its line, whatever the style.
          rows.valueLength = 0;
        }
        check.check(rows);
        codes[count] = rows.valueLength <= 0 ? Codes.NONE : parseCode();
      }
      return count;
    }

    private long parseCode() {
      long code = Decimals.parseCode(rows.value, rows.valueStart, rows.valueLength);
      if (code < 0) {
        throw new BadRow(
            "it does not hold a code. A code is a whole number from 1 to 2^63 - 1, in digits"
                + " alone. Check that this is the column of codes.");
      }
      return code;
    }

    @Override
    Codes batch() {
      return new Codes(count == ROWS ? codes : Arrays.copyOf(codes, count));
    }
  }
}
