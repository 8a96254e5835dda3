package dev.permacode.formats.text;

import dev.permacode.core.strings.Strings;
import java.util.Arrays;

/** What a column's values look like, empty ones aside, so that one can be held against the rest. */
final class ValueProfile {
  static final int ENOUGH_VALUES = 20;

  /** Values this long don't share a length by chance. */
  static final int LONG_VALUE_BYTES = 8;

  private static final String HEX = "0123456789abcdefABCDEF";

  private long count;
  private long[] byLength = new long[64];
  private final long[] byFirstByte = new long[256];

  // Only whether there is just one matters, so these stop at two.
  private long words;
  private long numbers;
  private long nonAddresses;

  void add(Rows row) {
    count++;
    int length = Math.min(row.valueLength, Strings.MAX_VALUE_BYTES);
    makeRoom(length + 1);
    byLength[length]++;
    byFirstByte[row.value[row.valueStart] & 0xff]++;
    words += words < 2 && isWord(row) ? 1 : 0;
    numbers += numbers < 2 && isNumber(row) ? 1 : 0;
    nonAddresses += nonAddresses < 2 && !isAddress(row) ? 1 : 0;
  }

  void add(ValueProfile other) {
    count += other.count;
    makeRoom(other.byLength.length);
    Arrays.setAll(byLength, length -> byLength[length] + other.ofLength(length));
    Arrays.setAll(byFirstByte, first -> byFirstByte[first] + other.byFirstByte[first]);
    words += other.words;
    numbers += other.numbers;
    nonAddresses += other.nonAddresses;
  }

  private void makeRoom(int lengths) {
    if (byLength.length < lengths) {
      byLength = Arrays.copyOf(byLength, Math.max(lengths, 2 * byLength.length));
    }
  }

  long count() {
    return count;
  }

  long ofLength(int length) {
    return length < byLength.length ? byLength[length] : 0;
  }

  long noLongerThan(int length) {
    return Arrays.stream(byLength).limit(length + 1L).sum();
  }

  /** Whether nearly all values have this length, and not by chance. Junk may be among them. */
  boolean isUsualLength(int length, long exceptions) {
    return length >= LONG_VALUE_BYTES
        && ofLength(length) > 1
        && 10 * ofLength(length) >= 9 * (count - exceptions);
  }

  boolean hasUsualLength(long exceptions) {
    for (int length = 0; length < byLength.length; length++) {
      if (isUsualLength(length, exceptions)) {
        return true;
      }
    }
    return false;
  }

  /** How many values start with that byte, or with any hex digit if it is one. */
  long startingLike(int first) {
    return HEX.indexOf(first) < 0
        ? byFirstByte[first]
        : HEX.chars().mapToLong(digit -> byFirstByte[digit]).sum();
  }

  boolean hasOneWord() {
    return words == 1;
  }

  boolean hasOneNumber() {
    return numbers == 1;
  }

  boolean hasOneNonAddress() {
    return nonAddresses == 1;
  }

  /** Whether the value has neither a digit nor an at sign. */
  static boolean isWord(Rows row) {
    int end = row.valueStart + row.valueLength;
    return ByteSearch.findDigit(row.value, row.valueStart, end) == end
        && ByteSearch.find(row.value, row.valueStart, end, '@') == end;
  }

  private static boolean isNumber(Rows row) {
    int end = row.valueStart + row.valueLength;
    return ByteSearch.findNonDigit(row.value, row.valueStart, end) == end;
  }

  /** Whether the value has an at sign, then a point, and then at least two bytes. */
  static boolean isAddress(Rows row) {
    int end = row.valueStart + row.valueLength;
    int at = ByteSearch.find(row.value, row.valueStart, end, '@');
    return ByteSearch.find(row.value, at, end, '.') + 2 < end;
  }
}
