package dev.permacode.trino;

import static io.trino.spi.type.StandardTypes.BIGINT;
import static io.trino.spi.type.StandardTypes.VARBINARY;

import dev.permacode.sql.RunningSet;
import io.airlift.slice.Slice;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.AggregationFunction;
import io.trino.spi.function.AggregationState;
import io.trino.spi.function.CombineFunction;
import io.trino.spi.function.InputFunction;
import io.trino.spi.function.OutputFunction;
import io.trino.spi.function.SqlNullable;
import io.trino.spi.function.SqlType;

/** The functions of many rows. */
public final class Aggregates {
  private Aggregates() {}

  private static void write(boolean intersects, SetState state, BlockBuilder out) {
    // A group whose cells were all null has no set yet.
    state.change(intersects, set -> {});
    new SetState.Serializer().serialize(state, out);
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
      write(false, state, out);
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
      write(false, state, out);
    }
  }

  @AggregationFunction("permacode_intersect_agg")
  public static final class Intersection {
    private Intersection() {}

    @InputFunction
    public static void input(@AggregationState SetState state, @SqlType(VARBINARY) Slice bitmap) {
      state.change(true, set -> set.addBitmap(bitmap.getBytes()));
    }

    @CombineFunction
    public static void combine(@AggregationState SetState state, @AggregationState SetState other) {
      merge(true, state, other);
    }

    @SqlNullable
    @OutputFunction(VARBINARY)
    public static void output(@AggregationState SetState state, BlockBuilder out) {
      write(true, state, out);
    }
  }
}
