package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.ModelLake.EVENTS;
import static dev.permacode.iceberg.mirror.ModelRow.CAMPAIGN;
import static dev.permacode.iceberg.mirror.ModelRow.DAY;
import static dev.permacode.iceberg.mirror.ModelRow.ID;
import static dev.permacode.iceberg.mirror.ModelRow.USER;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.UpdatePartitionSpec;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** The model's random changes to the source, the targets and the dictionary. */
final class OtherPrograms {
  static final Schema SCHEMA =
      new Schema(
          NestedField.required(ID, "id", Types.LongType.get()),
          NestedField.optional(USER, "user", Types.StringType.get()),
          NestedField.required(DAY, "day", Types.IntegerType.get()),
          NestedField.optional(CAMPAIGN, "campaign", Types.IntegerType.get()));

  private static final int DAYS_KEPT = 3;
  private static final int FILES_THAT_GET_COMPACTED = 14;

  private interface Edit {
    void make() throws IOException;
  }

  private final ModelLake lake;
  private final ModelTables tables;
  private final Random random;
  private final boolean daily;
  private final Consumer<String> log;
  private int today = DAYS_KEPT;
  private long rowIds;
  private int names;

  /** If it is {@code daily}, every spec starts with the day, so that no bound is refused. */
  OtherPrograms(ModelLake lake, Random random, boolean daily, Consumer<String> log) {
    this.lake = lake;
    tables = lake.tables;
    this.random = random;
    this.daily = daily;
    this.log = log;
  }

  int today() {
    return today;
  }

