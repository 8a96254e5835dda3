package dev.permacode.trino;

import static io.trino.spi.type.VarbinaryType.VARBINARY;

import dev.permacode.sql.RunningSet;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.AccumulatorState;
import io.trino.spi.function.AccumulatorStateFactory;
import io.trino.spi.function.AccumulatorStateMetadata;
import io.trino.spi.function.AccumulatorStateSerializer;
import io.trino.spi.type.Type;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The current group's set, in an aggregate. */
@AccumulatorStateMetadata(
    stateFactoryClass = SetState.Factory.class,
    stateSerializerClass = SetState.Serializer.class)
public interface SetState extends AccumulatorState {
  @Nullable RunningSet get();

  /** A group's first change makes its set. */
  void change(boolean intersects, Consumer<RunningSet> change);

  /** Whether the group has been given a null. Only an intersection notes them. */
  boolean hasNull();

  void noteNull();

  void clear();

  static void write(byte @Nullable [] cell, BlockBuilder out) {
    if (cell == null) {
      out.appendNull();
    } else {
      VARBINARY.writeSlice(out, Slices.wrappedBuffer(cell));
    }
  }

  final class Factory implements AccumulatorStateFactory<SetState> {
    @Override
    public SetState createSingleState() {
      return new GroupSets();
    }

    @Override
    public SetState createGroupedState() {
      return new GroupSets();
    }
  }

  /** A state that has only nulls travels as no bytes, which no bitmap does. */
  final class Serializer implements AccumulatorStateSerializer<SetState> {
    @Override
    public Type getSerializedType() {
      return VARBINARY;
    }

    @Override
    public void serialize(SetState state, BlockBuilder out) {
      RunningSet set = state.get();
      byte[] ofNoSet = state.hasNull() ? new byte[0] : null;
      write(set == null ? ofNoSet : set.toBitmap(), out);
    }

    @Override
    public void deserialize(Block block, int index, SetState state) {
      state.clear();
      byte[] cell = VARBINARY.getSlice(block, index).getBytes();
      if (cell.length == 0) {
        state.noteNull();
      } else {
        state.change(false, set -> set.addBitmap(cell));
      }
    }
  }
}
