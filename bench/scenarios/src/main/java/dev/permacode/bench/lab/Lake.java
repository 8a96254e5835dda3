package dev.permacode.bench.lab;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.Input;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import tools.jackson.databind.JsonNode;

/**
 * An Iceberg catalog in SQLite, whose tables list the benchmark's input files where they lie. They
 * are partitioned by hour and by file, so the checker can tell what each coded file was made from.
 */
public final class Lake implements Closeable {
  /** The table that the command loads. */
  public static final String EVENTS = "events";

  /** In the coded files, which like the inputs have no field ids. */
  public static final String CODE_COLUMN = "permacode_field_1000001";

  private static final String CODED = "coded";
  private static final String CATALOG = "lake";
  private static final String NAMESPACE = "ads";

  /** No file has these columns. Their made-up statistics give the manifests a usual size. */
  private static final int OTHER_COLUMNS = 10;

  private static final int FIRST_OTHER_ID = 4;
  private static final Schema SCHEMA = schema();
  private static final PartitionSpec SPEC =
      PartitionSpec.builderFor(SCHEMA).identity("hour").identity("part").build();

  private final Path folder;
  private final Map<String, String> settings;
  private final JdbcCatalog catalog = new JdbcCatalog();
  private final SplittableRandom random = new SplittableRandom(1);
  private int hours;

  /** Closing it deletes the folder. */
  public Lake(Path folder) throws IOException {
    this.folder = folder;
    FileUtils.deleteDirectory(folder.toFile());
    Files.createDirectories(folder);
    settings =
        Map.of(
            "uri",
            "jdbc:sqlite:" + folder.resolve("catalog.db") + "?busy_timeout=60000",
            "warehouse",
            folder.toString());
    Files.write(settingsFile(), sparkSettings());
    Configuration hadoop = new Configuration();
    hadoop.set("fs.file.impl", RawLocalFileSystem.class.getName());
    catalog.setConf(hadoop);
    catalog.initialize(CATALOG, settings);
  }

  private static Schema schema() {
    List<NestedField> columns =
        new ArrayList<>(
            List.of(
                NestedField.optional(1, Input.COLUMN, Types.StringType.get()),
                NestedField.optional(2, "hour", Types.IntegerType.get()),
                NestedField.optional(3, "part", Types.IntegerType.get())));
    for (int id = FIRST_OTHER_ID; id < FIRST_OTHER_ID + OTHER_COLUMNS; id++) {
      columns.add(NestedField.optional(id, "other" + id, Types.LongType.get()));
    }
    return new Schema(columns);
  }

  private Path settingsFile() {
    return folder.resolve("catalogs.properties");
  }

  /** The command reads the same. */
  public List<String> sparkSettings() {
    String prefix = "spark.sql.catalog." + CATALOG;
    List<String> lines =
        new ArrayList<>(
            List.of(
                prefix + "=org.apache.iceberg.spark.SparkCatalog",
                prefix + ".type=jdbc",
                prefix + ".cache-enabled=false"));
    settings.forEach((key, value) -> lines.add(prefix + "." + key + "=" + value));
    return lines;
  }

  public static String nameInSpark(String table) {
    return CATALOG + "." + NAMESPACE + "." + table;
  }

  public Path dataFolderOf(String table) {
    return folder.resolve(NAMESPACE).resolve(table).resolve("data");
  }

  /** Commits the files to a table, which it creates if need be, and returns their hour. */
  public int append(String table, Input input) throws IOException {
    TableIdentifier name = TableIdentifier.of(NAMESPACE, table);
    if (!catalog.tableExists(name)) {
      String mapping = NameMappingParser.toJson(MappingUtil.create(SCHEMA));
      catalog.createTable(
          name, SCHEMA, SPEC, Map.of(TableProperties.DEFAULT_NAME_MAPPING, mapping));
    }
    hours++;
    AppendFiles append = catalog.loadTable(name).newAppend();
    for (int file = 0; file < input.rows().files(); file++) {
      append.appendFile(
          DataFiles.builder(SPEC)
              .withPath(input.file(file).toString())
              .withFormat(FileFormat.PARQUET)
              .withFileSizeInBytes(Files.size(input.file(file)))
              .withPartitionValues(List.of(Integer.toString(hours), Integer.toString(file)))
              .withMetrics(madeUpMetrics(input.rows().count(file)))
              .build());
    }
    append.commit();
    return hours;
  }

  private Metrics madeUpMetrics(long rows) {
    Map<Integer, Long> sizes = new HashMap<>();
    Map<Integer, Long> values = new HashMap<>();
    Map<Integer, Long> nulls = new HashMap<>();
    Map<Integer, ByteBuffer> lower = new HashMap<>();
    Map<Integer, ByteBuffer> upper = new HashMap<>();
    for (int id = FIRST_OTHER_ID; id < FIRST_OTHER_ID + OTHER_COLUMNS; id++) {
      sizes.put(id, random.nextLong(1 << 20));
      values.put(id, rows);
      nulls.put(id, random.nextLong(rows + 1));
      lower.put(id, Conversions.toByteBuffer(Types.LongType.get(), -random.nextLong(1L << 40)));
      upper.put(id, Conversions.toByteBuffer(Types.LongType.get(), random.nextLong(1L << 40)));
    }
    return new Metrics(rows, sizes, values, nulls, null, lower, upper);
  }

  /** Runs the command that makes the coded table match the events. */
  public JsonNode load(Cluster cluster, Object... options) throws IOException {
    String prefix = "iceberg://" + CATALOG + "/" + NAMESPACE + ".";
    return cluster.run(
        "load",
        Lab.DICTIONARY,
        prefix + EVENTS,
        List.of("--column", Input.COLUMN, "--out", prefix + CODED),
        List.of("--catalogs", settingsFile()),
        List.of(options));
  }

  /** How many files an unfinished run has committed to its branch. */
  public long filesStaged() {
    TableIdentifier name = TableIdentifier.of(NAMESPACE, CODED);
    Snapshot staged =
        catalog.tableExists(name) ? catalog.loadTable(name).snapshot("permacode_staging") : null;
    return staged == null
        ? 0
        : Long.parseLong(Objects.requireNonNull(staged.summary().get("total-data-files")));
  }

  /**
   * Moves the coded files of an hour to where a load into a folder would have put them, for the
   * checker. No later load reads them.
   */
  public void takeOutputOf(int hour, Input input) throws IOException {
    Input output = Lab.outputOf(input);
    Files.createDirectories(output.folder());
    Table coded = catalog.loadTable(TableIdentifier.of(NAMESPACE, CODED));
    try (CloseableIterable<FileScanTask> files =
        coded.newScan().filter(Expressions.equal("hour", hour)).planFiles()) {
      for (FileScanTask task : files) {
        int file = task.partition().get(1, Integer.class);
        if (task.file().recordCount() != input.rows().count(file)) {
          throw new BenchException(task.file().location() + " is listed with the wrong rows.");
        }
        Files.move(Path.of(task.file().location()), output.file(file));
      }
    }
  }

  @Override
  public void close() throws IOException {
    catalog.close();
    FileUtils.deleteDirectory(folder.toFile());
  }
}
