package dev.permacode.iceberg.commands;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.client.tables.TableMark;
import dev.permacode.formats.Formats;
import dev.permacode.formats.TableFields;
import dev.permacode.iceberg.mirror.Bound;
import dev.permacode.iceberg.mirror.MirroredTable;
import dev.permacode.iceberg.mirror.TargetShape;
import dev.permacode.iceberg.mirror.UnitOrder;
import dev.permacode.iceberg.mirror.View;
import dev.permacode.iceberg.rows.UnitOutlet;
import dev.permacode.iceberg.rows.WrittenFile;
import dev.permacode.pipeline.columns.EntriesOfCodes;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.tasks.Task;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * A dictionary as a table of value and code. A unit is a fixed range of its strings, so a run
 * writes only the last range and the new ones, unless something has been erased.
 */
public final class ExportView implements View<ExportView.Range> {
  private static final long STRINGS_IN_A_FILE = 1 << 21;

  /** About what a string and its code take. */
  private static final int BYTES_FOR_A_STRING = 40;

  private static final List<TableFields.NewField> FIELDS =
      List.of(
          new TableFields.NewField(Formats.EXPORTED_VALUES, 1, TableFields.Kind.TEXT),
          new TableFields.NewField(Formats.EXPORTED_CODES, 2, TableFields.Kind.LONG));
  private static final Schema SCHEMA =
      new Schema(
          NestedField.optional(1, Formats.EXPORTED_VALUES, Types.StringType.get()),
          NestedField.optional(2, Formats.EXPORTED_CODES, Types.LongType.get()));

  /** With the version that the table now has, and how many strings were written. */
  public record Outcome(TableRun.Report table, long version, long rows) {}

  /** The strings from the one at index {@code from} until just before {@code to}. */
  record Range(long from, long to) implements View.Unit {
    @Override
    public String key() {
      return from + "-" + to;
    }

    @Override
    public long bytes() {
      return (to - from) * BYTES_FOR_A_STRING;
    }

    @Override
    public PartitionSpec spec() {
      return PartitionSpec.unpartitioned();
    }

    @Override
    public StructLike partition() {
      return new PartitionKey(spec(), SCHEMA);
    }

    @Override
    public long mostRows() {
      return to - from;
    }
  }

  private final TableRun run;
  private final Snapshot snapshot;
  private final long lastErasure;
  private final LongAdder rows;

  private ExportView(TableRun run, Dictionary dictionary, LongAdder rows) {
    this.run = run;
    this.rows = rows;
    snapshot = dictionary.latest();
    lastErasure = dictionary.lastErasure();
  }

  public static Outcome run(TableRun run, Dictionary dictionary) {
    LongAdder rows = new LongAdder();
    AtomicLong version = new AtomicLong();
    TableRun.Report report =
        run.mirror(
            _ -> {
              ExportView view = new ExportView(run, dictionary, rows);
              version.set(view.snapshot.version());
              return view;
            });
    return new Outcome(report, version.get(), rows.sum());
  }

  @Override
  public String recipe() {
    return "export";
  }

  @Override
  public TargetShape shape() {
    return new TargetShape(
        2, SCHEMA, PartitionSpec.unpartitioned(), MirroredTable.codeFields(List.of(2)));
  }

  @Override
  public Map<String, String> summary() {
    return Map.of("permacode.strings", Long.toString(snapshot.count()));
  }

  @Override
  public Bound bound() {
    return Bound.ALL;
  }

  @Override
  public TableMark mark() {
    return TableMark.of(snapshot.mark());
  }

  @Override
  public List<Long> lastErasures() {
    return List.of(lastErasure);
  }

  @Override
  public List<Range> units() {
    long count = snapshot.count();
    return LongStream.iterate(0, from -> from < count, from -> from + STRINGS_IN_A_FILE)
        .mapToObj(from -> new Range(from, Math.min(count, from + STRINGS_IN_A_FILE)))
        .toList();
  }

  @Override
  public Made make(List<UnitOrder<Range>> orders) {
    UnitOutlet outlet =
        new UnitOutlet(
            orders.getFirst().target(),
            FIELDS,
            (_, file, _) -> orders.get(file).location(0, 1, mark().stamp()));
    List<WrittenFile> written =
        TableRun.unchecked(
            () -> run.pipeline().run(means -> write(orders, outlet, means), run.progress()));
    PartitionSpec spec = orders.getFirst().spec();
    return new Made(
        written.stream()
            .map(
                file ->
                    file.describe(
                        spec,
                        new PartitionKey(spec, SCHEMA),
                        FIELDS,
                        WrittenFile.NOTHING_COPIED,
                        SCHEMA))
            .toList(),
        mark());
  }

  private List<WrittenFile> write(
      List<UnitOrder<Range>> orders, UnitOutlet outlet, Task.Means means)
      throws IOException, InterruptedException {
    List<OutputPlan.File> files =
        orders.stream()
            .map(
                order ->
                    new OutputPlan.File(
                        order.unit().key() + ".parquet", List.of(), OutputPlan.NewColumns.NONE))
            .toList();
    long before = rows.sum();
    means
        .progress()
        .show(
            "Exporting",
            () -> rows.sum() - before,
            orders.stream().mapToLong(it -> it.unit().to - it.unit().from).sum());
    try (Output out = outlet.open(new OutputPlan(Job.of("export"), files), means.cores())) {
      out.write(
          snapshot.mark(),
          (file, to) -> {
            Range range = orders.get(file).unit();
            return EntriesOfCodes.export(
                files.get(file).name(),
                to,
                snapshot.forExport(),
                snapshot.codes(range.from, range.to),
                rows);
          });
    }
    return outlet.written();
  }
}
