package dev.permacode.iceberg.commands;

import dev.permacode.core.PermacodeException;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.catalog.TableName;
import dev.permacode.iceberg.mirror.Bound;
import dev.permacode.iceberg.mirror.FileForFileView;
import dev.permacode.iceberg.mirror.Mirror;
import dev.permacode.iceberg.mirror.MirroredTable;
import dev.permacode.iceberg.mirror.View;
import dev.permacode.iceberg.rows.TableColumn;
import dev.permacode.iceberg.rows.TableInputs;
import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.tasks.Coder;
import dev.permacode.pipeline.tasks.LocalCoder;
import dev.permacode.pipeline.tasks.Target;
import dev.permacode.pipeline.tasks.Task;
import dev.permacode.store.Location;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * Loads, encodes or decodes some columns of a table into another. Each step of the mirror is one of
 * the tasks that the command would run on a folder.
 *
 * @param <R> what such a task returns
 */
public final class TableCoding<R> {
  public enum Work {
    LOAD,
    ENCODE,
    DECODE
  }

  /**
   * Makes the command's task for some of the source's files. With no outlet, it is to write none.
   */
  @FunctionalInterface
  public interface Tasks<R> {
    Task<R> of(DatasetSource files, List<Target> targets, @Nullable Outlet outlet);
  }

  private static final Set<Type.TypeID> TYPES_OF_IDS =
      EnumSet.of(
          Type.TypeID.STRING,
          Type.TypeID.INTEGER,
          Type.TypeID.LONG,
          Type.TypeID.UUID,
          Type.TypeID.BINARY,
          Type.TypeID.FIXED,
          Type.TypeID.DECIMAL,
          Type.TypeID.FLOAT,
          Type.TypeID.DOUBLE);

  final TableRun run;
  final Work work;
  final String options;
  final boolean dropsValues;
  final Tasks<R> tasks;
  final List<Target> targets;
  final List<R> results = new ArrayList<>();

  private final TableName source;
  private final List<Integer> columnIds;
  private final Bound bound;
  final int timeField;

  /**
   * Finds the columns by their names, so that a rename during the run does no harm.
   *
   * @param options those that change what is written, as text
   */
  public TableCoding(
      TableRun run,
      Work work,
      TableName source,
      List<Target> targets,
      String options,
      boolean dropsValues,
      Tasks<R> tasks) {
    this.run = run;
    this.work = work;
    this.source = source;
    this.targets = targets;
    this.options = options;
    this.dropsValues = dropsValues;
    this.tasks = tasks;
    PinnedTable table = run.catalogs().load(source);
    columnIds =
        IntStream.range(0, targets.size())
            .mapToObj(
                i ->
                    checked(
                            TableColumn.named(
                                table, targets.get(i).column(), i == 0 ? "--column" : "--also"))
                        .id())
            .toList();
    Optional<TimePartition> found = timesOf(table);
    timeField = found.map(times -> times.column().fieldId()).orElse(0);
    if (run.since().isAll()) {
      bound = Bound.ALL;
    } else {
      TimePartition times =
          found.orElseThrow(
              () ->
                  PermacodeException.invalid(
                      "%s is not partitioned by a date or a timestamp, so it takes no --since. Leave that out, and the output will be an exact copy."
                          .formatted(source)));
      bound =
          run.since()
              .boundOf(
                  times.column().fieldId(), times.column().type(), times.grain(), Instant.now());
    }
  }

  private TableColumn checked(TableColumn column) {
    if (work == Work.DECODE) {
      var _ = CodedSource.markOf(column);
    } else if (new MirroredTable(column.table()).markOfField(column.id()).isPresent()) {
      throw column.refusal("holds codes, and not values. Check the table and --column.");
    } else if (!TYPES_OF_IDS.contains(column.field().type().typeId())) {
      throw column.refusal(
          "has the type "
              + column.field().type()
              + ". Use a column of strings, integers or UUIDs.");
    }
    return column;
  }

  /**
   * The target's older files may not be partitioned by a finer column that the source has gained.
   */
  private Optional<TimePartition> timesOf(PinnedTable table) {
    PartitionSpec spec = table.metadata().spec();
    return run.catalogs()
        .of(run.target())
        .find(run.target())
        .flatMap(target -> TimePartition.of(spec, new MirroredTable(target).timeField()))
        .or(() -> TimePartition.of(spec).stream().findFirst());
  }

  private View<FileForFileView.SourceFile> view(UnaryOperator<PinnedTable> held) {
    PinnedTable table = held.apply(run.catalogs().load(source));
    return new CodingView(
        this, table, columnIds.stream().map(id -> TableColumn.withId(table, id)).toList(), bound);
  }

  public TableRun.Report run() {
    return run.mirror(this::view);
  }

  /**
   * Writes nothing. The task is run without an outlet, on the files that a run would begin with.
   */
  public TableRun.Report rehearse() throws IOException, InterruptedException {
    Mirror.Preview<FileForFileView.SourceFile> preview = run.preview(this::view);
    ((CodingView) preview.view()).rehearse(preview.firstStep());
    return run.reportOf(preview.result(), preview.view().summary());
  }

  /** Of each task that has been run. */
  public List<R> results() {
    return results;
  }

  /** Runs one task, on the workers if they can read its files. */
  R runTask(TableInputs files, List<Target> named, @Nullable Outlet outlet, @Nullable Location out)
      throws IOException, InterruptedException {
    Coder.Maker coders =
        run.workers() != null && files.isPlain()
            ? run.workers().sharing(files.paths(), out)
            : LocalCoder::new;
    R result =
        files.reading(
            () -> run.pipeline().run(tasks.of(files, named, outlet), run.progress(), coders));
    results.add(result);
    return result;
  }
}
