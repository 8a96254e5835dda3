package dev.permacode.iceberg.commands;

import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;

import dev.permacode.client.Mark;
import dev.permacode.client.tables.TableMark;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.TableFields;
import dev.permacode.formats.parquet.BitmapTableWriter;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.catalog.TableName;
import dev.permacode.iceberg.mirror.Bound;
import dev.permacode.iceberg.mirror.FileForFileView;
import dev.permacode.iceberg.mirror.MirroredTable;
import dev.permacode.iceberg.mirror.RetiredCodes;
import dev.permacode.iceberg.mirror.SourceSnapshot;
import dev.permacode.iceberg.mirror.TargetShape;
import dev.permacode.iceberg.mirror.UnitKeys;
import dev.permacode.iceberg.mirror.UnitOrder;
import dev.permacode.iceberg.mirror.View;
import dev.permacode.iceberg.rows.LostFieldIds;
import dev.permacode.iceberg.rows.TableColumn;
import dev.permacode.iceberg.rows.TableInputs;
import dev.permacode.iceberg.rows.TableRead;
import dev.permacode.iceberg.rows.UnitOutlet;
import dev.permacode.iceberg.rows.WrittenFile;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Synonyms;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.tasks.BitmapTask;
import dev.permacode.pipeline.tasks.Task;
import dev.permacode.pipeline.worker.WorkersBitmaps;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * A table of bitmaps, with a row for each group. A unit sums up the coded files of one period and
 * one commit, so a new hour adds files, and a count takes the union of a group's rows.
 */
public final class BitmapView implements View<BitmapView.Commit> {
  private static final long SMALL_ROWS = 1 << 20;
  private static final long BYTES_FOR_A_SMALL_UNIT = 128 << 20;
  private static final int MOST_UNITS_AT_ONCE = 16;

  /**
   * What the user has asked for.
   *
   * @param column null for the table's only column of codes
   */
  public record Request(
      TableName source,
      @Nullable String column,
      List<String> by,
      ReadOptions options,
      Merging merging) {}

  /** With the counts of all the units that were made. */
  public record Outcome(TableRun.Report table, BitmapTask.Result counts) {}

  /** The files that one commit added to one period. */
  record Commit(
      List<FileScanTask> files, StructLike partition, PartitionSpec spec, String keySuffix)
      implements View.Unit {
    @Override
    public String key() {
      return UnitKeys.of(files) + keySuffix;
    }

    @Override
    public long bytes() {
      return files.stream().mapToLong(it -> it.file().fileSizeInBytes()).sum();
    }

    @Override
    public long mostRows() {
      return files.stream().mapToLong(it -> it.file().recordCount()).sum();
    }

    @Override
    public long leastRows() {
      return files.stream().allMatch(it -> it.deletes().isEmpty()) ? mostRows() : 0;
    }
  }

  private final TableRun run;
  private final Request request;
  private final Instant now;
  private final List<BitmapTask.Result> results;
  private final PinnedTable source;
  private final TableColumn codes;
  private final @Nullable Period period;
  private final TableRead read;
  private final List<TableFields.NewField> fields = new ArrayList<>();
  private final List<Integer> codeFields = new ArrayList<>();
  private final List<Mark> marks = new ArrayList<>();

  /** What the recipe says of each {@code --by}, given how it names a field. */
  private final List<Function<IntFunction<String>, String>> groups = new ArrayList<>();

  private final Schema schema;

  public static Outcome run(TableRun run, Request request) {
    List<BitmapTask.Result> results = Collections.synchronizedList(new ArrayList<>());
    Instant now = Instant.now();
    if (request.by.stream().anyMatch(name -> name.contains("."))) {
      var _ =
          TableRun.unchecked(
              () -> LostFieldIds.mend(run.catalogs().of(run.target()), run.target()));
    }
    TableRun.Report report =
        run.mirror(
            held ->
                new BitmapView(
                    run, request, held.apply(run.catalogs().load(request.source)), now, results));
    return new Outcome(
        report,
        new BitmapTask.Result(
            results.stream().mapToLong(BitmapTask.Result::rows).sum(),
            results.stream().mapToLong(BitmapTask.Result::nulls).sum(),
            results.stream().mapToInt(BitmapTask.Result::groups).sum()));
  }

