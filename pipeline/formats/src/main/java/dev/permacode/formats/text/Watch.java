package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Utf8;
import java.util.function.Consumer;

/**
 * Watches one pass over a table's rows, and shows the {@link Checks} the few that are unusual. A
 * check that must see other rows needs a line in {@link #accept}.
 */
final class Watch implements Consumer<Rows> {
  private static final int TOP_BYTES = 1024;
  private static final int CASE_BIT = 'a' ^ 'A';

  final Table table;
  final Rivals rivals;

  /** The styles that the rows so far have given a reason to try, as bits. */
  int rivalsTried;

  /** Of the values before the current one, empty ones aside. */
  long count;

  int shortest = Integer.MAX_VALUE;
  int longest;

  /** For each last byte of a column's name, in either case, a bit for the name's length. */
  private final long[] nameLengths = new long[256];

  private final byte[] onlyName;
  private final boolean isUtf8;

  Watch(Table table, Rivals rivals) {
    this.table = table;
    this.rivals = rivals;
    isUtf8 = table.file().encoding().equals(UTF_8);
    for (String name : table.names()) {
      byte[] bytes = name.getBytes(UTF_8);
      if (bytes.length > 0) {
        int last = bytes[bytes.length - 1] & 0xff;
        nameLengths[last] |= 1L << bytes.length;
        nameLengths[last ^ CASE_BIT] |= 1L << bytes.length;
      }
    }
    onlyName = table.names().size() == 1 ? table.name().getBytes(UTF_8) : OutputStyle.NOTHING;
  }

  @Override
  public void accept(Rows row) {
    int length = row.valueLength;
    boolean unusual =
        (row.rivals & ~rivalsTried) != 0
            || (length > 0
                && (isAtTop(row)
                    || row.lacksLineBreak()
                    || !isPlain(row)
                    || mayBeHeader(row)
                    || isTwiceAsLong(row)));
    if (unusual && table.file().doubts().areHeard()) {
      Checks.ofRow(this, row);
    }
    if (length > 0) {
      count++;
      shortest = Math.min(shortest, length);
      longest = Math.max(longest, length);
    }
  }

  /** Whether the row has one of the file's first two values. */
  boolean isAtTop(Rows row) {
    return count < 2 && row.rowOffset() - table.start() < TOP_BYTES;
  }

  /** As each of the values before it. */
  boolean isTwiceAsLong(Rows row) {
    return row.valueLength == 2 * longest && shortest == longest;
  }

  /** Whether the value is text with no quote, backslash, control character or mark. */
  private boolean isPlain(Rows row) {
    byte[] bytes = row.value;
    int start = row.valueStart;
    int end = start + row.valueLength;
    return ByteSearch.findUnusual(bytes, start, end) == end
        || (isUtf8
            && ByteSearch.findJsonEscape(bytes, start, end) == end
            && bytes[start] != '('
            && !ByteOrderMark.starts(bytes, start, end)
            && Utf8.isValid(bytes, start, row.valueLength));
  }

  private boolean mayBeHeader(Rows row) {
    int end = row.valueStart + row.valueLength;
    long lengths = nameLengths[row.value[end - 1] & 0xff];
    return (lengths >>> row.valueLength & 1) != 0
        || (lengths != 0
            && onlyName.length > 0
            && onlyName.length < row.valueLength
            && row.value[end - onlyName.length] == onlyName[0]);
  }
}
