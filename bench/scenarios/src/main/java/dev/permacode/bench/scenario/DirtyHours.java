package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Lab.DICTIONARY;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** A check, with nothing timed. DuckDB makes the files, and knows which id each cell stands for. */
@Command(
    name = "dirty-hours",
    description =
        "Load hours with nulls, junk and respelled ids, and compare with DuckDB's counts.")
public final class DirtyHours extends Scenario {
  private static final int PARTS = 6;
  private static final List<String> ENDINGS =
      List.of("csv", "jsonl", "parquet", "csv.gz", "tsv", "jsonl.zst");
  private static final List<String> NULLS = List.of("", "\\N", "NULL", "null", "None", "NaN");

  enum Kind {
    UUID("UUID", "00000000-0000-0000-0000-000000000000"),
    INTEGER("BIGINT", "0");

    final String sqlType;
    final String optedOut;

    Kind(String sqlType, String optedOut) {
      this.sqlType = sqlType;
      this.optedOut = optedOut;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(names = "--as", description = "${COMPLETION-CANDIDATES}. Default: uuid.")
  private Kind kind = Kind.UUID;

  @Option(names = "--hours", description = "Default: 336, which is two weeks.")
  private int hours = 336;

  @Option(names = "--rows", description = "Of each hour. Default: 20,000.")
  private int rows = 20_000;

  @Override
  void prepare(Lab lab, Report report) throws IOException {
    lab.cluster().start();
    List<String> nulls =
        Stream.concat(NULLS.stream(), Stream.of(kind.optedOut))
            .flatMap(text -> Stream.of("--null", text))
            .toList();
    List<Object> rule = List.of("--as", kind, "--max-invalid", "1%");
    lab.cluster().run("create", DICTIONARY, "--replicas", lab.replicas(), rule, nulls);
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement duck = connection.createStatement()) {
      duck.execute(
          "SET VARIABLE seed = %d; SET VARIABLE kind = '%s'; SET VARIABLE hours = %d; SET VARIABLE rows = %d;"
                  .formatted(lab.traffic().seed(), kind, hours, rows)
              + IOUtils.resourceToString("/duckdb/dirty.sql", UTF_8));
      for (int hour = 0; hour < hours; hour++) {
        load(lab, duck, hour);
      }
      int counts = 0;
      for (int day = 0; 24 * day < hours; day++) {
        Path bitmaps = lab.scratch("bitmaps/" + day);
        List<String> columns = List.of("--column", "id_code", "--by", "campaign");
        lab.cluster().run("bitmap", lab.scratch("coded/" + day), columns, "--out", bitmaps);
        counts += count(lab, duck, bitmaps, "hour // 24 = " + day);
      }
      counts += count(lab, duck, lab.scratch("bitmaps"), "true");
      return "%d hours loaded with no stop, %d counts equal to DuckDB's".formatted(hours, counts);
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private void load(Lab lab, Statement duck, int hour) throws IOException, SQLException {
    String name = hour / 24 + "/" + hour % 24;
    Path in = Files.createDirectories(lab.scratch("in/" + name));
    Path out = lab.scratch("coded/" + name);
    Files.createFile(in.resolve("_SUCCESS"));
    for (int part = 0; part < PARTS; part++) {
      String ending = part == 0 ? "parquet" : ENDINGS.get((hour + part) % ENDINGS.size());
      String to = sql(in, part + "." + ending) + (ending.equals("tsv") ? " (SEP '\t')" : "");
      duck.execute(
          "COPY (SELECT campaign, cell::%s AS id FROM events WHERE hour = %d AND part = %d ORDER BY row) TO %s"
              .formatted(part == 0 ? kind.sqlType : "TEXT", hour, part, to));
    }
    JsonNode load =
        lab.cluster().run("load", DICTIONARY, in, "--column", "id", "--id", name, "--out", out);
    expect(
        "The rows, nulls, invalid rows and size of hour " + name,
        List.of(line(load, "rows", "nulls", "invalid", "size")),
        ask(
            duck,
            "concat_ws(' ', count(), count_if(fate = 'null'), count_if(fate = 'invalid'),"
                + " (SELECT count(DISTINCT clean) FROM events WHERE hour <= %d))".formatted(hour),
            "events WHERE hour = " + hour));
    expect(
        "The invalid rows that are listed for hour " + name,
        ask(
            duck,
            "concat_ws(' ', file[1], row, value)",
            "read_ndjson(%s)".formatted(sql(out, "_permacode_invalid*"))),
        ask(
            duck,
            "concat_ws(' ', part, row, cell)",
            "events WHERE fate = 'invalid' AND hour = " + hour));
  }

  /** Returns how many counts it compared. */
  private static int count(Lab lab, Statement duck, Path bitmaps, String ofHours)
      throws IOException, SQLException {
    JsonNode counts = lab.cluster().run("count", bitmaps, "--by-name");
    expect(
        "The counts of " + bitmaps,
        counts.valueStream().map(row -> line(row, "group", "count")).sorted().toList(),
        ask(
            duck,
            "concat_ws(' ', campaign, count(DISTINCT clean))",
            "events WHERE " + ofHours + " GROUP BY campaign"));
    return counts.size();
  }

  private static String line(JsonNode object, String... fields) {
    return String.join(" ", Stream.of(fields).map(f -> object.required(f).asString()).toList());
  }

  private static String sql(Path folder, String name) {
    return "'" + folder.resolve(name).toString().replace("'", "''") + "'";
  }

  private static List<String> ask(Statement duck, String line, String from) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (ResultSet answer = duck.executeQuery("SELECT " + line + " FROM " + from)) {
      while (answer.next()) {
        lines.add(answer.getString(1));
      }
    }
    return lines.stream().sorted().toList();
  }

  private static void expect(String what, List<String> ours, List<String> theirs) {
    if (!ours.equals(theirs)) {
      throw new BenchException("%s are %s, and DuckDB has %s.".formatted(what, ours, theirs));
    }
  }
}