  private BitmapView(
      TableRun run,
      Request request,
      PinnedTable source,
      Instant now,
      List<BitmapTask.Result> results) {
    this.run = run;
    this.request = request;
    this.now = now;
    this.results = results;
    this.source = source;
    TargetShape.checkSupported(source.name(), source.metadata());
    // A follower waits, since both commands are often started together.
    if (new MirroredTable(source).isUnpublished()) {
      throw PermacodeException.unavailable(
          "%s has no rows yet, since no run that writes it has ended.".formatted(source.name()));
    }
    codes = codesOf(source, request.column);
    period =
        request.by.stream()
            .flatMap(name -> Period.named(source, name).stream())
            .findFirst()
            .orElse(null);
    marks.add(CodedSource.markOf(codes));
    codeFields.add(request.by.size() + 1);

    Map<String, TableColumn> columns = new HashMap<>(Map.of(codes.name(), codes));
    List<NestedField> ofTarget = new ArrayList<>();
    for (String name : request.by) {
      Type type =
          period != null && period.name().equals(name)
              ? addPeriod(period)
              : addGroup(name, columns);
      ofTarget.add(addField(name.replace('.', '_'), type));
    }
    ofTarget.add(addField(BitmapTableWriter.COLUMN, Types.BinaryType.get()));
    schema = new Schema(ofTarget);
    TableRead stored = TableRead.of(source, columns);
    read = period == null ? stored : stored.withConstant(period.name(), period::textOf);
  }

  private static TableColumn codesOf(PinnedTable table, @Nullable String name) {
    List<NestedField> coded =
        table.metadata().schema().columns().stream()
            .filter(it -> new MirroredTable(table).markOfField(it.fieldId()).isPresent())
            .toList();
    return name == null && coded.size() == 1
        ? TableColumn.withId(table, coded.getFirst().fieldId())
        : TableColumn.named(table, name, "--column");
  }

  private Type addPeriod(Period times) {
    groups.add(field -> field.apply(times.column().fieldId()) + " " + times.grain());
    return times.type();
  }

  /**
   * Returns the type that the target gives it, which stays the same if the source's is promoted.
   */
  private Type addGroup(String name, Map<String, TableColumn> columns) {
    TableColumn column = TableColumn.named(source, name, "--by");
    columns.put(name, column);
    groups.add(field -> field.apply(column.id()));
    new MirroredTable(source)
        .markOfField(column.id())
        .ifPresent(
            mark -> {
              marks.add(mark);
              codeFields.add(fields.size() + 1);
            });
    Type type = column.field().type();
    return switch (type.typeId()) {
      case INTEGER, LONG -> Types.LongType.get();
      case DATE, TIMESTAMP -> type;
      case BINARY, FIXED -> Types.BinaryType.get();
      default -> Types.StringType.get();
    };
  }

  private NestedField addField(String name, Type type) {
    TableFields.Kind kind =
        switch (type) {
          case Types.LongType _ -> TableFields.Kind.LONG;
          case Types.DateType _ -> TableFields.Kind.DATE;
          case Types.BinaryType _ -> TableFields.Kind.BINARY;
          case Types.TimestampType time ->
              time.shouldAdjustToUTC() ? TableFields.Kind.INSTANT : TableFields.Kind.TIMESTAMP;
          default -> TableFields.Kind.TEXT;
        };
    UsageException.check(
        fields.stream().noneMatch(it -> Columns.clash(it.name(), name)),
        "The table would have two columns named " + Columns.show(name) + ".");
    fields.add(new TableFields.NewField(name, fields.size() + 1, kind));
    return NestedField.optional(fields.size(), name, type);
  }

