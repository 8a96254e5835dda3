package dev.permacode.pipeline.tasks;

import dev.permacode.core.env.Spool;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.Framing;
import dev.permacode.formats.ReadOptions;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Provenance;
import dev.permacode.pipeline.counts.BitmapTables;
import dev.permacode.pipeline.counts.GroupKeys;
import dev.permacode.pipeline.counts.GroupedSets;
import dev.permacode.pipeline.counts.Grouping;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Question;
import dev.permacode.pipeline.counts.TableGrouping;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How files are read into a bitmap for each group.
 *
 * @param isOfTables whether they hold bitmaps, and not codes
 */
public record BitmapInput(
    @Nullable String column,
    List<String> by,
    Framing framing,
    boolean exact,
    Merging merging,
    boolean isOfTables) {

  /** Files that are ready to be read. */
  public record Opened(
      List<Column> files,
      @Nullable NamedMark origin,
      GroupKeys keys,
      Parallel.Pending<GroupedSets> read) {}

  public Opened open(Inputs inputs, Spool spool, Task.Means means)
      throws IOException, InterruptedException {
    ReadOptions options = new ReadOptions(framing, () -> ValueKind.BYTES, exact);
    if (isOfTables) {
      means.progress().show("Reading");
      BitmapTables tables = new BitmapTables(inputs, column, Question.EVERY_ROW, merging);
      NamedMark origin = tables.origins().merge(merging.assumeSame());
      GroupKeys keys = new GroupKeys(inputs.files(), by, options, merging);
      return new Opened(
          tables.columns(),
          origin,
          keys,
          () -> TableGrouping.read(tables, keys, spool, means.memoryBytes()));
    }
    List<Column> codes = Column.open(inputs.checked(), column, options);
    NamedMark origin = Provenance.ofCodes(codes, options).merge(merging.assumeSame());
    GroupKeys keys = new GroupKeys(inputs.files(), by, options, merging);
    means.progress().show("Reading", () -> Column.bytesRead(codes), Column.totalBytes(codes));
    return new Opened(
        codes, origin, keys, () -> Grouping.read(codes, keys, spool, means.memoryBytes()));
  }
}
