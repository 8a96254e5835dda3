package dev.permacode.spark;

import dev.permacode.client.Decoder;
import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.IdMatch;
import dev.permacode.spark.plan.Addition;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Window;
import java.nio.LongBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Iterator;
import java.util.List;
import org.apache.hadoop.io.Text;
import org.apache.spark.sql.catalyst.expressions.codegen.UnsafeRowWriter;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.jspecify.annotations.Nullable;

/**
 * The values of a column of codes.
 *
 * @param erasures differs once values may have been erased, so that no older cache is used
 * @param assumeSame whether the user has vouched for all of the session's codes
 */
record Decoding(
    Target target,
    Mark mark,
    long erasures,
    String column,
    boolean assumeSame,
    boolean isBinary,
    Beside beside)
    implements Addition {
  private static final int WINDOW_ROWS = 1 << 13;

  /** What the codes are held against. */
  enum Beside {
    NOTHING,
    /** The values in their rows, where those are not blank. */
    SOME_VALUES,
    /** A value in each row, since their mark is a copy and proves nothing. */
    EVERY_VALUE
  }

  @Override
  public DataType type() {
    return isBinary ? DataTypes.BinaryType : DataTypes.StringType;
  }

  Decoding with(Beside other) {
    return new Decoding(target, mark, erasures, column, assumeSame, isBinary, other);
  }

  @Override
  public Inspection inspect(Provenance cells) {
    Evidence evidence = Evidence.of(cells);
    if (assumeSame && !evidence.doubts().isEmpty()) {
      evidence.addShown(cells);
    }
    evidence.checkMixesWith(mark, target.name());
    List<String> doubts = beside == Beside.NOTHING ? evidence.doubts() : evidence.caveats();
    if (!assumeSame && !doubts.isEmpty()) {
      throw unverified(doubts.get(0));
    }
    boolean restsOnValues = beside != Beside.NOTHING && !evidence.copies().isEmpty();
    return new Inspection(restsOnValues ? with(Beside.EVERY_VALUE) : this, evidence.files());
  }

  private PermacodeException unverified(String reason) {
    return PermacodeException.invalid(
        ("The codes in column '%1$s' are not verified, since %2$s. If you know that they are"
                + " those of '%3$s', decode snapshot.vouch(frame, \"%1$s\") instead.")
            .formatted(column, reason, target.name()));
  }

  @Override
  public Worker start(int partition) {
    Snapshot snapshot = target.snapshotForTask(mark);
    Decoder decoder = snapshot.decoder();
    return window -> {
      Codes codes = nextCodes(window, beside != Beside.NOTHING, snapshot, partition);
      Strings given = beside == Beside.NOTHING ? null : window.valuesOfPairs();
      return cellsOf(decoder.decode(codes), given, partition);
    };
  }

  private Cells cellsOf(Iterator<Decoder.Part> parts, @Nullable Strings given, int partition) {
    return new Cells() {
      private Strings values = parts.next().values();
      private int rowsBefore;

      @Override
      public void write(int row, UnsafeRowWriter into) {
        if (row - rowsBefore == values.count()) {
          rowsBefore = row;
          values = parts.next().values();
        }
        int index = row - rowsBefore;
        if (values.isNull(index)) {
          into.setNullAt(0);
        } else {
          if (given != null && !agree(given, row, values, index)) {
            throw unverified(
                "one in partition %d is not the code of the value beside it".formatted(partition));
          }
          if (!isBinary) {
            requireText(values, index, partition);
          }
          into.write(0, values.bytes(), values.start(index), values.length(index));
        }
      }
    };
  }

  private boolean agree(Strings given, int row, Strings decoded, int index) {
    return (given.length(row) == 0 && beside == Beside.SOME_VALUES)
        || IdMatch.byAnyKind(given, row, decoded, index);
  }

  /** Spark replaces any other bytes in a string, and so makes one value of several. */
  private static void requireText(Strings values, int index, int partition) {
    try {
      Text.decode(values.bytes(), values.start(index), values.length(index), /* replace= */ false);
    } catch (CharacterCodingException e) {
      throw PermacodeException.invalid(
          "A value in partition %d is not UTF-8. Get its bytes with decodeBinary, binary=True in Python, or permacode_decode_binary."
              .formatted(partition));
    }
  }

  /** Moves the window on. It fails on a code that is not in use in the version. */
  static Codes nextCodes(Window window, boolean isOfPairs, Snapshot snapshot, int partition) {
    window.advance(WINDOW_ROWS);
    LongBuffer cells = LongBuffer.allocate(window.count());
    window.forEachLong(isOfPairs, code -> cells.put(checked(code)), () -> cells.put(Codes.NONE));
    Codes codes = new Codes(cells.array());
    snapshot.checkCodes(codes, row -> Encoding.place(partition));
    return codes;
  }

  private static long checked(long code) {
    if (code == Codes.NONE) {
      throw new PermacodeException(
          PermacodeException.Kind.MISSING, "0 is not a code: codes start at 1.");
    }
    return code;
  }

  @Override
  public String toString() {
    return "decode at version %d of %s".formatted(mark.version(), target.name());
  }
}
