package dev.permacode.spark;

import dev.permacode.client.Decoder;
import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.spark.plan.Addition;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Window;
import java.nio.LongBuffer;
import java.util.Iterator;
import java.util.Map;
import org.apache.spark.sql.catalyst.expressions.codegen.UnsafeRowWriter;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/**
 * The values of a column of codes.
 *
 * @param assumeSame whether codes beyond the size of their file's mark are this dictionary's
 */
record Decoding(Target target, Mark mark, boolean assumeSame) implements Addition {
  private static final int WINDOW_ROWS = 1 << 13;

  @Override
  public DataType type() {
    return DataTypes.StringType;
  }

  @Override
  public void inspect(Provenance column) {
    Map<Mark, String> holders = Marks.along(column, !assumeSame);
    holders.put(mark, "version %d of '%s'".formatted(mark.version(), target.name()));
    Marks.mergeAll(holders);
  }

  @Override
  public Worker start(int partition) {
    Snapshot snapshot = target.snapshotForTask(mark);
    Decoder decoder = snapshot.decoder();
    return window -> {
      window.advance(WINDOW_ROWS);
      Codes codes = codes(window);
      snapshot.checkCodes(codes, row -> Encoding.place(partition));
      return cellsOf(decoder.decode(codes));
    };
  }

  private static Cells cellsOf(Iterator<Decoder.Part> parts) {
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
          into.write(0, values.bytes(), values.start(index), values.length(index));
        }
      }
    };
  }

  private static Codes codes(Window window) {
    LongBuffer codes = LongBuffer.allocate(window.count());
    window.forEachLong(code -> codes.put(checked(code)), () -> codes.put(Codes.NONE));
    return new Codes(codes.array());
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
