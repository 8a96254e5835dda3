package dev.permacode.spark;

import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.spark.plan.Addition;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Window;
import java.nio.LongBuffer;
import java.util.Map;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/** The values of a column of codes. */
record Decoding(Target target, Mark mark) implements Addition {
  /** Few enough that the longest values still fit in one batch. */
  private static final int WINDOW_ROWS = 1 << 13;

  @Override
  public DataType type() {
    return DataTypes.StringType;
  }

  @Override
  public void inspect(Provenance column) {
    Map<Mark, String> holders = Marks.along(column);
    holders.put(mark, "version %d of '%s'".formatted(mark.version(), target.name()));
    Mark.mergeAll(
        holders,
        gap -> {
          throw PermacodeException.invalid(gap);
        });
  }

  @Override
  public Worker start(int partition) {
    Snapshot snapshot = target.snapshotForTask(mark);
    return window -> {
      window.advance(WINDOW_ROWS);
      Strings values = snapshot.decode(codes(window), row -> Encoding.place(partition));
      return (row, into) -> {
        if (values.isNull(row)) {
          into.setNullAt(0);
        } else {
          into.write(0, values.bytes(), values.start(row), values.length(row));
        }
      };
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
