package dev.permacode.trino;

import static io.trino.spi.type.StandardTypes.BIGINT;
import static io.trino.spi.type.StandardTypes.VARBINARY;

import dev.permacode.sql.Bitmaps;
import dev.permacode.sql.RunningSet;
import io.airlift.slice.Slice;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.ValueBlock;
import io.trino.spi.function.AggregationFunction;
import io.trino.spi.function.AggregationState;
import io.trino.spi.function.BlockIndex;
import io.trino.spi.function.BlockPosition;
import io.trino.spi.function.CombineFunction;
import io.trino.spi.function.InputFunction;
import io.trino.spi.function.OutputFunction;
import io.trino.spi.function.SqlNullable;
import io.trino.spi.function.SqlType;
import io.trino.spi.type.VarbinaryType;
import org.jspecify.annotations.Nullable;

/** The functions of many rows. */
public final class Aggregates {
  private static final byte[] EMPTY_SET = Bitmaps.or(null, null);

  private Aggregates() {}

  /** A group that was given no cell has no set. A window goes on with the state afterwards. */
  private static void write(SetState state, byte @Nullable [] ofNothing, BlockBuilder out) {
    RunningSet set = state.get();
    SetState.write(set == null ? ofNothing : set.toBitmap(), out);
  }

  private static void merge(boolean intersects, SetState state, SetState other) {
    RunningSet more = other.get();
    if (more != null) {
      state.change(intersects, set -> set.merge(more));
    }
  }

  @AggregationFunction("permacode_bitmap_agg")
  public static final class OfCodes {
    private OfCodes() {}

    @InputFunction
    public static void input(@AggregationState SetState state, @SqlType(BIGINT) long code) {
      state.change(false, set -> set.addCode(code));
    }

    @CombineFunction
    public static void combine(@AggregationState SetState state, @AggregationState SetState other) {
      merge(false, state, other);
    }

    @SqlNullable
    @OutputFunction(VARBINARY)
    public static void output(@AggregationState SetState state, BlockBuilder out) {
      write(state, EMPTY_SET, out);
    }
  }

  @AggregationFunction("permacode_union_agg")
  public static final class Union {
    private Union() {}

    @InputFunction
    public static void input(@AggregationState SetState state, @SqlType(VARBINARY) Slice bitmap) {
      state.change(false, set -> set.addBitmap(bitmap.getBytes()));
    }

    @CombineFunction
    public static void combine(@AggregationState SetState state, @AggregationState SetState other) {
      merge(false, state, other);
    }

    @SqlNullable
    @OutputFunction(VARBINARY)
    public static void output(@AggregationState SetState state, BlockBuilder out) {
      write(state, EMPTY_SET, out);
    }
  }

  /**
   * Trino itself makes a null of a day with no rows, if a distinct aggregate stands beside the one
   * that makes the day's bitmap. So to skip a null could count too many, and to take it for the
   * empty set too few. Nulls alone give null: Trino feeds those to groups that it then drops.
   */
  @AggregationFunction("permacode_intersect_agg")
  public static final class Intersection {
    private Intersection() {}

    @InputFunction
    public static void input(
        @AggregationState SetState state,
        @SqlNullable @BlockPosition @SqlType(VARBINARY) ValueBlock bitmaps,
        @BlockIndex int position) {
      if (bitmaps.isNull(position)) {
        state.noteNull();
      } else {
        byte[] bitmap = VarbinaryType.VARBINARY.getSlice(bitmaps, position).getBytes();
        state.change(true, set -> set.addBitmap(bitmap));
      }
      refuseIfMixed(state);
    }

    @CombineFunction
    public static void combine(@AggregationState SetState state, @AggregationState SetState other) {
      if (other.hasNull()) {
        state.noteNull();
      }
      merge(true, state, other);
      refuseIfMixed(state);
    }

    private static void refuseIfMixed(SetState state) {
      if (state.hasNull() && state.get() != null) {
        throw new TrinoException(
            StandardErrorCode.INVALID_FUNCTION_ARGUMENT,
            "permacode_intersect_agg was given both bitmaps and nulls, and in Trino a null may be the bitmap of no rows."
                + " To take a null for the empty set, give it permacode_or(bitmap, NULL)."
                + " To leave such rows out, add WHERE bitmap IS NOT NULL, or outside a window FILTER (WHERE bitmap IS NOT NULL).");
      }
    }

    @SqlNullable
    @OutputFunction(VARBINARY)
    public static void output(@AggregationState SetState state, BlockBuilder out) {
      write(state, null, out);
    }
  }
}
