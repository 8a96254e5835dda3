package dev.permacode.bench.data;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** Events with three columns of ids, and ten others. Each user has one device. */
public final class WideTable {
  public static final List<String> IDS = List.of(Input.COLUMN, "device_id", "campaign");

  private static final int CAMPAIGNS = 1000;

  private WideTable() {}

  private static String widening(Path from, Path to) {
    return """
      COPY (
        SELECT user_id, md5(user_id)::UUID::VARCHAR AS device_id,
          'campaign-' || if(n %% 2 = 0, n // 2 %% %d, n %% 10) AS campaign,
          make_timestamp(1800000000000000 + (h %% 3600000000)::BIGINT) AS seen,
          ['view', 'click', 'install'][1 + (h %% 3)::INT] AS event,
          'country-' || h %% 199 AS country, 'os-' || h %% 11 AS os,
          'https://site-' || h %% 50021 || '.example/' AS site, (h %% 1000003)::INT AS placement,
          (h %% 10007) / 1e4 AS price, (h %% 60013)::INT AS millis, h %% 7 = 0 AS viewable,
          (h >> 1)::BIGINT AS auction
        FROM (SELECT user_id, file_row_number AS n, hash(user_id, file_row_number) AS h FROM read_parquet(%s))
      ) TO %s (ROW_GROUP_SIZE 1048576)
      """
        .formatted(CAMPAIGNS, quote(from), quote(to));
  }

  /** Writes the table around these users, in the same files and order. */
  public static Input around(Input users, Path folder) throws IOException {
    Input wide = users.in(Files.createDirectories(folder));
    Share.ALL.forEachFile(
        users.rows(),
        file -> {
          try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
              Statement statement = duckDb.createStatement()) {
            statement.execute("SET threads = 1");
            statement.execute(widening(users.file(file), wide.file(file)));
          } catch (SQLException e) {
            throw new IOException(e);
          }
          Files.delete(users.file(file));
          try (FileChannel written = FileChannel.open(wide.file(file))) {
            written.force(true);
          }
        });
    return wide;
  }

  private static String quote(Path file) {
    return "'" + file.toString().replace("'", "''") + "'";
  }

  /**
   * The numbers of one column's ids. The first file must have 2,000 rows, to hold every campaign.
   */
  public static Rows idsOf(String column, Rows users) {
    if (!column.equals(IDS.getLast())) {
      return users;
    }
    return new Rows(
        users.fileStarts(),
        CAMPAIGNS,
        row -> {
          long n = row - users.fileStarts()[users.fileOf(row)];
          return n % 2 == 0 ? n / 2 % CAMPAIGNS : n % 10;
        });
  }
}
