package dev.permacode.trino;

import dev.permacode.sql.RunningSet;
import io.trino.spi.function.GroupedAccumulatorState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Each group's set, and the memory that Trino holds against the query's limit for them. */
final class GroupSets implements SetState, GroupedAccumulatorState {
  private @Nullable RunningSet[] sets = new RunningSet[1];
  private final BitSet withNulls = new BitSet();
  private int group;
  private long bytes;

  @Override
  public void setGroupId(int id) {
    group = id;
  }

  @Override
  public void ensureCapacity(int groups) {
    if (groups > sets.length) {
      sets = Arrays.copyOf(sets, Math.max(groups, 2 * sets.length));
    }
  }

  @Override
  public @Nullable RunningSet get() {
    return sets[group];
  }

  @Override
  public void change(boolean intersects, Consumer<RunningSet> change) {
    RunningSet set = sets[group];
    dropSet();
    set = set == null ? new RunningSet(intersects) : set;
    change.accept(set);
    sets[group] = set;
    bytes += set.mostBytes();
  }

  @Override
  public boolean hasNull() {
    return withNulls.get(group);
  }

  @Override
  public void noteNull() {
    withNulls.set(group);
  }

  @Override
  public void clear() {
    withNulls.clear(group);
    dropSet();
  }

  private void dropSet() {
    RunningSet set = sets[group];
    bytes -= set == null ? 0 : set.mostBytes();
    sets[group] = null;
  }

  @Override
  public long getEstimatedSize() {
    return bytes + (long) Long.BYTES * sets.length;
  }
}
