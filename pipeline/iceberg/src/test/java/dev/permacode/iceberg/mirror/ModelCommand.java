package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.ModelRow.CAMPAIGN;
import static dev.permacode.iceberg.mirror.ModelRow.CODE;
import static dev.permacode.iceberg.mirror.ModelRow.DAY;
import static dev.permacode.iceberg.mirror.ModelRow.ID;
import static dev.permacode.iceberg.mirror.ModelRow.USER;

import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.TableMark;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.catalog.TableName;
import dev.permacode.iceberg.mirror.FileForFileView.AddedColumn;
import dev.permacode.iceberg.mirror.ModelDictionary.Edition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** The commands' views, over the model's dictionary and Avro files. */
enum ModelCommand {
  LOAD,
  ENCODE,
  DECODE,
  BITMAP;

  TableName target() {
    return TableName.parse("iceberg://lake/ads." + name().toLowerCase(Locale.ROOT));
  }

  TableName source() {
    return this == LOAD || this == ENCODE ? ModelLake.EVENTS : LOAD.target();
  }

  /**
   * The options that a view is taken with.
   *
   * @param saysSince whether the user has given {@code --since}, even as {@code all}
   * @param vouches stands for {@code --assume-same}
   */
  record Words(Bound bound, boolean saysSince, boolean vouches) {
    static Words since(Bound bound) {
      return new Words(bound, !bound.equals(Bound.ALL), false);
    }
  }

  /**
   * Takes the view.
   *
   * @param daily whether every file of the source is of one day, so that bitmaps can be too
   * @param pause is called while files are made
   */
  View<?> view(ModelLake lake, PinnedTable source, Words words, boolean daily, Runnable pause) {
    return this == BITMAP
        ? new Sets(lake, source, words, daily, pause)
        : new Copy(this, lake, source, words, pause);
  }

  @SuppressWarnings("unchecked") // A command's views all have one type of unit.
  <U extends View.Unit> Mirror<U> mirror(
      Catalog catalog,
      Function<UnaryOperator<PinnedTable>, View<?>> views,
      Mirror.Options options) {
    return new Mirror<>(
        ModelLake.over(catalog), target(), held -> (View<U>) views.apply(held), options);
  }

  private static long earliestOf(ModelLake lake, PinnedTable source, Stream<FileScanTask> files) {
    return files
        .flatMap(task -> lake.tables.rows(source.metadata().schema(), task).stream())
        .mapToLong(ModelRow::time)
        .min()
        .orElse(View.NO_ROWS);
  }

  private static List<DataFile> restamped(
      ModelLake lake, PinnedTable target, List<FileScanTask> files, Stamp stamp) {
    return Restamping.copies(
        target,
        files.stream().sorted(lake.tables.oldestFirst()).toList(),
        stamp,
        (table, from, to) -> {
          try (var in = table.io().newInputFile(from).newStream();
              var out = table.io().newOutputFile(to).create()) {
            in.transferTo(out);
          }
        });
  }

  private static final class Copy extends FileForFileView {
    private final ModelCommand command;
    private final ModelLake lake;
    private final PinnedTable source;
    private final Words words;
    private final Runnable pause;
    private final Edition seen;

    Copy(ModelCommand command, ModelLake lake, PinnedTable source, Words words, Runnable pause) {
      super(source, command.name(), List.of(columnOf(command)), false);
      this.command = command;
      this.lake = lake;
      this.source = source;
      this.words = words;
      this.pause = pause;
      seen = lake.dictionary.latest();
      if (command == DECODE
          && mark().hasLost(new MirroredTable(source).markOf(source.files("main")))) {
        throw TableRefusal.sourceHasLostCodes(source.name());
      }
    }

    private static AddedColumn columnOf(ModelCommand command) {
      return command == DECODE
          ? new AddedColumn("decoded", Types.StringType.get(), CODE)
          : new AddedColumn("code", Types.LongType.get(), USER);
    }

    @Override
    public Bound bound() {
      return words.bound;
    }

    @Override
    public int timeField() {
      return DAY;
    }

    @Override
    public boolean isExactCopy() {
      return !words.saysSince;
    }

    @Override
    public boolean trustsOthers() {
      return words.vouches;
    }

    @Override
    public Optional<RetiredCodes> retiredCodes() {
      return Optional.of(seen.retiredCodes());
    }

    @Override
    public long earliestRow(List<SourceFile> units) {
      return earliestOf(lake, source, units.stream().map(SourceFile::task));
    }

    @Override
    public List<DataFile> restamp(PinnedTable target, List<FileScanTask> files, Stamp stamp) {
      return restamped(lake, target, files, stamp);
    }

    @Override
    public TableMark mark() {
      return seen.tableMark();
    }

    @Override
    public List<Long> lastErasures() {
      return command == DECODE ? List.of(seen.lastErasure()) : List.of();
    }

    @Override
    protected List<SourceFile> unitsOf(List<FileScanTask> files) {
      return super.unitsOf(files).stream()
          .sorted(Comparator.comparing(SourceFile::task, lake.tables.oldestFirst()))
          .toList();
    }

    private List<ModelRow> rowsOf(UnitOrder<SourceFile> order) {
      return lake.tables.rows(source.metadata().schema(), order.unit().task());
    }

