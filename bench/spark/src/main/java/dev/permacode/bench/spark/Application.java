package dev.permacode.bench.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.element_at;
import static org.apache.spark.sql.functions.input_file_name;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.monotonically_increasing_id;
import static org.apache.spark.sql.functions.spark_partition_id;

import dev.permacode.spark.LoadedFrame;
import dev.permacode.spark.SparkDictionary;
import dev.permacode.spark.SparkSnapshot;
import dev.permacode.spark.SqlFunctions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * One warm application for both ways of loading. It reads commands, one a line with tabs between
 * the words, and answers each with a JSON object of numbers.
 */
public final class Application {
  static final String ID = "user_id";
  static final String CODE = ID + "_code";
  private static final String PLACE = "place";

  private final SparkSession spark = SparkSession.builder().getOrCreate();
  private final SparkDictionary users = SparkDictionary.open(spark, "users");
  private final PlainSpark plain =
      new PlainSpark(spark, Integer.parseInt(spark.conf().get("spark.sql.shuffle.partitions")));
  private final Map<String, Dataset<Row>> tables = new HashMap<>();
  private final Map<String, Number> answer = new LinkedHashMap<>();

  /** For each partition of the input, what turns a row's running number into its place. */
  private long[] shifts = new long[0];

  private Application() {
    SqlFunctions.register(spark);
  }

  public static void main(String[] arguments) throws IOException {
    Application application = new Application();
    BufferedReader commands = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = commands.readLine()) != null; ) {
      System.out.println(application.obey(line.split("\t", -1)));
    }
    application.spark.stop();
  }

  private String obey(String[] words) throws IOException {
    answer.clear();
    switch (words[0]) {
      case "copy" -> copyDictionary();
      case "survey" -> survey(words[1]);
      case "plain" -> {
        plain.load(read(words[1]), codes -> write(codes, words[2]));
        answer.put("size", plain.size());
      }
      case "load" -> load(read(words[1]), codes -> write(codes, words[2]));
      case "table" -> load(hourOf(words[1], words[2]), rows -> writeTable(rows, words[3]));
      case "encode" -> write(users.latest().encode(read(words[1]), ID), words[2]);
      case "query" -> query(words[1], words[2], words[3]);
      case "settle" -> System.gc();
      default -> throw new IllegalArgumentException(words[0]);
    }
    return answer.entrySet().stream()
        .map(entry -> "\"" + entry.getKey() + "\":" + entry.getValue())
        .collect(joining(",", "{", "}"));
  }

  /** Runs it on the view {@code input}, and writes its rows with tabs between the cells. */
  private void query(String sql, String input, String output) throws IOException {
    // The files are listed once, as a catalog's table would have them.
    tables.computeIfAbsent(input, spark.read()::parquet).createOrReplaceTempView("input");
    Files.write(
        Path.of(output),
        spark.sql(sql).collectAsList().stream().map(row -> row.mkString("\t")).toList());
  }

  private void copyDictionary() {
    SparkSnapshot all = users.latest();
    Dataset<Row> codes = all.vouch(spark.range(1, all.size() + 1).toDF(CODE), CODE);
    plain.build(all.decode(codes, CODE).withColumnRenamed(CODE + "_value", ID), all.size());
  }

  /** Finds which file each partition is, so that the timed jobs need not read file names. */
  private void survey(String input) {
    Row[] files =
        spark
            .read()
            .parquet(input)
            .select(spark_partition_id(), input_file_name().as("file"))
            .distinct()
            .orderBy("file")
            .collectAsList()
            .toArray(Row[]::new);
    shifts = new long[files.length];
    for (int file = 0; file < files.length; file++) {
      int partition = files[file].getInt(0);
      shifts[partition] = ((long) file << 32) - ((long) partition << 33);
    }
  }

  /** A row's place is its file's number and its own, for the checker. */
  private Dataset<Row> read(String input) {
    return spark
        .read()
        .schema(ID + " string")
        .parquet(input)
        .withColumn(
            PLACE,
            element_at(lit(shifts), spark_partition_id().plus(1))
                .plus(monotonically_increasing_id()));
  }

  private static void write(Dataset<Row> frame, String output) {
    frame.select(col(PLACE), col(CODE).as("code")).write().parquet(output);
  }

  private Dataset<Row> hourOf(String table, String hour) {
    return spark
        .table(table)
        .where(col("hour").equalTo(Integer.parseInt(hour)))
        .select(col(ID), col("part").multiply(1L << 32).plus(col("_pos")).as(PLACE));
  }

  /** In the source's codec, which the command keeps too. Iceberg's own is slower. */
  private static void writeTable(Dataset<Row> rows, String table) {
    rows.writeTo(table)
        .tableProperty("write.parquet.compression-codec", "snappy")
        .createOrReplace();
  }

  private void load(Dataset<Row> input, Consumer<Dataset<Row>> writer) {
    long start = System.nanoTime();
    LoadedFrame loaded = users.load(input, ID);
    long committed = System.nanoTime();
    writer.accept(loaded.frame());
    loaded.unpersist();
    answer.put("version", loaded.result().version());
    answer.put("size", loaded.result().size());
    answer.put("strikes", loaded.result().strikes());
    answer.put("rows_looked_up", loaded.rowsLookedUp());
    answer.put("load_s", (committed - start) / 1e9);
    answer.put("write_s", (System.nanoTime() - committed) / 1e9);
    loaded.result().phases().forEach((name, time) -> answer.put(name + "_s", time.toNanos() / 1e9));
  }
}
