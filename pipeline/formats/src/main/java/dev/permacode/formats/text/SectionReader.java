package dev.permacode.formats.text;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Decimals;
import dev.permacode.formats.TableFile;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One pass over a section, which turns its rows into batches. */
abstract class SectionReader<T> implements Batches<T> {
  private final Section section;
  final Rows rows;
  final RowCheck check;
  private long rowsRead;
  private boolean ended;

  private SectionReader(Section section, RowCheck check) {
    this.section = section;
    this.check = check;
    rows = section.open();
  }

  static Batches<Strings> values(Section section) {
    return new OfValues(section);
  }

  static Batches<Codes> codes(Section section) {
    return new OfCodes(section);
  }

  /** See {@link TableFile#repeat}. No cell becomes a value, so none is doubted. */
  static Batches<Strings> repeating(Section section, byte @Nullable [] value) {
    Strings batch = new Strings();
    return new SectionReader<>(section, _ -> {}) {
      @Override
      int fill() {
        batch.clear();
        while (batch.count() < ROWS && rows.next()) {
          if (value == null || rows.isEmptyLine()) {
            batch.addNull();
          } else {
            batch.add(value, 0, value.length);
          }
        }
        return batch.count();
      }

      @Override
      Strings batch() {
        return batch;
      }
    };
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
    rowsRead += count;
    section.noteProgress(rows.window);
    if (count > 0) {
      return batch();
    }
    check.finish();
    section.finishPass(rowsRead);
    ended = true;
    return null;
  }

  @Override
  public final void close() {
    rows.window.close();
  }

  private static final class OfValues extends SectionReader<Strings> {
    private final Strings batch = new Strings();

    OfValues(Section section) {
      super(section, section.check());
    }

    @Override
    int fill() {
      batch.clear();
      boolean hasMore = true;
      while (hasMore && batch.count() < ROWS) {
        hasMore = addStride();
      }
      return batch.count();
    }

    /** False once the rows have ended, or the batch has enough bytes. */
    private boolean addStride() {
      for (int i = 0; i < STRIDE; i++) {
        if (batch.totalBytes() >= BYTES || !rows.next()) {
          return false;
        }
        check.check(rows);
        if (rows.valueLength == Rows.NULL) {
          batch.addNull();
        } else if (rows.valueLength <= Strings.MAX_VALUE_BYTES) {
          batch.add(rows.value, rows.valueStart, rows.valueLength);
        } else {
          throw new BadRow(
              "the value is too long. It has "
                  + rows.valueLength
                  + " bytes, and the most allowed is "
                  + Strings.MAX_VALUE_BYTES
                  + ".");
        }
      }
      return true;
    }

    @Override
    Strings batch() {
      return batch;
    }
  }

  private static final class OfCodes extends SectionReader<Codes> {
    private final long[] codes = new long[ROWS];
    private int count;

    OfCodes(Section section) {
      super(section, section.check());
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