  private void does(String what, Edit edit) {
    log.accept(what);
    try {
      edit.make();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void createSource() {
    PartitionSpec.Builder spec = PartitionSpec.builderFor(SCHEMA);
    switch (daily ? 2 + random.nextInt(2) : random.nextInt(5)) {
      case 0 -> {}
      case 1 -> spec.bucket("user", 2, "b");
      case 2 -> spec.identity("day").bucket("user", 2, "b");
      default -> spec.identity("day");
    }
    Map<String, String> version = Map.of("format-version", "" + (2 + random.nextInt(2)));
    lake.catalog.createTable(EVENTS.identifier(), SCHEMA, spec.build(), version);
  }

  void appendToSource() {
    Table table = lake.table(EVENTS);
    does("append", () -> tables.append(table, "main", newRows(table, null)));
  }

  void editSource() {
    Table table = lake.table(EVENTS);
    List<FileScanTask> tasks = tables.tasks(table);
    int dice = random.nextInt(daily ? 30 : 26);
    if (tasks.isEmpty() || dice < 4) {
      appendToSource();
    } else if (tasks.size() > FILES_THAT_GET_COMPACTED) {
      does("compact", () -> tables.compact(table, _ -> random.nextInt(3) > 0));
    } else if (dice < 9) {
      deleteRows(table, pick(tasks));
    } else if (dice < 17) {
      keepUp(table);
    } else if (dice < 22) {
      evolve(table);
    } else if (dice > 22) {
      retainOrBackfill(table);
    } else if (random.nextInt(4) == 0) {
      does("drop and create", () -> lake.catalog.dropTable(EVENTS.identifier(), false));
      createSource();
    }
  }

  private void retainOrBackfill(Table table) {
    int dice = random.nextInt(4);
    if (dice == 0) {
      int day = random.nextInt(today + 1);
      does("backfill", () -> tables.append(table, "main", newRows(table, day)));
      return;
    }
    today += dice == 1 ? 0 : 1;
    // It takes the oldest rows first, and may stop within a day.
    long cut =
        tables.rows(table).stream()
            .filter(row -> row.number(DAY) <= today - DAYS_KEPT)
            .mapToLong(ModelRow::time)
            .sorted()
            .dropWhile(time -> time < (today - DAYS_KEPT) * 1_000_000L || random.nextBoolean())
            .findFirst()
            .orElse((today - DAYS_KEPT + 1) * 1_000_000L);
    does("retention", () -> tables.deleteByCopying(table, row -> row.time() < cut, List.of()));
  }

  /** A change that leaves every earlier snapshot readable. */
  void deleteAUser() {
    Table table = lake.table(EVENTS);
    List<ModelRow> rows = tables.rows(table);
    String user = rows.isEmpty() ? null : pick(rows).user();
    does(
        "delete a user, and add others",
        () ->
            tables.deleteByCopying(
                table, row -> Objects.equals(user, row.user()), newRows(table, today)));
  }

  void eraseANewValue() {
    String value = "gone" + names++;
    lake.dictionary.load(List.of(value));
    does("dictionary: erase", () -> lake.dictionary.erase(value));
  }

  private void deleteRows(Table table, FileScanTask task) {
    ModelRow some =
        tables.rows(table.schema(), task).stream()
            .findFirst()
            .orElse(new ModelRow(new HashMap<>()));
    int day = today - random.nextInt(4);
    switch (random.nextInt(5)) {
      case 0 ->
          does(
              "delete by copying",
              () ->
                  tables.deleteByCopying(
                      table, row -> Objects.equals(some.user(), row.user()), List.of()));
      case 1 ->
          does(
              "overwrite a day",
              () -> tables.deleteByCopying(table, r -> r.number(DAY) == day, newRows(table, day)));
      case 2 -> does("equality delete", () -> tables.deleteEqual(table, task, USER, some));
      default ->
          does(
              TableUtil.formatVersion(table) == 2 ? "position delete" : "deletion vector",
              () -> tables.deleteAt(table, task, random.nextLong(task.file().recordCount())));
    }
  }

  private void keepUp(Table table) {
    switch (random.nextInt(8)) {
      case 0, 1 -> does("compact", () -> tables.compact(table, _ -> random.nextInt(3) > 0));
      case 2 -> does("rewrite manifests", table.rewriteManifests().clusterBy(_ -> 1)::commit);
      case 3, 4 -> does("expire", () -> ModelTables.expire(table));
      case 5 -> does("roll back", () -> rollBack(table));
      default -> {
        if (table.refs().containsKey("audit") && random.nextBoolean()) {
          var publish = table.manageSnapshots().replaceBranch("main", "audit");
          does("publish a branch", publish.removeBranch("audit")::commit);
        } else {
          does("write to a branch", () -> tables.append(table, "audit", newRows(table, null)));
        }
      }
    }
  }

  private void evolve(Table table) {
    Schema schema = table.schema();
    List<NestedField> extras =
        schema.columns().stream().filter(field -> field.fieldId() > CAMPAIGN).toList();
    var update = table.updateSchema();
    switch (random.nextInt(6)) {
      case 0 -> {
        var initial = TableUtil.formatVersion(table) == 3 ? Expressions.lit(7) : null;
        update.addColumn("x" + names++, Types.IntegerType.get(), null, initial);
        does("add a column", update::commit);
      }
      case 1 -> {
        if (!extras.isEmpty()) {
          does("drop a column", update.deleteColumn(pick(extras).name())::commit);
        }
      }
      case 2 -> {
        String name = schema.findColumnName(pick(List.of(USER, DAY, CAMPAIGN)));
        does("rename a column", update.renameColumn(name, "r" + names++)::commit);
      }
      case 3 -> {
        update.updateColumn(schema.findColumnName(CAMPAIGN), Types.LongType.get());
        does("promote a type", update::commit);
      }
      case 4 -> does("change the spec", () -> changeSpec(table));
      default -> does("upgrade", table.updateProperties().set("format-version", "3")::commit);
    }
  }

  private void changeSpec(Table table) {
    UpdatePartitionSpec update = table.updateSpec();
    String field = pick(daily ? List.of("pair", "b") : List.of("day", "pair", "b"));
    String day = table.schema().findColumnName(DAY);
    if (table.spec().fields().stream().anyMatch(part -> part.name().equals(field))) {
      update.removeField(field);
    } else if (field.equals("day")) {
      update.addField("day", Expressions.ref(day));
    } else if (field.equals("pair")) {
      update.addField("pair", Expressions.truncate(day, 2));
    } else {
      update.addField("b", Expressions.bucket(table.schema().findColumnName(USER), 2));
    }
    update.commit();
  }

  /**
   * Changes a target, and tells whether that was a rollback.
   *
   * @param isQuiet whether no run is under way. Real upkeep spares orphans that are that young.
   */
  boolean editTarget(ModelCommand command, boolean isQuiet) {
    Table table = lake.has(command.target()) ? lake.table(command.target()) : null;
    if (table == null || table.currentSnapshot() == null) {
      return false;
    }
    List<FileScanTask> tasks = tables.tasks(table);
    FileScanTask task = tasks.isEmpty() ? null : pick(tasks);
    switch (task == null ? 0 : random.nextInt(13)) {
      case 0, 1, 2 -> does("target: expire", () -> ModelTables.expire(table));
      case 3, 4 -> does("target: compact", () -> tables.compact(table, _ -> random.nextBoolean()));
      case 5 ->
          does("target: rewrite manifests", table.rewriteManifests().clusterBy(_ -> 1)::commit);
      case 6, 7 -> {
        does("target: roll back", () -> rollBack(table));
        return true;
      }
      case 8 ->
          does(
              "target: insert",
              () -> tables.append(table, "main", tables.rows(table.schema(), task)));
      case 9 -> does("target: delete a file", table.newDelete().deleteFile(task.file())::commit);
      case 10 -> does("target: delete a row", () -> tables.deleteAt(table, task, 0));
      case 11 -> {
        if (table.refs().containsKey(MirroredTable.STAGING)) {
          var drop = table.manageSnapshots().removeBranch(MirroredTable.STAGING);
          does("target: drop the branch", drop::commit);
        } else {
          var add = table.updateSchema().addColumn("y" + names++, Types.StringType.get());
          does("target: add a column", add::commit);
        }
      }
      default -> {
        if (isQuiet) {
          does("target: remove orphans", () -> removeOrphans(table));
        }
      }
    }
    return false;
  }

  private void rollBack(Table table) {
    table.manageSnapshots().setCurrentSnapshot(pick(table.history()).snapshotId()).commit();
  }

  private void removeOrphans(Table table) {
    Set<String> orphans = new HashSet<>(lake.files.paths());
    orphans.removeIf(path -> !path.startsWith(table.location() + "/data/pc-"));
    for (Snapshot snapshot : table.snapshots()) {
      for (ManifestFile manifest : snapshot.dataManifests(table.io())) {
        ModelTables.all(ManifestFiles.read(manifest, table.io(), table.specs()))
            .forEach(file -> orphans.remove(file.location()));
      }
    }
    orphans.forEach(lake.files::deleteFile);
  }

  void editDictionary() {
    ModelDictionary dictionary = lake.dictionary;
    int dice = random.nextInt(20);
    if (dice < 6) {
      does("dictionary: another load", () -> dictionary.load(List.of(user(), user(), user())));
    } else if (dice < 11) {
      List<String> values = dictionary.latest().values();
      does("dictionary: erase", () -> dictionary.erase(values.isEmpty() ? null : pick(values)));
    } else if (dice < 17) {
      restore(1 + random.nextInt(4));
    } else if (dice < 18) {
      does("dictionary: import", dictionary::importCopy);
    } else {
      does("dictionary: rename", dictionary::swapNames);
    }
  }

  void restore(int versionsLost) {
    int way = random.nextInt(3);
    if (way == 0) {
      does(
          "dictionary: restore with every pair",
          () -> lake.dictionary.restoreAndImport(versionsLost));
    } else {
      does("dictionary: restore", () -> lake.dictionary.restore(versionsLost, way == 1));
    }
  }

  private List<ModelRow> newRows(Table table, Integer day) {
    List<ModelRow> rows = new ArrayList<>();
    for (int i = random.nextInt(5); i >= 0; i--) {
      Map<Integer, Object> cells = new HashMap<>();
      for (NestedField field : table.schema().columns()) {
        int small = random.nextInt(3);
        cells.put(
            field.fieldId(),
            field.type().equals(Types.LongType.get()) ? (Object) (long) small : (Object) small);
      }
      cells.put(ID, ++rowIds);
      cells.put(USER, random.nextInt(10) == 0 ? null : user());
      cells.put(DAY, day != null ? day : today - random.nextInt(3));
      rows.add(new ModelRow(cells));
    }
    return rows;
  }

  private String user() {
    return "u" + (rowIds / 4 + random.nextInt(10));
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
