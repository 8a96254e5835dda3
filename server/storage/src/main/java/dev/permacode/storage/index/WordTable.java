package dev.permacode.storage.index;

import dev.permacode.core.Bytes;
import dev.permacode.storage.cache.Ranges;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * A list of 32-bit words in an index file, in pages that each have a checksum. It is read through
 * the cache a page at a time, so however long it is it takes no heap (R12).
 *
 * @param position where in the file its first page is
 * @param salt what its pages' checksums are stamped with, beside their numbers
 */
record WordTable(IndexFile file, long position, long words, long salt) {

  static final int WORDS_IN_PAGE = RunPage.CHECKSUM_AT / Integer.BYTES;

  static long bytesFor(long words) {
    return Math.ceilDiv(words, WORDS_IN_PAGE) * RunPage.BYTES;
  }

  long bytes() {
    return bytesFor(words);
  }

  /** Adds the page of a word. */
  void want(Ranges ranges, long word) {
    ranges.add(file.bytes, position + word / WORDS_IN_PAGE * RunPage.BYTES, RunPage.BYTES);
  }

  void wantAll(Ranges ranges) {
    ranges.add(file.bytes, position, Math.toIntExact(bytes()));
  }

  void forEach(IntConsumer each) {
    Cursor cursor = new Cursor();
    for (long word = 0; word < words; word++) {
      each.accept((int) cursor.get(word));
    }
  }

  /** Has a private, checked copy of the page that it last read. Not thread-safe. */
  final class Cursor {
    private final byte[] page = new byte[RunPage.BYTES];
    private long number = -1;

    /** Unsigned. */
    long get(long word) {
      if (word < 0 || word >= words) {
        throw file.damaged("has changed in memory");
      } else if (word / WORDS_IN_PAGE != number) {
        read((int) (word / WORDS_IN_PAGE));
      }
      return Integer.toUnsignedLong(
          Bytes.getInt(page, (int) (word % WORDS_IN_PAGE) * Integer.BYTES));
    }

    /** A word and the next, which has the high bits. */
    long getLong(long word) {
      return get(word) | get(word + 1) << Integer.SIZE;
    }

    private void read(int wanted) {
      long at = position + (long) wanted * RunPage.BYTES;
      number = -1;
      file.read(at, page, 0, page.length);
      if (!RunPage.isSound(page, RunPage.CHECKSUM_AT, salt, wanted)) {
        // It may be right on the disk.
        file.bytes.forget(at, page.length);
        file.read(at, page, 0, page.length);
        if (!RunPage.isSound(page, RunPage.CHECKSUM_AT, salt, wanted)) {
          throw file.damaged("has a bad outline");
        }
      }
      number = wanted;
    }
  }

  /** Writes a table. Nothing else may write to the output until it has finished. */
  static final class Writer {
    private final RunOutput output;
    private final long salt;
    private final byte[] page = new byte[RunPage.BYTES];
    private int filled;
    private int pages;

    Writer(RunOutput output, long salt) {
      this.output = output;
      this.salt = salt;
    }

    void add(int word) {
      Bytes.setInt(page, filled++ * Integer.BYTES, word);
      if (filled == WORDS_IN_PAGE) {
        finish();
      }
    }

    void finish() {
      if (filled > 0) {
        Arrays.fill(page, filled * Integer.BYTES, page.length, (byte) 0);
        RunPage.seal(page, RunPage.CHECKSUM_AT, salt, pages++);
        output.write(page, page.length);
        filled = 0;
      }
    }
  }
}