    @Override
    public Made make(List<UnitOrder<SourceFile>> orders) {
      pause.run();
      List<String> users =
          orders.stream().flatMap(order -> rowsOf(order).stream()).map(ModelRow::user).toList();
      Edition used = command == LOAD ? lake.dictionary.load(users) : seen;
      List<DataFile> files = new ArrayList<>();
      for (UnitOrder<SourceFile> order : orders) {
        List<ModelRow> rows = new ArrayList<>();
        Stamp stamp = used.tableMark().stamp();
        for (ModelRow row : rowsOf(order)) {
          Object added = command == DECODE ? used.decode(row.code()) : used.codeOf(row.user());
          rows.add(row.with(idOfAdded(0), added));
          if (command == ENCODE && added == null && row.user() != null) {
            stamp = stamp.withMisses();
          }
        }
        var to = order.io().newOutputFile(order.location(0, 1, stamp));
        var partition = order.unit().task().partition();
        files.add(ModelTables.write(to, shape().schema(), order.spec(), partition, rows));
      }
      pause.run();
      return new Made(files, used.tableMark());
    }
  }

  /** The files of one partition and one commit. */
  private record Group(List<FileScanTask> tasks, PartitionSpec spec, StructLike partition)
      implements View.Unit {
    @Override
    public String key() {
      return UnitKeys.of(tasks);
    }

    @Override
    public long bytes() {
      return 1000;
    }

    @Override
    public long mostRows() {
      return tasks.stream().mapToLong(task -> task.file().recordCount()).sum();
    }

    @Override
    public long leastRows() {
      return tasks.stream().allMatch(task -> task.deletes().isEmpty()) ? mostRows() : 0;
    }
  }

  /**
   * Stands for bitmaps: a row for each member, in two files for each unit. The user and the id are
   * there only so that it can be checked. Like the command, it knows only its source's mark.
   */
  private record Sets(
      ModelLake lake, PinnedTable source, Words words, boolean daily, Runnable pause)
      implements View<Group> {
    private static final Schema SCHEMA =
        new Schema(
            NestedField.optional(ID, "id", Types.LongType.get()),
            NestedField.optional(DAY, "day", Types.IntegerType.get()),
            NestedField.optional(CAMPAIGN, "campaign", Types.LongType.get()),
            NestedField.optional(USER, "user", Types.StringType.get()),
            NestedField.optional(CODE, "code", Types.LongType.get()));
    private static final PartitionSpec BY_DAY =
        PartitionSpec.builderFor(SCHEMA).identity("day").build();

    @Override
    public String recipe() {
      return "bitmap "
          + FileForFileView.originOf(new MirroredTable(source).recipe(), CODE).orElseThrow();
    }

    @Override
    public TargetShape shape() {
      return new TargetShape(2, SCHEMA, daily ? BY_DAY : PartitionSpec.unpartitioned(), Map.of());
    }

    @Override
    public Map<String, String> summary() {
      return SourceSnapshot.summaryFor(source, "");
    }

    @Override
    public TableMark mark() {
      return new MirroredTable(source).markOf(List.of());
    }

    @Override
    public Bound bound() {
      return daily || words.bound.equals(Bound.ALL) ? words.bound : Bound.NOTHING;
    }

    @Override
    public int timeField() {
      return daily ? DAY : 0;
    }

    @Override
    public boolean isUnion() {
      return true;
    }

    @Override
    public boolean trustsOthers() {
      return words.vouches;
    }

    @Override
    public Optional<RetiredCodes> retiredCodes() {
      return new MirroredTable(source).retiredCodes();
    }

    @Override
    public long earliestRow(List<Group> units) {
      return earliestOf(lake, source, units.stream().flatMap(unit -> unit.tasks.stream()));
    }

    @Override
    public List<DataFile> restamp(PinnedTable target, List<FileScanTask> files, Stamp stamp) {
      return restamped(lake, target, files, stamp);
    }

    @Override
    public List<Group> units() {
      return unitsOf(source.files("main"));
    }

    @Override
    public Optional<List<Group>> unitsAddedSince(Map<String, String> earlier) {
      return SourceSnapshot.filesAddedSince(earlier, source, "").map(this::unitsOf);
    }

    private StructLike partitionOf(FileScanTask task) {
      PartitionKey partition = new PartitionKey(shape().spec(), SCHEMA);
      if (daily) {
        partition.set(0, task.partition().get(0, Integer.class));
      }
      return partition;
    }

    private List<Group> unitsOf(List<FileScanTask> all) {
      List<FileScanTask> tasks = all.stream().sorted(lake.tables.oldestFirst()).toList();
      new MirroredTable(source).markOf(tasks);
      Map<String, Group> groups = new LinkedHashMap<>();
      for (FileScanTask task : tasks) {
        String partition = task.spec().specId() + task.spec().partitionToPath(task.partition());
        groups
            .computeIfAbsent(
                partition + "/" + task.file().dataSequenceNumber(),
                _ -> new Group(new ArrayList<>(), shape().spec(), partitionOf(task)))
            .tasks
            .add(task);
      }
      return List.copyOf(groups.values());
    }

    @Override
    public Made make(List<UnitOrder<Group>> orders) {
      List<DataFile> files = new ArrayList<>();
      for (UnitOrder<Group> order : orders) {
        List<List<ModelRow>> halves = List.of(new ArrayList<>(), new ArrayList<>());
        for (FileScanTask task : order.unit().tasks) {
          for (ModelRow row : lake.tables.rows(source.metadata().schema(), task)) {
            halves.get((int) row.number(ID) % 2).add(row.with(CAMPAIGN, row.number(CAMPAIGN)));
          }
        }
        StructLike partition = order.unit().partition;
        for (int i = 0; i < halves.size(); i++) {
          var to = order.io().newOutputFile(order.location(i, halves.size(), mark().stamp()));
          files.add(ModelTables.write(to, SCHEMA, order.spec(), partition, halves.get(i)));
        }
      }
      pause.run();
      return new Made(files, mark());
    }
  }
}
