package dev.permacode.trino;

import static io.trino.spi.type.StandardTypes.BIGINT;
import static io.trino.spi.type.StandardTypes.VARBINARY;

import dev.permacode.sql.Bitmaps;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.RowBlock;
import io.trino.spi.block.VariableWidthBlockBuilder;
import io.trino.spi.function.ScalarFunction;
import io.trino.spi.function.SqlNullable;
import io.trino.spi.function.SqlType;
import io.trino.spi.type.VarbinaryType;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The functions of single cells. */
public final class Scalars {
  private Scalars() {}

  @ScalarFunction("permacode_and")
  @SqlType(VARBINARY)
  public static Slice and(
      @SqlNullable @SqlType(VARBINARY) @Nullable Slice one,
      @SqlNullable @SqlType(VARBINARY) @Nullable Slice other) {
    return Slices.wrappedBuffer(Bitmaps.and(bytesOf(one), bytesOf(other)));
  }

  @ScalarFunction("permacode_or")
  @SqlType(VARBINARY)
  public static Slice or(
      @SqlNullable @SqlType(VARBINARY) @Nullable Slice one,
      @SqlNullable @SqlType(VARBINARY) @Nullable Slice other) {
    return Slices.wrappedBuffer(Bitmaps.or(bytesOf(one), bytesOf(other)));
  }

  @ScalarFunction("permacode_andnot")
  @SqlType(VARBINARY)
  public static Slice andNot(
      @SqlNullable @SqlType(VARBINARY) @Nullable Slice one,
      @SqlNullable @SqlType(VARBINARY) @Nullable Slice other) {
    return Slices.wrappedBuffer(Bitmaps.andNot(bytesOf(one), bytesOf(other)));
  }

  @ScalarFunction("permacode_count")
  @SqlType(BIGINT)
  public static long count(@SqlNullable @SqlType(VARBINARY) @Nullable Slice bitmap) {
    return Bitmaps.count(bytesOf(bitmap));
  }

  @ScalarFunction("permacode_codes")
  @SqlType("array(bigint)")
  public static Block codes(@SqlNullable @SqlType(VARBINARY) @Nullable Slice bitmap) {
    long[] codes = Bitmaps.codes(bytesOf(bitmap));
    return new LongArrayBlock(codes.length, Optional.empty(), codes);
  }

  @ScalarFunction("permacode_split")
  @SqlType("array(row(part bigint, bitmap varbinary))")
  public static Block split(@SqlNullable @SqlType(VARBINARY) @Nullable Slice bitmap) {
    List<Bitmaps.Part> parts = Bitmaps.split(bytesOf(bitmap));
    BlockBuilder bitmaps = new VariableWidthBlockBuilder(null, parts.size(), 0);
    parts.forEach(
        it -> VarbinaryType.VARBINARY.writeSlice(bitmaps, Slices.wrappedBuffer(it.bitmap())));
    long[] numbers = parts.stream().mapToLong(Bitmaps.Part::number).toArray();
    return RowBlock.fromFieldBlocks(
        parts.size(),
        new Block[] {
          new LongArrayBlock(numbers.length, Optional.empty(), numbers), bitmaps.build()
        });
  }

  private static byte @Nullable [] bytesOf(@Nullable Slice cell) {
    return cell == null ? null : cell.getBytes();
  }
}
