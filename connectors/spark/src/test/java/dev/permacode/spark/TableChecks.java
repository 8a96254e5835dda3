package dev.permacode.spark;

import static org.apache.spark.sql.functions.input_file_name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Mark;
import dev.permacode.client.tables.TableMark;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;

/** Real Delta and Iceberg tables, whose jars and catalogs the driver is given. */
class TableChecks extends MarkChecks {
  private static final String ICEBERG = "ice";

  /** The code 1 of another dictionary, with its mark. */
  private Dataset<Row> phone() {
    return SparkDictionary.open(spark, client.create("d" + plain.name()).name())
        .load(spark.sql("SELECT 'phone' AS id"), "id")
        .frame()
        .drop("id");
  }

  private String delta(String name, List<Dataset<Row>> hours) {
    String path = folder.resolve(name).toString();
    hours.forEach(hour -> hour.coalesce(1).write().format("delta").mode("append").save(path));
    return path;
  }

  private Dataset<Row> readDelta(String path) {
    return spark.read().format("delta").load(path);
  }

  /** Gives the one file that then has all rows. */
  private Path compactDelta(String path) {
    spark.sql("OPTIMIZE delta.`%s`".formatted(path)).collect();
    return onlyFileOf(readDelta(path));
  }

  private static Path onlyFileOf(Dataset<Row> table) {
    List<Row> files = table.select(input_file_name()).distinct().collectAsList();
    assertThat(files).hasSize(1);
    return Path.of(URI.create(files.get(0).getString(0)).getPath());
  }

  /** Spark then takes it on the user's word. The command does only if it is out of its table. */
  private void assertFileVouchesForNothing(Path file, String inSpark, String... byCommand)
      throws Exception {
    Dataset<Row> asParquet = spark.read().parquet(file.toString());
    Path out = folder.resolve(UUID.randomUUID().toString());

    assertUnverified(asParquet, inSpark);
    assertUnverified(copied(asParquet), ".parquet");
    assertThat(command(1, "decode", plain.name(), file, "--column", "id_code", "--out", out))
        .contains(byCommand);
  }

  @Test
  void aDeltaTableNeverVouches() throws Exception {
    String table = delta("events", List.of(ours, phone()));
    assertUnverified(readDelta(table), "DeltaParquetFileFormat");

    Path file = compactDelta(table);

    assertUnverified(readDelta(table), "DeltaParquetFileFormat");
    assertFileVouchesForNothing(file, "_delta_log", "is a Delta table");
    Path takenOut = Files.copy(file, folder.resolve("taken-out.parquet"));
    assertFileVouchesForNothing(
        takenOut, "vouches for no code", "vouches for no code", "--assume-same");
  }

  /** As with a table that an earlier release began, its schema has the first hour's good mark. */
  @Test
  void norDoesOneThatASessionWithNoDictionaryBegan() throws Exception {
    Dataset<Row> first = newlyBegun().read().parquet(copied(ours).inputFiles());
    String table = delta("events", List.of(first, phone()));
    assertThat(markOf(readDelta(table))).isEqualTo(markOf(ours));

    Path file = compactDelta(table);

    assertUnverified(readDelta(table), "DeltaParquetFileFormat");
    assertUnverified(copied(readDelta(table)), "vouches for no code");
    assertFileVouchesForNothing(file, "_delta_log", "is a Delta table");
  }

  @Test
  void aSoundDeltaTableIsDecodedAfterAVouch() throws Exception {
    String name = plain.name().replace('-', '_');
    Dataset<Row> bob = loaded("bob");
    ours.write().format("delta").option("path", folder + "/events").saveAsTable(name);
    String table = delta("events", List.of(bob));
    assertThat(Mark.parse(markOf(spark.table(name))).vouchesUpTo()).isZero();
    assertThat(decoded(vouched(spark.table(name)))).containsExactlyInAnyOrder("ann", "bob");

    Path file = compactDelta(table);

    assertThat(decoded(vouched(readDelta(table)))).containsExactlyInAnyOrder("ann", "bob");
    assertThat(markOf(copied(vouched(readDelta(table))))).isEqualTo(markOf(bob));
    command(
        0,
        "decode",
        plain.name(),
        Files.copy(file, folder.resolve("taken-out.parquet")),
        "--column",
        "id_code",
        "--out",
        folder + "/values",
        "--assume-same");
    assertThat(
            spark
                .read()
                .parquet(folder + "/values")
                .select("id_code_value")
                .as(Encoders.STRING())
                .collectAsList())
        .containsExactlyInAnyOrder("ann", "bob");
  }

