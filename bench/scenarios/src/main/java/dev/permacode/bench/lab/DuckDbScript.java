package dev.permacode.bench.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.bench.data.Format;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.apache.commons.io.IOUtils;
import tools.jackson.databind.json.JsonMapper;

/** The DuckDB process: runs one of the scripts in duckdb/, and prints its times as JSON. */
final class DuckDbScript {
  private static final String PHASE_MARK = "-- phase: ";

  private DuckDbScript() {}

  /**
   * Takes the script's name, the database file, the input and output folders, and the input's
   * format.
   */
  public static void main(String[] arguments) throws IOException, SQLException {
    String script = IOUtils.resourceToString("/duckdb/" + arguments[0] + ".sql", UTF_8);
    DriverManager.getConnection("jdbc:duckdb:").close(); // Loads the library, off the clock.

    Figures figures = new Figures();
    double coreBefore = Proc.coreSeconds(ProcessHandle.current());
    long start = System.nanoTime();
    // Never closed: the clock stops before the memory is given back, which favours DuckDB.
    Connection connection = DriverManager.getConnection("jdbc:duckdb:" + arguments[1]);
    for (String phase : script.split(PHASE_MARK, -1)) {
      if (phase.isEmpty()) {
        continue;
      }
      String[] nameAndSql = phase.split("\n", 2);
      long phaseStart = System.nanoTime();
      try (Statement statement = connection.createStatement()) {
        statement.execute(
            nameAndSql[1]
                .replace(":rows", rowsOf(arguments[2], Format.valueOf(arguments[4])))
                .replace(":input", quote(arguments[2] + "/*.parquet"))
                .replace(":output", quote(arguments[3])));
      }
      figures.with("phase_" + nameAndSql[0] + "_s", Meter.secondsSince(phaseStart));
    }
    figures.with(Figures.WALL, Meter.secondsSince(start));
    figures.with(Figures.CORE, Proc.coreSeconds(ProcessHandle.current()) - coreBefore);
    System.out.println(JsonMapper.shared().writeValueAsString(figures.asMap()));
  }

  /** A table of each row's id and place. */
  private static String rowsOf(String folder, Format format) {
    String files = quote(folder + "/*." + format);
    if (format == Format.PARQUET) {
      return "(SELECT user_id, (file_index::BIGINT << 32) | file_row_number AS place FROM read_parquet(%s))"
          .formatted(files);
    }
    return "%s(%s, auto_detect = false, columns = {user_id: 'VARCHAR', place: 'BIGINT'}%s)"
        .formatted(
            format.isJson() ? "read_ndjson" : "read_csv",
            files,
            format.isJson() ? "" : ", header = true");
  }

  private static String quote(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
