package dev.permacode.client.load;

import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Strides;
import dev.permacode.core.strings.Strings;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of one stream. At first it holds their strings, grouped by partition; once its
 * wave has been deduplicated, only each row's position among the wave's distinct strings.
 */
public final class Chunk {
  static final int NULL_ROW = -1;

  /** A power of two. */
  static final int MAX_ROWS = 1 << 17;

  /**
   * A slot is one stored key, which several rows may share.
   *
   * @param places each slot's place in its shard, until the wave puts its position there
   * @param partitionStarts the first slot of each partition, and then the number of slots
   */
  record Contents(Strings keys, int[] places, int[] partitionStarts, int[] slotOfRow) {
    long bytes() {
      return keys.bytes().length
          + 8L * places.length
          + 4L * partitionStarts.length
          + 4L * slotOfRow.length;
    }
  }

  /** Fills an array with the codes of the rows from one on. */
  public interface Reader {
    void read(int firstRow, long[] into);
  }

  private final int rows;
  private OptionalInt firstMiss = OptionalInt.empty();
  private @Nullable Supplier<int[]> positionOfRow;
  private @Nullable Supplier<Reader> codes;

  Chunk(int rows) {
    this.rows = rows;
  }

  public int rows() {
    return rows;
  }

  void keepPositions(Contents contents, Spool spool) {
    int[] positions = contents.slotOfRow();
    Strides.over(rows, (from, to) -> follow(positions, from, to, contents.places()));
    positionOfRow = spool.keep(positions);
  }

  /** Replaces each slot in a range with what the table has for it. */
  static void follow(int[] slots, int from, int to, int[] table) {
    for (int row = from; row < to; row++) {
      slots[row] = slots[row] == NULL_ROW ? NULL_ROW : table[slots[row]];
    }
  }

  /** Call it before {@link #useCodes}, if the wave has a string with no code. */
  void findMiss(WaveCodes waveCodes) {
    int[] positions = Objects.requireNonNull(positionOfRow).get();
    firstMiss =
        IntStream.range(0, rows)
            .filter(row -> positions[row] != NULL_ROW && waveCodes.isMiss(positions[row]))
            .findFirst();
  }

  /** The first row that has a string and no code. */
  public OptionalInt firstMiss() {
    return firstMiss;
  }

  /** Looks the rows up in the wave's codes when they are asked for. */
  void useCodes(WaveCodes waveCodes) {
    Supplier<int[]> stored = Objects.requireNonNull(positionOfRow);
    positionOfRow = null;
    codes =
        () -> {
          int[] positions = stored.get();
          return (firstRow, into) -> waveCodes.gather(positions, firstRow, into);
        };
  }

  /** Looks the rows up now, so that the wave's codes need not be kept. */
  void storeCodes(Spool spool) {
    long[] all = new long[rows];
    takeCodes().read(0, all);
    Supplier<byte[]> stored = spool.keep(PackedCodes.pack(all));
    codes =
        () -> {
          byte[] packed = stored.get();
          return (firstRow, into) ->
              PackedCodes.unpackRange(packed, firstRow, into, 0, into.length);
        };
  }

  public Reader takeCodes() {
    Supplier<Reader> ready = codes;
    if (ready == null) {
      throw new IllegalStateException("Codes can be read only after a commit that asked for them.");
    }
    Reader reader = ready.get();
    codes = null;
    return reader;
  }
}