  private String iceberg(Dataset<Row> first, Dataset<Row> second) throws Exception {
    String catalog = "spark.sql.catalog." + ICEBERG;
    spark.conf().set(catalog, "org.apache.iceberg.spark.SparkCatalog");
    spark.conf().set(catalog + ".type", "hadoop");
    spark.conf().set(catalog + ".warehouse", folder + "/warehouse");
    String table = ICEBERG + ".events";
    first.writeTo(table).create();
    second.writeTo(table).append();
    return table;
  }

  private Path compactIceberg(String table) {
    SparkSession.setActiveSession(spark);
    spark
        .sql(
            "CALL %s.system.rewrite_data_files(table => '%s', options => map('rewrite-all', 'true'))"
                .formatted(ICEBERG, table))
        .collect();
    return onlyFileOf(spark.table(table));
  }

  @Test
  void anInsertAssignsCodesInEither() throws Exception {
    Dataset<Row> ann = ours.selectExpr("'ann' AS id", "id_code");
    List<String> tables =
        List.of(iceberg(ann, ann), "delta.`" + delta("events", List.of(ann, ann)) + "`");
    // The other checks need sessions that lack the extension.
    SparkSession sql = newlyBegun(SparkSession.builder().withExtensions(new SqlFunctions()));
    spark.sql("SET").collectAsList().stream()
        .filter(it -> it.getString(0).startsWith("spark.sql.catalog." + ICEBERG))
        .forEach(it -> sql.conf().set(it.getString(0), it.getString(1)));
    for (String table : tables) {
      long version = plain.latest().version();
      sql.sql(
          "INSERT INTO %s SELECT v, permacode_assign(v, '%s') FROM VALUES ('ann'), ('bob'), ('cy') t(v)"
              .formatted(table, plain.name()));
      assertCodes(sql.table(table), 5);
      assertThat(plain.latest().version()).isEqualTo(version + 1);
    }
    sql.sql(
        "CREATE TABLE %s.made AS SELECT 'dan' AS id, permacode_assign('dan', '%s') AS id_code"
            .formatted(ICEBERG, plain.name()));
    assertCodes(sql.table(ICEBERG + ".made"), 1);
  }

  @Test
  void anIcebergTableNeverVouches() throws Exception {
    String table = iceberg(ours, phone());
    assertUnverified(spark.table(table), table);

    Path file = compactIceberg(table);

    assertUnverified(spark.table(table), table);
    assertFileVouchesForNothing(file, "has no mark", "is an Iceberg table");
  }

  @Test
  void aSoundIcebergTableIsDecodedAfterAVouch() throws Exception {
    String table = iceberg(ours, loaded("bob"));
    assertThat(decoded(vouched(spark.table(table)))).containsExactlyInAnyOrder("ann", "bob");

    compactIceberg(table);

    assertThat(decoded(vouched(spark.table(table)))).containsExactlyInAnyOrder("ann", "bob");
  }

  /** Has the command load ann into a table, which Spark's catalog then takes over. */
  private String tableOfTheCommand() throws Exception {
    Path catalogs = catalogs();
    command(
        0, "export", plain.name(), "--out", "iceberg://lake/ads.labels", "--catalogs", catalogs);
    command(
        0,
        "load",
        plain.name(),
        "iceberg://lake/ads.labels",
        "--column",
        "value",
        "--out",
        "iceberg://lake/ads.coded",
        "--catalogs",
        catalogs);
    iceberg(ours, ours);
    return takenOver("coded");
  }

  private Path catalogs() throws Exception {
    return Files.write(
        folder.resolve("catalogs.properties"),
        List.of(
            "spark.sql.catalog.lake.uri=jdbc:sqlite:" + folder + "/catalog.db",
            "spark.sql.catalog.lake.warehouse=" + folder + "/warehouse"));
  }

  private String takenOver(String name) throws Exception {
    try (Stream<Path> files = Files.list(folder.resolve("warehouse/ads/" + name + "/metadata"))) {
      Path newest =
          files
              .filter(it -> it.toString().endsWith(".metadata.json"))
              .max(Path::compareTo)
              .orElseThrow();
      SparkSession.setActiveSession(spark);
      spark
          .sql("CALL %s.system.register_table('ads.%s', '%s')".formatted(ICEBERG, name, newest))
          .collect();
    }
    return ICEBERG + ".ads." + name;
  }

