package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.ClickHouse;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The queries of docs/sql.md, against DuckDB's counts of the strings. */
final class OtherEnginesTest extends Workbench {
  private String duckDb(String query) throws Exception {
    StringBuilder lines = new StringBuilder();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET file_search_path = '" + folder + "'");
      for (ResultSet rows = statement.executeQuery(query); rows.next(); ) {
        lines.append(rows.getString(1) + "\t" + rows.getLong(2) + "\n");
      }
    }
    return lines.toString();
  }

  private String countsBy(String column) throws Exception {
    return duckDb(
        "SELECT %s, count(DISTINCT user) FROM 'coded/*/*.csv' GROUP BY 1 ORDER BY 2 DESC"
            .formatted(column));
  }

  @Test
  void theirQueriesCountExactly(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    cli.run("create", "campaign", "--shards", 2).succeeded();
    Random random = new Random(1);
    for (int day = 1; day <= 2; day++) {
      StringBuilder text = new StringBuilder("campaign,user\nrare,ann\n");
      for (int row = 0; row < 100_000; row++) {
        text.append(
            "c"
                + random.nextInt(1 + random.nextInt(3 * day))
                + ","
                + user(random.nextInt(200_000))
                + "\n");
      }
      run(
              "load",
              write(day + ".csv", text.toString()),
              "--column=user",
              "--also=campaign=campaign",
              "--out=coded/" + day)
          .succeeded();
      cli.run(
              "bitmap",
              "coded/" + day,
              "--column=user_code",
              "--by=campaign_code",
              "--table",
              "--out=tables/" + day)
          .succeeded();
    }
    cli.run("export", "campaign", "--version", 1, "--out", "labels/1").succeeded();
    cli.run("export", "campaign", "--since=1", "--version=2", "--out", "labels/2").succeeded();
    Page page = Page.read("docs/sql.md");
    assertThat(duckDb(page.section("DuckDB").examples("sql").getFirst()))
        .hasLineCount(7)
        .isEqualTo(countsBy("campaign"));
    String byCode = countsBy("campaign_code");
    assertThat(cli.run("count", "tables", "--by", "campaign_code", "--top", 9).out())
        .isEqualTo(byCode);

    assumeTrue(ClickHouse.isInstalled(), ".ci/run installs ClickHouse");
    String query = page.section("ClickHouse").examples("sql").getFirst();
    assertThat(ClickHouse.query(folder, query).succeeded().out()).isEqualTo(byCode);

    cli.run("bitmap", "coded/1", "--column=user_code", "--by=campaign", "--table", "--out=tables/3")
        .succeeded();
    assertThat(ClickHouse.query(folder, query))
        .as("a table that lacks the query's column")
        .matches(result -> result.status() != 0 && result.err().contains("campaign_code"));
  }

  @Test
  void clickHouseDoesNotMergeTwoDictionariesTables(TestCluster cluster) throws Exception {
    assumeTrue(ClickHouse.isInstalled(), ".ci/run installs ClickHouse");
    for (String user : List.of("ann", "bob")) {
      create(cluster, new Model());
      run(
              "load",
              write(user + ".csv", "campaign_code,user\n1," + user + "\n"),
              "--column=user",
              "--out",
              user)
          .succeeded();
      cli.run(
              "bitmap",
              user,
              "--column=user_code",
              "--by=campaign_code",
              "--table",
              "--out=tables/" + user)
          .succeeded();
    }
    String query = Page.read("docs/sql.md").section("ClickHouse").examples("sql").getFirst();
    assertThat(ClickHouse.query(folder, query))
        .matches(result -> result.status() != 0 && result.err().contains("different dictionaries"));

    // These cells have no tag, like those of earlier releases.
    String bare = write("bare.csv", "campaign_code,code\n1,7\n2,7\n");
    cli.run(
            "bitmap",
            bare,
            "--column=code",
            "--by=campaign_code",
            "--table",
            "--out=tables/bob",
            "--overwrite")
        .succeeded();
    assertThat(ClickHouse.query(folder, query).succeeded().out()).isEqualTo("1\t2\n2\t1\n");
  }
}
