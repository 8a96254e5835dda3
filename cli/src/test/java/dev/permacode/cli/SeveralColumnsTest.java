package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The hourly job: several columns in one pass, and the guards against a wrong one. */
final class SeveralColumnsTest extends Workbench {
  private final Model placesModel = new Model();
  private String places;
  private List<String> columns;

  @BeforeEach
  void createDictionaries(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    places = dictionary + "-places";
    cli.run("create", places, placesModel.createOptions()).succeeded();
    columns = List.of("--column", "id", "--also", places + "=city");
  }

  private List<String> sql(String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      if (statement.execute(query.replace("'./", "'" + folder + "/"))) {
        for (ResultSet result = statement.getResultSet(); result.next(); ) {
          rows.add(result.getString(1));
        }
      }
    }
    return rows;
  }

  private int versionsOfPlaces() throws Exception {
    return cli.run("versions", places, "--json").json().size();
  }

  @Test
  void parquetGetsEveryColumnsCodesAndTheyDecode() throws Exception {
    sql(
        """
        COPY (SELECT i, {'id': 'u' || i % 9000, 'age': i % 90} AS user, 'u' || i % 9973 AS friend,
                     'a/' || i % 2 AS city FROM range(500000) t(i))
        TO './in' (FORMAT parquet, PARTITION_BY city)""");
    JsonNode result =
        run(
                "load",
                "in",
                "--column",
                "user.id",
                "--also",
                places + "=city",
                "--also",
                dictionary + "=friend",
                "--out",
                "out",
                "--json")
            .json();
    assertThat(result.get("also").valueStream().map(it -> it.get("new").asLong()))
        .containsExactly(2L, 9973L);
    assertThat(committedLoads()).hasSize(1);

    String rows = " FROM './out/*/*.parquet' ORDER BY i";
    model.load(sql("SELECT friend" + rows));
    placesModel.load(List.of("a/0", "a/1"));
    assertThat(sql("SELECT \"user.id_code\"" + rows))
        .hasSize(500_000)
        .isEqualTo(model.codes(sql("SELECT \"user\".id" + rows)));
    assertThat(sql("SELECT friend_code" + rows))
        .isEqualTo(model.codes(sql("SELECT friend" + rows)));
    assertThat(sql("SELECT city_code" + rows))
        .isEqualTo(placesModel.codes(sql("SELECT city" + rows)));

    run(
            "decode",
            "out",
            "--column",
            "friend_code",
            "--also",
            dictionary + "=city_code",
            "--out",
            "wrong")
        .failed(1, "a different dictionary");
    run(
            "decode",
            "out",
            "--column",
            "friend_code",
            "--also",
            places + "=city_code",
            "--out",
            "back")
        .succeeded();
    assertThat(
            sql(
                "SELECT count(*) FROM './back/*/*.parquet' WHERE friend = friend_code_value AND city = city_code_value"))
        .containsExactly("500000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "csv.gz", "jsonl"})
  void largeTextKeepsItsColumnsInStep(String ending) throws Exception {
    sql(
"""
COPY (SELECT i, 'u' || i %% 9000 AS id, repeat('a,' || chr(10), 1 + i %% 70) AS note,
             'c' || nullif(i %% 77, 0) AS city FROM range(130000) t(i)) TO './a.%s'"""
            .formatted(ending));
    run("load", "a." + ending, columns, "--drop-values", "--out", "out").succeeded();
    List<String> ids = sql("SELECT id FROM './a.%s' ORDER BY i".formatted(ending));
    List<String> cities =
        sql("SELECT city FROM './a.%s' WHERE city NOTNULL ORDER BY i".formatted(ending));
    model.load(ids);
    placesModel.load(cities);
    assertThat(sql("SELECT id_code FROM './out/a.%s' ORDER BY i".formatted(ending)))
        .isEqualTo(model.codes(ids));
    assertThat(
            sql(
                "SELECT city_code FROM './out/a.%s' WHERE i %% 77 > 0 ORDER BY i"
                    .formatted(ending)))
        .isEqualTo(placesModel.codes(cities));
  }

  @Test
  void encodeWritesWhatTheLoadDidAndOtherColumnsNeedARevision() throws Exception {
    write("a.csv", "id,n,city\nann,1,rome\n,2,rome\nann,3,\n");
    run("load", "a.csv", columns, "--drop-values", "--out", "out").succeeded();
    run("encode", "a.csv", columns, "--drop-values", "--out", "again").succeeded();
    assertThat(lines("out/a.csv"))
        .containsExactly("n,id_code,city_code", "1,1,1", "2,,1", "3,1,")
        .isEqualTo(lines("again/a.csv"));
    assertThat(lines("out/" + manifestsIn("out").getFirst()).getFirst())
        .contains("{\"dictionary\":\"" + places + "\",\"version\":1,\"size\":1,\"mark\":");
    run("load", "a.csv", "--column", "id", "--also", places + "=n", "--drop-values", "--out", "out")
        .failed(1, "--revision 2");
    run("load", "a.csv", columns, "--also", places + "=ID").failed(2, "given twice");
    run("encode", "a.csv", columns, "--version", 1, "--out", "-").failed(2, "--version");
  }

  @Test
  void aRefusalInTheLastDictionaryCommitsNone() throws Exception {
    write("a.csv", "id,city\nann,rome\nann,oslo\n");
    run("load", "a.csv", columns, "--max-new", 1, "--out", "out")
        .failed(1, "2 strings to '" + places);
    assertThat(committedLoads()).isEmpty();
    assertWroteNothing("out");

    cli.run("load", places, write("a.txt", "rome\n"), "--id", "hour").succeeded();
    run("load", "a.csv", columns, "--id", "hour").failed(1, "strings that are not in it");
    assertThat(committedLoads()).isEmpty();
  }

  @Test
  void aFailureBetweenTheCommitsIsNamedAndARerunFinishes(TestCluster cluster) throws Exception {
    write("a.csv", "id,city\nann,rome\n");
    List<Object> job = List.of("a.csv", columns, "--id", "hour", "--part", "0/2", "--out", "out");
    LoadOptions otherPart = LoadOptions.defaults().withId("hour").withPart(1, 2);
    try (Permacode client =
            Permacode.connect(Address.parseList(cluster.address()), ClientOptions.defaults());
        Load users = client.dictionary(dictionary).begin(otherPart);
        Load cities = client.dictionary(places).begin(otherPart)) {
      try (Running first = start("load", job)) {
        assertThat(cities.prepare().added()).isEqualTo(1);
        assertThat(users.commit().version()).isEqualTo(1);
        assertThat(committedLoads()).containsExactly("hour");
        cities.refuse("Its disk is bad.");
        first.await().failed(3, "Its disk is bad", "version 1 of " + dictionary + ".", "--id hour");
      }
      assertThat(versionsOfPlaces()).isZero();
      assertWroteNothing("out");
      try (Running rerun = start("load", job);
          Load again = client.dictionary(places).begin(otherPart)) {
        assertThat(again.commit().size()).isEqualTo(1);
        rerun.await().succeeded();
      }
    }
    assertThat(lines("out/a.csv")).endsWith("ann,rome,1,1");
    assertThat(committedLoads()).containsExactly("hour");
  }

  @Test
  void aDryRunCountsAndLeavesNoTrace() throws Exception {
    loadAndCheck(List.of("ann"));
    write("a.csv", "id,city\nann,rome\nbob,oslo\nbob,\n");
    JsonNode result =
        run("load", "a.csv", columns, "--id", "hour", "--out", "out", "--dry-run", "--json").json();
    assertThat(
            Stream.of("/rows", "/new", "/size", "/also/0/new", "/also/0/nulls")
                .map(at -> result.at(at).asLong()))
        .containsExactly(3L, 1L, 2L, 2L, 1L);
    assertThat(committedLoads()).hasSize(1);
    assertThat(versionsOfPlaces()).isZero();
    assertThat(folder.resolve("out")).doesNotExist();
  }

  @Test
  void anEmptyFolderCommitsOnlyIfAllowed() throws Exception {
    write("in/_SUCCESS", "");
    run("load", "in", columns, "--out", "out").failed(1, "no input files");
    run("load", "nowhere", columns, "--allow-empty").failed(1, "no such file");
    run("load", "in", columns, "--out", "out", "--allow-empty").succeeded();
    assertThat(committedLoads()).hasSize(versionsOfPlaces()).hasSize(1);
    assertThat(manifestsIn("out")).hasSize(1);
    assertThat(recordsIn("out", "open")).isEmpty();
  }

  @Test
  void thePagesExampleRuns() throws Exception {
    String page = Page.read("docs/hourly-job.md").text();
    new Page(page.substring(page.indexOf("## With folders")))
        .replacing("create user_id", "create u" + dictionary)
        .replacing("load user_id", "load u" + dictionary)
        .replacing("create campaign", "create c" + dictionary)
        .replacing("--also campaign", "--also c" + dictionary)
        .runShell(cli);
    assertThat(dataFilesIn("coded/day=2/hour=7")).containsExactly("a.r2.csv", "b.r2.csv");
  }
}