  @Test
  void aTableOfTheCommandsVouchesForItsOwnFilesAndColumns() throws Exception {
    String table = tableOfTheCommand();
    snapshot = users().latest();
    String codes = "SELECT value_code AS id_code FROM " + table;
    assertThat(decoded(spark.sql(codes))).containsExactly("ann");
    assertThat(decoded(copied(spark.sql(codes)))).containsExactly("ann");
    assertUnverified(spark.sql("SELECT code AS id_code FROM " + table), table);
    SparkSnapshot other =
        SparkDictionary.open(spark, client.create("o" + plain.name()).name()).latest();
    assertThatThrownBy(() -> other.decode(spark.sql(codes), "id_code").collect())
        .hasMessageContaining("different dictionaries");

    long ourSnapshot =
        spark.sql("SELECT snapshot_id FROM %s.snapshots".formatted(table)).first().getLong(0);
    spark.sql("INSERT INTO %s VALUES ('eve', 1, 1)".formatted(table));
    assertUnverified(spark.sql(codes), table);
    assertThat(decoded(spark.sql(codes + " VERSION AS OF " + ourSnapshot))).containsExactly("ann");
  }

  @Test
  void theBitmapFunctionsGoByTheMarkOfATableOfTheCommands() throws Exception {
    String coded = tableOfTheCommand();
    command(
        0,
        "bitmap",
        "iceberg://lake/ads.coded",
        "--column=value_code",
        "--since=all",
        "--out=iceberg://lake/ads.sets",
        "--catalogs",
        catalogs());
    String sets = takenOver("sets");
    SqlFunctions.register(spark);
    theirs.createTempView("forked");
    copied(phone()).createTempView("phones");
    String union = "permacode_union_agg(bitmap)";
    String withPhones =
        "(SELECT value_code FROM %s UNION ALL SELECT * FROM phones)".formatted(coded);
    String aggregate = "permacode_bitmap_agg(value_code)";

    assertThat(count(union, sets)).isEqualTo(1);
    assertThat(count(aggregate, coded)).isEqualTo(1);
    assertNotCounted(aggregate, withPhones, "different dictionaries");
    assertNotCounted(
        "permacode_and(bitmap, (SELECT permacode_bitmap_agg(id_code) FROM forked))", sets, FORKED);
    assertThatThrownBy(() -> spark.sql("SELECT bitmap_count(bitmap) FROM " + sets).collect())
        .hasMessageContaining("would miscount");
    assertThat(spark.sql("SELECT %s FROM %s".formatted(aggregate, coded)).first().<byte[]>getAs(0))
        .as("a cell with its tag")
        .isEqualTo(spark.table(sets).first().<byte[]>getAs("bitmap"));

    spark.sql(
        "ALTER TABLE %s SET TBLPROPERTIES ('%s' = '%s')"
            .formatted(sets, TableMark.KEY, markOf(theirs)));
    assertNotCounted(union, sets, "does not cover all of its files");

    // As in a folder, marked files don't merge with others, and unmarked ones do with each other.
    spark.sql("INSERT INTO %s VALUES ('eve', 2, 2)".formatted(coded));
    assertNotCounted(aggregate, coded, "assumeSame");
    compactIceberg(coded);
    assertThat(count(aggregate, coded)).isEqualTo(2);
    assertNotCounted(aggregate, withPhones, "different dictionaries");

    // A statement that rewrites files keeps their other rows, though its scan is planned early.
    spark.sql(
        "UPDATE %s SET code = 7 + permacode_count(permacode_or(NULL, NULL)) WHERE value = 'eve'"
            .formatted(coded));
    assertThat(spark.table(coded).select("code").as(Encoders.LONG()).collectAsList())
        .containsExactlyInAnyOrder(1L, 7L);
  }

  private long count(String set, String from) {
    return spark.sql("SELECT permacode_count(%s) FROM %s".formatted(set, from)).first().getLong(0);
  }

  private void assertNotCounted(String set, String from, String reason) {
    assertThatThrownBy(() -> count(set, from), set + " of " + from).hasMessageContaining(reason);
  }
}