  /**
   * An {@code --as} is not in the recipe, since a group's first doubtful name can call for one long
   * after the table was made.
   */
  private String keySuffix() {
    return read.keySuffix() + request.by.stream().map(request.merging::synonymsOf).toList();
  }

  private int periodId() {
    return request.by.indexOf(Objects.requireNonNull(period).name()) + 1;
  }

  @Override
  public String recipe() {
    return recipeOf(meaningOf(codes.id()), this::meaningOf);
  }

  @Override
  public String formerRecipe() {
    return recipeOf(source.metadata().uuid() + "; field " + codes.id(), id -> "field " + id);
  }

  private String recipeOf(String ofCodes, IntFunction<String> field) {
    return groups.stream()
        .map(group -> "; by " + group.apply(field))
        .collect(Collectors.joining("", "bitmap " + ofCodes, ""));
  }

  /**
   * Names a column as the events know it. The bitmaps then go on if the coded table is made again,
   * as it must be for one more column of codes.
   */
  private String meaningOf(int id) {
    return FileForFileView.originOf(new MirroredTable(source).recipe(), id)
        .orElse((id == codes.id() ? source.metadata().uuid() + " field " : "field ") + id);
  }

  @Override
  public String naming() {
    return request.by.stream()
        .map(request.merging::synonymsOf)
        .map(kind -> kind == Synonyms.UNSAID ? Synonyms.BYTES : kind)
        .toList()
        .toString();
  }

  @Override
  public TargetShape shape() {
    PartitionSpec spec =
        period == null
            ? PartitionSpec.unpartitioned()
            : PartitionSpec.builderFor(schema).identity(schema.findColumnName(periodId())).build();
    return new TargetShape(2, schema, spec, MirroredTable.codeFields(codeFields));
  }

  @Override
  public Map<String, String> summary() {
    return SourceSnapshot.summaryFor(source, keySuffix());
  }

  @Override
  public Bound bound() {
    if (period == null) {
      return run.since().isAll() ? Bound.ALL : Bound.NOTHING;
    }
    return run.since().boundOf(periodId(), period.type(), period.grain(), now);
  }

  @Override
  public int timeField() {
    return period == null ? 0 : periodId();
  }

  @Override
  public long earliestRow(List<Commit> units) {
    return TimePartition.earliestRow(
        source, units.stream().flatMap(unit -> unit.files.stream()).toList());
  }

  @Override
  public Optional<RetiredCodes> retiredCodes() {
    return new MirroredTable(source).retiredCodes();
  }

  @Override
  public TableMark mark() {
    return new TableMark(marks);
  }

  @Override
  public boolean isUnion() {
    return true;
  }

  @Override
  public boolean trustsOthers() {
    return run.assumeSame();
  }

  @Override
  public List<Commit> units() {
    return unitsOf(source.files(MAIN_BRANCH));
  }

  /** Added files have later sequence numbers than all others, so they change no earlier unit. */
  @Override
  public Optional<List<Commit>> unitsAddedSince(Map<String, String> earlier) {
    return SourceSnapshot.filesAddedSince(earlier, source, keySuffix()).map(this::unitsOf);
  }

  private List<Commit> unitsOf(List<FileScanTask> files) {
    PartitionSpec spec = shape().spec();
    String suffix = keySuffix();
    Map<List<Object>, Commit> units = new LinkedHashMap<>();
    for (FileScanTask file : files) {
      if (!isOldAndTooCoarse(file)) {
        Optional<Instant> start = period == null ? Optional.empty() : period.startOf(file);
        units
            .computeIfAbsent(
                List.of(start, file.file().dataSequenceNumber()),
                _ -> new Commit(new ArrayList<>(), partitionAt(start, spec), spec, suffix))
            .files
            .add(file);
      }
    }
    CodedSource.check(
        source,
        units.values().stream().flatMap(it -> it.files.stream()).toList(),
        run.assumeSame());
    return List.copyOf(units.values());
  }

