package dev.permacode.formats.text;

import dev.permacode.core.Bytes;

/** Finds bytes eight at a time. Each search gives the first position, or else {@code end}. */
final class ByteSearch {
  /** A search reads, and ignores, up to this many bytes past its end. */
  static final int SLACK = Long.BYTES;

  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private ByteSearch() {}

  static int find(byte[] bytes, int start, int end, int wanted) {
    for (int at = start; at < end; at += Long.BYTES) {
      long hits = matches(Bytes.getLong(bytes, at), wanted);
      if (hits != 0) {
        return first(at, hits, end);
      }
    }
    return end;
  }

  static int findAny(byte[] bytes, int start, int end, int a, int b, int c) {
    for (int at = start; at < end; at += Long.BYTES) {
      long word = Bytes.getLong(bytes, at);
      long hits = matches(word, a) | matches(word, b) | matches(word, c);
      if (hits != 0) {
        return first(at, hits, end);
      }
    }
    return end;
  }

  /** Finds a quote, a backslash or a control character. */
  static int findJsonEscape(byte[] bytes, int start, int end) {
    for (int at = start; at < end; at += Long.BYTES) {
      long word = Bytes.getLong(bytes, at);
      long hits = matches(word, '"') | matches(word, '\\') | below(word, ' ');
      if (hits != 0) {
        return first(at, hits, end);
      }
    }
    return end;
  }

  /** Finds one of {@code \;|}, or any byte outside ASCII from {@code -} on. Most ids have none. */
  static int findUnusual(byte[] bytes, int start, int end) {
    for (int at = start; at < end; at += Long.BYTES) {
      long word = Bytes.getLong(bytes, at);
      // A backslash and a bar differ only in the bit of a space.
      long marks = (((word | (ONES * ' ')) ^ (ONES * '|')) - ONES) | ((word ^ (ONES * ';')) - ONES);
      long hits = ((word - ONES * '-') | word | marks) & HIGH_BITS;
      if (hits != 0) {
        return first(at, hits, end);
      }
    }
    return end;
  }

  static int findDigit(byte[] bytes, int start, int end) {
    return findDigitOrNot(bytes, start, end, HIGH_BITS);
  }

  static int findNonDigit(byte[] bytes, int start, int end) {
    return findDigitOrNot(bytes, start, end, 0);
  }

  private static int findDigitOrNot(byte[] bytes, int start, int end, long flip) {
    for (int at = start; at < end; at += Long.BYTES) {
      long values = Bytes.getLong(bytes, at) ^ (ONES * '0');
      long aboveNine = (((values & ~HIGH_BITS) + ONES * (0x80 - 10)) | values) & HIGH_BITS;
      if (aboveNine != flip) {
        return first(at, aboveNine ^ flip, end);
      }
    }
    return end;
  }

  private static long matches(long word, int wanted) {
    return below(word ^ (ONES * wanted), 1);
  }

  /** Marks the first byte that is below the bound. Later marks may be false, from the borrow. */
  private static long below(long word, int bound) {
    return (word - ONES * bound) & ~word & HIGH_BITS;
  }

  private static int first(int at, long hits, int end) {
    return Math.min(end, at + (Long.numberOfTrailingZeros(hits) >>> 3));
  }
}
