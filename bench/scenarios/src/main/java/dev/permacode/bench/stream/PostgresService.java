package dev.permacode.bench.stream;

import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A table with an identity column in PostgreSQL. A value that two calls race for leaves a gap. */
final class PostgresService implements CodeService {
  private static final String GET_OR_ASSIGN =
      """
      with given as materialized (
        select v, n, (select code from TABLE where value = v collate "C") code
        from unnest(?::text[]) with ordinality u(v, n)),
      added as (
        insert into TABLE(value) select distinct v collate "C" from given where code is null order by 1
        on conflict do nothing returning value, code)
      select coalesce(given.code, added.code)
      from given left join added on added.value = given.v collate "C" order by n
      """;

  private final Connection connection;
  private final PreparedStatement statement;

  PostgresService(String url, String name) throws IOException {
    try {
      connection = DriverManager.getConnection(url);
      try (Statement setUp = connection.createStatement()) {
        setUp.execute("set jit = off; set enable_seqscan = off");
        setUp.execute(
            "create table if not exists %s(value text collate \"C\" primary key, code bigint generated always as identity unique)"
                .formatted(name));
      }
      statement = connection.prepareStatement(GET_OR_ASSIGN.replace("TABLE", name));
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  /** A value that a rival has just added is neither found nor inserted, so it is asked again. */
  @Override
  public CompletableFuture<long[]> getOrAssign(Strings values) throws IOException {
    Object[] texts = IntStream.range(0, values.count()).mapToObj(values::text).toArray();
    long[] codes = new long[texts.length];
    try {
      statement.setArray(1, connection.createArrayOf("text", texts));
      do {
        try (ResultSet rows = statement.executeQuery()) {
          for (int row = 0; rows.next(); row++) {
            codes[row] = rows.getLong(1);
          }
        }
      } while (LongStream.of(codes).anyMatch(code -> code == 0));
    } catch (SQLException e) {
      throw new IOException(e);
    }
    return CompletableFuture.completedFuture(codes);
  }
}
