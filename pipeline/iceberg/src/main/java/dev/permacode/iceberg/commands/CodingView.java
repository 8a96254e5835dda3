package dev.permacode.iceberg.commands;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.client.tables.TableMark;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.TableFields;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.mirror.Bound;
import dev.permacode.iceberg.mirror.FileForFileView;
import dev.permacode.iceberg.mirror.MirroredTable;
import dev.permacode.iceberg.mirror.RetiredCodes;
import dev.permacode.iceberg.mirror.TableRefusal;
import dev.permacode.iceberg.mirror.UnitOrder;
import dev.permacode.iceberg.rows.TableColumn;
import dev.permacode.iceberg.rows.TableInputs;
import dev.permacode.iceberg.rows.TableRead;
import dev.permacode.iceberg.rows.UnitOutlet;
import dev.permacode.iceberg.rows.WrittenFile;
import dev.permacode.pipeline.dataset.Draft;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.tasks.EncodeTask;
import dev.permacode.pipeline.tasks.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/** The source with a column of codes, or of decoded values, for each of a command's columns. */
final class CodingView extends FileForFileView {
  /** Each copy of a file's live rows keeps a descriptor and its room until its task ends. */
  private static final int COPIES_AT_ONCE = 256;

  private final TableCoding<?> job;
  private final PinnedTable source;
  private final List<TableColumn> columns;
  private final Bound bound;
  private final TableRead read;
  private final TableMark mark;
  private final List<Long> lastErasures;
  private final List<Dictionary> dictionaries;
  private final String rules;
  private final RetiredCodes retired;

  CodingView(TableCoding<?> job, PinnedTable source, List<TableColumn> columns, Bound bound) {
    super(
        source,
        (job.work.name().toLowerCase(Locale.ROOT) + " " + job.options).strip(),
        columns.stream().map(column -> addedFor(column, job.work)).toList(),
        job.dropsValues);
    this.job = job;
    this.source = source;
    this.columns = columns;
    this.bound = bound;
    Map<String, TableColumn> byName = new HashMap<>();
    columns.forEach(column -> byName.put(column.name(), column));
    TableFields.Kind kind = decodes() ? TableFields.Kind.TEXT : TableFields.Kind.LONG;
    read =
        TableRead.of(source, byName)
            .adding(
                addedFields().stream()
                    .map(it -> new TableFields.NewField(it.name(), it.fieldId(), kind))
                    .toList(),
                job.dropsValues);
    dictionaries = job.targets.stream().map(it -> it.dictionary().getUnchecked()).toList();
    List<Snapshot> latest = dictionaries.stream().map(Dictionary::latest).toList();
    mark = new TableMark(latest.stream().map(Snapshot::mark).toList());
    rules = rulesOf(latest);
    retired = new RetiredCodes(latest.stream().flatMap(CodingView::retiredIn).toList());
    lastErasures =
        decodes() ? dictionaries.stream().map(Dictionary::lastErasure).toList() : List.of();
    for (int i = 0; decodes() && i < columns.size(); i++) {
      checkDecodable(columns.get(i), latest.get(i));
    }
  }

  private static Stream<RetiredCodes.Range> retiredIn(Snapshot version) {
    return version.positions().resumptions().stream()
        .filter(it -> it.retired() > 0)
        .map(
            it ->
                new RetiredCodes.Range(version.mark().dictionary(), it.sizeBefore(), it.version()));
  }

  private boolean decodes() {
    return job.work == TableCoding.Work.DECODE;
  }

  /** A dot in a column's name would need quotes in every query. */
  private static AddedColumn addedFor(TableColumn column, TableCoding.Work work) {
    String name = column.name().replace('.', '_');
    return work == TableCoding.Work.DECODE
        ? new AddedColumn(NewColumn.VALUE.nameFor(name), Types.StringType.get(), column.id())
        : new AddedColumn(NewColumn.CODE.nameFor(name), Types.LongType.get(), column.id());
  }

  /** Names what {@code alter} can change of which cells get a code. */
  private String rulesOf(List<Snapshot> versions) {
    return decodes()
        ? ""
        : Job.digest(
            versions.stream()
                .map(Snapshot::rule)
                .map(
                    rule ->
                        rule.kind()
                            + Job.digest(rule.nulls().stream().sorted().toList())
                            + (rule.rawDigests() ? " digests" : ""))
                .toList());
  }

  /** The files' names claim this view's rules, so those must be the ones that they were made by. */
  private void checkContinues(TableMark earlier, TableMark made) {
    if (made.hasLost(earlier)
        || !rules.equals(
            rulesOf(
                IntStream.range(0, dictionaries.size())
                    .mapToObj(i -> dictionaries.get(i).at(made.marks().get(i)))
                    .toList()))) {
      throw PermacodeException.unavailable(
          "A dictionary lost versions, or was altered or replaced, while files were made. Run the command again.");
    }
  }

  private void checkDecodable(TableColumn codes, Snapshot latest) {
    Mark own = CodedSource.markOf(codes);
    if (!own.dictionary().equals(latest.mark().dictionary())) {
      throw codes.refusal(
          "holds codes of another dictionary than %s. Use the dictionary and cluster that made them."
              .formatted(latest));
    } else if (TableMark.of(latest.mark()).hasLost(TableMark.of(own))) {
      throw TableRefusal.sourceHasLostCodes(source.name());
    }
  }

  @Override
  protected String keySuffix() {
    return read.keySuffix() + rules;
  }

  @Override
  protected String keySuffixOf(FileScanTask file) {
    return read.keySuffixOf(file);
  }

  @Override
  public Bound bound() {
    return bound;
  }

  @Override
  public int timeField() {
    return job.timeField;
  }