  /** Such a file can't be summed up. Before the bound, it need not stop the run. */
  private boolean isOldAndTooCoarse(FileScanTask file) {
    if (period == null || period.divides(file) || run.since().isAll()) {
      return false;
    }
    ChronoUnit unit = TimePartition.isDate(period.type()) ? ChronoUnit.DAYS : ChronoUnit.MICROS;
    return period.endsBy(file, Instant.EPOCH.plus(bound().least(), unit));
  }

  private StructLike partitionAt(Optional<Instant> start, PartitionSpec spec) {
    PartitionData partition = new PartitionData(spec.partitionType());
    if (start.isPresent()) {
      Type type = schema.findType(periodId());
      long value = TimePartition.valueOf(type, start.get());
      partition.set(
          0, TimePartition.isDate(type) ? (Object) Math.toIntExact(value) : (Object) value);
    }
    return partition;
  }

  @Override
  public Made make(List<UnitOrder<Commit>> orders) {
    Map<Boolean, List<UnitOrder<Commit>>> isSmall =
        orders.stream()
            .collect(
                Collectors.partitioningBy(
                    it -> run.workers() == null && it.unit().mostRows() < SMALL_ROWS));
    Task<List<DataFile>> all =
        means -> {
          List<DataFile> files =
              new ArrayList<>(makeSideBySide(isSmall.getOrDefault(true, List.of()), means));
          for (UnitOrder<Commit> order : isSmall.getOrDefault(false, List.of())) {
            files.addAll(make(order, means));
          }
          return files;
        };
    return new Made(TableRun.unchecked(() -> run.pipeline().run(all, run.progress())), mark());
  }

  /** A small unit keeps one core busy at most, and mostly waits for the store. */
  private List<DataFile> makeSideBySide(List<UnitOrder<Commit>> orders, Task.Means means)
      throws IOException, InterruptedException {
    int most = Math.clamp(means.memoryBytes() / BYTES_FOR_A_SMALL_UNIT, 1, MOST_UNITS_AT_ONCE);
    int atOnce = Math.min(most, orders.size());
    Queue<UnitOrder<Commit>> left = new ConcurrentLinkedQueue<>(orders);
    LongAdder done = new LongAdder();
    means.progress().show("Summing up", done::sum, orders.size());
    List<List<DataFile>> shares =
        Parallel.map(
            Collections.nCopies(atOnce, left),
            atOnce,
            _ -> {
              List<DataFile> files = new ArrayList<>();
              for (UnitOrder<Commit> order; (order = left.poll()) != null; done.increment()) {
                files.addAll(make(order, means.sharedBy(atOnce)));
              }
              return files;
            });
    return shares.stream().flatMap(List::stream).toList();
  }

  private List<DataFile> make(UnitOrder<Commit> order, Task.Means means)
      throws IOException, InterruptedException {
    UnitOutlet outlet =
        new UnitOutlet(
            order.target(),
            fields,
            (plan, file, _) -> order.location(file, plan.size(), mark().stamp()));
    results.add(sumUp(order.unit(), outlet, means));
    StructLike partition = order.unit().partition;
    return outlet.written().stream()
        .map(
            file ->
                file.describe(order.spec(), partition, fields, WrittenFile.NOTHING_COPIED, schema))
        .toList();
  }

  private BitmapTask.Result sumUp(Commit unit, UnitOutlet outlet, Task.Means means)
      throws IOException, InterruptedException {
    try (TableInputs inputs = TableInputs.of(read, unit.files, run.spillFolder())) {
      BitmapTask task =
          new BitmapTask(
              inputs,
              codes.name(),
              request.by,
              request.options,
              request.merging,
              null,
              outlet,
              run.workers() != null && inputs.isPlain()
                  ? new WorkersBitmaps(run.workers(), inputs)
                  : null);
      return inputs.reading(() -> task.run(means));
    }
  }
}
