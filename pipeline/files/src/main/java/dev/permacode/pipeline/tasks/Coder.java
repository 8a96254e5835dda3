package dev.permacode.pipeline.tasks;

import dev.permacode.client.Crew;
import dev.permacode.client.Load;
import dev.permacode.client.Snapshot;
import dev.permacode.core.values.Reading;
import dev.permacode.formats.Framing;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Table;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.Output;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves a task's rows: in this process, or on workers. The task itself chooses the files, commits,
 * and publishes the outputs.
 */
public interface Coder extends AutoCloseable {
  /** Gives a task its coder. */
  @FunctionalInterface
  interface Maker {
    Coder make(Work work, Task.Means means) throws IOException, InterruptedException;
  }

  /**
   * A task's files, and how they were opened.
   *
   * @param columns each target's, in every file
   * @param tables none if nothing is to be written
   * @param listsInvalid whether the output is to have a list of the invalid rows
   */
  record Work(
      List<Target> targets,
      List<List<Column>> columns,
      List<Table> tables,
      Framing framing,
      boolean exact,
      boolean listsInvalid) {
    /** Of each target's codes. */
    public List<NamedMark> originsOf(List<Snapshot> snapshots) {
      return IntStream.range(0, targets.size())
          .mapToObj(i -> new NamedMark(targets.get(i).name(), snapshots.get(i).mark()))
          .toList();
    }
  }

  /** Of one column. Misses are known once the codes are written. */
  record RowCounts(long rows, long nulls, long invalid, long misses) {
    public static final RowCounts NONE = new RowCounts(0, 0, 0, 0);

    public RowCounts plus(RowCounts other) {
      return new RowCounts(
          rows + other.rows, nulls + other.nulls, invalid + other.invalid, misses + other.misses);
    }
  }

  /** Reads the values for these loads, which go by their dictionaries' names. */
  void read(Map<String, Load> loads) throws IOException, InterruptedException;

  /** May write what needs no codes, while the values are read and committed. */
  default void beginWriting(Output out) {}

  /** What that dictionary's load must be committed with. */
  Crew crewOf(String dictionary);

  /** Once those have committed. Returns where the invalid rows are listed, if they are. */
  @Nullable String writeCodes(Output out, List<NamedMark> origins)
      throws IOException, InterruptedException;

  /** Reads, looks up in each target's snapshot, and writes. It returns the same. */
  @Nullable String encode(
      Output out, List<Snapshot> snapshots, Reading reading, boolean missesAreNull)
      throws IOException, InterruptedException;

  void decode(Output out, List<Snapshot> snapshots, boolean assumeSame)
      throws IOException, InterruptedException;

  RowCounts countsOf(int target);

  @Override
  void close();
}
