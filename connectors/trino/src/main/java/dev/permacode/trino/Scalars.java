package dev.permacode.trino;

import static io.trino.spi.type.StandardTypes.BIGINT;
import static io.trino.spi.type.StandardTypes.VARBINARY;

import dev.permacode.sql.Bitmaps;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.function.ScalarFunction;
import io.trino.spi.function.SqlType;
import java.util.Optional;

/** The functions of single cells. */
public final class Scalars {
  private Scalars() {}

  @ScalarFunction("permacode_and")
  @SqlType(VARBINARY)
  public static Slice and(@SqlType(VARBINARY) Slice one, @SqlType(VARBINARY) Slice other) {
    return Slices.wrappedBuffer(Bitmaps.and(one.getBytes(), other.getBytes()));
  }

  @ScalarFunction("permacode_or")
  @SqlType(VARBINARY)
  public static Slice or(@SqlType(VARBINARY) Slice one, @SqlType(VARBINARY) Slice other) {
    return Slices.wrappedBuffer(Bitmaps.or(one.getBytes(), other.getBytes()));
  }

  @ScalarFunction("permacode_andnot")
  @SqlType(VARBINARY)
  public static Slice andNot(@SqlType(VARBINARY) Slice one, @SqlType(VARBINARY) Slice other) {
    return Slices.wrappedBuffer(Bitmaps.andNot(one.getBytes(), other.getBytes()));
  }

  @ScalarFunction("permacode_count")
  @SqlType(BIGINT)
  public static long count(@SqlType(VARBINARY) Slice bitmap) {
    return Bitmaps.count(bitmap.getBytes());
  }

  @ScalarFunction("permacode_codes")
  @SqlType("array(bigint)")
  public static Block codes(@SqlType(VARBINARY) Slice bitmap) {
    long[] codes = Bitmaps.codes(bitmap.getBytes());
    return new LongArrayBlock(codes.length, Optional.empty(), codes);
  }
}
