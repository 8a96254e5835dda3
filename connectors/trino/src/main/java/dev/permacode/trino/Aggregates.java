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

/** The functions of many rows. Each inherits the methods that they share, for Trino to find. */
public class Aggregates {
  private Aggregates() {}

  @SqlNullable
  @OutputFunction(VARBINARY)
  public static void output(@AggregationState SetState state, BlockBuilder out) {
    new SetState.Serializer().serialize(state, out);
  }

  private static void merge(boolean intersects, SetState state, SetState other) {
    RunningSet more = other.get();
    if (more != null) {
      state.change(intersects, set -> set.merge(more));
    }
  }

  @AggregationFunction("permacode_bitmap_agg")
  public static final class OfCodes extends Aggregates {
    @InputFunction
    public static void input(@AggregationState SetState state, @SqlType(BIGINT) long code) {
      state.change(false, set -> set.addCode(code));
    }

    @CombineFunction
    public static void combine(@AggregationState SetState state, @AggregationState SetState other) {
      merge(false, state, other);
    }
  }

  @AggregationFunction("permacode_union_agg")
  public static final class Union extends Aggregates {
    @InputFunction
    public static void input(@AggregationState SetState state, @SqlType(VARBINARY) Slice bitmap) {
      state.change(false, set -> set.addBitmap(bitmap.getBytes()));
    }

    @CombineFunction
    public static void combine(@AggregationState SetState state, @AggregationState SetState other) {
      merge(false, state, other);
    }
  }

  @AggregationFunction("permacode_intersect_agg")
  public static final class Intersection extends Aggregates {
    @InputFunction
    public static void input(@AggregationState SetState state, @SqlType(VARBINARY) Slice bitmap) {
      state.change(true, set -> set.addBitmap(bitmap.getBytes()));
    }

    @CombineFunction
    public static void combine(@AggregationState SetState state, @AggregationState SetState other) {
      merge(true, state, other);
    }
  }
}
