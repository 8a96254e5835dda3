package dev.permacode.core.values;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;

/**
 * Finds a new random UUID that a dictionary holds in the other {@link ByteOrder}, which is no
 * chance. It looks up only ids of an order that the dictionary's spellings don't show yet, and only
 * the first few of one stream: more would show their order by themselves. Not thread-safe.
 */
public final class Twins {
  private static final int MOST_LOOKED_UP = 64;

  // In the second word of a random UUID's text in the standard order: a hyphen, and the version.
  private static final long USUAL_PLACES = 0xFFL | 0xFFL << 48;
  private static final long USUAL = '-' | (long) ('0' + ByteOrder.RANDOM) << 48;

  private final boolean showsStandard;
  private final boolean showsMicrosofts;
  private final boolean holdsRandomOnes;
  private final Function<Strings, Codes> find;
  private int left;

  /** For a dictionary with these spellings, in which {@code find} gives the codes of cells. */
  public Twins(Spellings held, Function<Strings, Codes> find) {
    this.showsStandard = ByteOrder.STANDARD.isShownBy(held);
    this.showsMicrosofts = ByteOrder.MICROSOFTS.isShownBy(held);
    this.holdsRandomOnes = held.has(ByteOrder.STANDARD.everyLevel()::contains);
    this.find = find;
    boolean isOff = held.all().contains(ByteOrder.TWIN) || ByteOrder.NEITHER.isShownBy(held);
    this.left = isOff ? 0 : MOST_LOOKED_UP;
  }

  /**
   * For another stream, from one that has scanned nothing. That is far quicker than reading the
   * spellings again.
   */
  public Twins(Twins fresh) {
    this.showsStandard = fresh.showsStandard;
    this.showsMicrosofts = fresh.showsMicrosofts;
    this.holdsRandomOnes = fresh.holdsRandomOnes;
    this.find = fresh.find;
    this.left = fresh.left;
  }

  /** Tells of the stream's first row that has a twin. */
  public void scan(Strings values, ObjIntConsumer<Spelling> found) {
    List<Integer> rows = new ArrayList<>();
    Strings pairs = new Strings();
    for (int row = 0;
        row < values.count() && left > 0;
        row = showsStandard ? skipUsual(values, row + 1) : row + 1) {
      if (!values.isNull(row) && mayBeOfANewOrder(values, row)) {
        left--;
        String cell = Cells.of(values, row);
        Optional<String> twin = twinOf(cell);
        if (twin.isPresent()) {
          rows.add(row);
          Cells.add(cell, pairs);
          Cells.add(twin.get(), pairs);
        }
      }
    }
    if (rows.isEmpty()) {
      return;
    }
    Codes codes = find.apply(pairs);
    for (int i = 0; i < rows.size(); i++) {
      if (!codes.has(2 * i) && codes.has(2 * i + 1)) {
        left = 0;
        found.accept(ByteOrder.TWIN, rows.get(i));
        return;
      }
    }
  }

  private static int skipUsual(Strings values, int from) {
    byte[] bytes = values.bytes();
    int[] offsets = values.offsets();
    int row = from;
    for (int count = values.count(); row < count; row++) {
      if (offsets[row + 1] - offsets[row] != Uuids.CHARACTERS
          || (Bytes.getLong(bytes, offsets[row] + Long.BYTES) & USUAL_PLACES) != USUAL) {
        break;
      }
    }
    return row;
  }

  /** Every row is asked, so it looks only at the two places of the version. */
  private boolean mayBeOfANewOrder(Strings values, int row) {
    byte[] bytes = values.bytes();
    int start = values.start(row);
    int length = values.length(row);
    if (length == Uuids.BYTES) {
      return bytes[start + 8] < 0 && isNew(bytes[start + 6] >> 4, bytes[start + 7] >> 4);
    } else if (length < 2 * Uuids.BYTES) {
      return false;
    }
    int id = start + Uuids.prefixLength(bytes, start, start + length);
    int at = id + (bytes[id + 8] == '-' ? 14 : 12);
    return isNew(bytes[at] - '0', bytes[at + 2] - '0');
  }

  private boolean isNew(int seventh, int eighth) {
    if (seventh == ByteOrder.RANDOM) {
      return !showsStandard && !(eighth == ByteOrder.RANDOM && showsMicrosofts);
    }
    // One in 16 UUIDs of any other version has a 4 there.
    return eighth == ByteOrder.RANDOM
        && !showsMicrosofts
        && (holdsRandomOnes || !ByteOrder.isVersion(seventh));
  }

  /** In the cell's own form. Ids that count up may be each other's twins, if the version stays. */
  private static Optional<String> twinOf(String cell) {
    return Uuids.standard(cell)
        .filter(id -> "89ab".indexOf(id.charAt(19)) >= 0 && !id.regionMatches(14, id, 16, 2))
        .map(id -> id.replaceFirst("^(..)(..)(..)(..)-(..)(..)-(..)(..)", "$4$3$2$1-$6$5-$8$7"))
        .map(id -> Uuids.write(id, Uuids.formOf(cell)));
  }
}