  @Override
  public boolean isExactCopy() {
    return decodes() || !job.run.since().isGiven();
  }

  @Override
  public long earliestRow(List<SourceFile> units) {
    return TimePartition.earliestRow(source, units.stream().map(SourceFile::task).toList());
  }

  @Override
  public Optional<RetiredCodes> retiredCodes() {
    return Optional.of(retired);
  }

  @Override
  public boolean trustsOthers() {
    return job.run.assumeSame();
  }

  @Override
  public boolean allowsMisses() {
    return job.run.allowsMisses();
  }

  @Override
  public TableMark mark() {
    return mark;
  }

  @Override
  public List<Long> lastErasures() {
    return lastErasures;
  }

  @Override
  protected List<SourceFile> unitsOf(List<FileScanTask> files) {
    List<SourceFile> units = super.unitsOf(files);
    if (decodes() || !new MirroredTable(source).recipe().isEmpty()) {
      CodedSource.check(
          source, units.stream().map(SourceFile::task).toList(), job.run.assumeSame());
    }
    return units;
  }

  @Override
  public List<SourceFile> stepOf(List<SourceFile> files) {
    if (job.work != TableCoding.Work.LOAD) {
      return files;
    }
    return files.subList(
        0, TableInputs.howManyFit(read, files.stream().map(SourceFile::task).toList()));
  }

  /**
   * Workers can share only a task of plain files, so those are set apart. But a load is never
   * split, since the limits on new strings and the guard against a wrong column judge one load.
   */
  private List<List<UnitOrder<SourceFile>>> tasksOf(List<UnitOrder<SourceFile>> orders) {
    if (job.work == TableCoding.Work.LOAD) {
      return List.of(orders);
    }
    Map<Boolean, List<UnitOrder<SourceFile>>> isPlain =
        orders.stream().collect(Collectors.partitioningBy(it -> read.isPlain(it.unit().task())));
    return Stream.concat(
            Stream.of(isPlain.getOrDefault(true, List.of())),
            isPlain.getOrDefault(false, List.of()).stream()
                .gather(Gatherers.windowFixed(COPIES_AT_ONCE)))
        .filter(some -> !some.isEmpty())
        .toList();
  }

  private TableInputs inputsOf(Stream<SourceFile> files) {
    return TableInputs.of(read, files.map(SourceFile::task).toList(), job.run.spillFolder());
  }

  /** With the columns' present names. */
  private List<Target> targets() {
    return IntStream.range(0, columns.size())
        .mapToObj(
            i ->
                new Target(
                    job.targets.get(i).name(),
                    job.targets.get(i).dictionary(),
                    columns.get(i).name()))
        .toList();
  }

  void rehearse(List<SourceFile> files) throws IOException, InterruptedException {
    try (TableInputs inputs = inputsOf(files.stream())) {
      if (!files.isEmpty()) {
        var _ = job.runTask(inputs, targets(), null, null);
      }
    }
  }

  @Override
  public Made make(List<UnitOrder<SourceFile>> orders) {
    List<DataFile> files = new ArrayList<>();
    TableMark latest = mark;
    for (List<UnitOrder<SourceFile>> some : tasksOf(orders)) {
      Made made = TableRun.unchecked(() -> makeInOneTask(some));
      checkContinues(latest, made.mark());
      files.addAll(made.files());
      latest = made.mark();
    }
    return new Made(files, latest);
  }

  private Made makeInOneTask(List<UnitOrder<SourceFile>> orders)
      throws IOException, InterruptedException {
    PinnedTable target = orders.getFirst().target();
    UnitOutlet outlet =
        new UnitOutlet(
            target,
            List.of(),
            (plan, file, marks) ->
                orders
                    .get(TableInputs.positionOf(plan.get(file).name()))
                    .location(0, 1, new TableMark(marks).stamp()));
    Parallel.Pending<Map<String, Metrics>> statistics =
        Parallel.start(
            () -> source.metricsOf(orders.stream().map(it -> it.unit().task()).toList()));
    try (TableInputs inputs = inputsOf(orders.stream().map(UnitOrder::unit))) {
      Object result =
          job.runTask(
              inputs,
              targets(),
              outlet,
              target.locate(target.dataLocation(Draft.OF_A_TABLE)).parent());
      TableMark used = new TableMark(outlet.marks());
      Schema schema = shape().schema();
      Map<String, Metrics> ofPlainFiles = statistics.get();
      List<DataFile> files = new ArrayList<>();
      for (WrittenFile written : outlet.written()) {
        int position = TableInputs.positionOf(written.name());
        UnitOrder<SourceFile> order = orders.get(position);
        Metrics copied =
            inputs
                .metricsOfCopy(position)
                .orElseGet(
                    () ->
                        Objects.requireNonNull(
                            ofPlainFiles.get(order.unit().task().file().location())));
        WrittenFile named =
            result instanceof EncodeTask.Result encoded && mayHaveMisses(written, copied, encoded)
                ? outlet.move(written, order.location(0, 1, used.stamp().withMisses()))
                : written;
        files.add(
            named.describe(order.spec(), order.unit().partition(), read.added(), copied, schema));
      }
      return new Made(files, used);
    }
  }

  /**
   * A task counts its misses as a whole. A file has none if it has no more nulls than its source.
   */
  private boolean mayHaveMisses(WrittenFile file, Metrics ofSource, EncodeTask.Result task) {
    Map<Integer, Long> nulls = Objects.requireNonNullElse(ofSource.nullValueCounts(), Map.of());
    return IntStream.range(0, columns.size())
        .anyMatch(
            i ->
                task.columns().get(i).missing() > 0
                    && file.summary().added().get(i).nulls()
                        != nulls.getOrDefault(columns.get(i).id(), 0L));
  }
}
