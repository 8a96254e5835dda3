package dev.permacode.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.KnownIssue;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.RandomCounts;
import dev.permacode.testkit.TestCluster;
import io.trino.plugin.hive.HivePlugin;
import io.trino.testing.MaterializedRow;
import io.trino.testing.QueryRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The connector, in a whole Trino in this process, beside a real cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class DictionaryTablesTest {
  private static final int USERS = 50_000;

  /** The ids 0 to 59,999, each twice and with a leading zero, and some that are none. */
  private static final String EVENTS =
      """
      WITH events AS (
        SELECT '0' || cast((a * 1000 + b) % 60000 AS varchar) AS who
        FROM unnest(sequence(0, 119)) x(a), unnest(sequence(0, 999)) y(b)
        UNION ALL VALUES 'undefined', null)
      """;

  private final TestCluster cluster = TestCluster.of(1);
  private final Permacode client = Permacode.connect(cluster.address());
  private final QueryRunner trino = InstalledPlugin.startTrino();
  private final Dictionary users = create("User_Id", "--as", "integer");

  DictionaryTablesTest() throws Exception {}

  private Dictionary create(String name, String... options) throws Exception {
    cluster
        .cli(cluster.folder())
        .run("create", name, "--replicas", 1, "--shards", 4, List.of(options))
        .succeeded();
    return client.dictionary(name);
  }

  @BeforeAll
  void start() throws Exception {
    trino.createCatalog(
        "permacode",
        "permacode",
        Map.of("permacode.cluster", cluster.address(), "permacode.max-scanned-values", "1000"));
    users.load(Strings.of(IntStream.range(0, USERS).mapToObj(Integer::toString).toList()));

    users.load(Strings.of(List.of("59999")));
  }

  @AfterAll
  void stop() throws Exception {
    try (cluster;
        client) {
      trino.close();
    }
  }

  private List<String> rows(String query) {
    return trino.execute(query).getMaterializedRows().stream()
        .map(MaterializedRow::getFields)
        .map(Object::toString)
        .sorted()
        .toList();
  }

  private long codeOf(String id) {
    return users.latest().encode(Strings.of(List.of(id))).get(0);
  }

  /** The questions are those that Spark, ClickHouse and the command get. */
  @Test
  void randomQuestionsAboutParquetTablesGetTheAnswersOfTheStrings(@TempDir Path folder)
      throws Exception {
    create("visitor", "--as", "bytes");
    Cli cli = cluster.cli(folder);
    RandomCounts counts =
        new RandomCounts(folder, "visitor", (_, words) -> cli.run(words).succeeded().out());
    trino.installPlugin(new HivePlugin());
    trino.createCatalog(
        "lake",
        "hive",
        Map.of(
            "hive.metastore", "file",
            "hive.metastore.catalog.dir", "local:///metastore",
            "hive.recursive-directories", "true",
            "fs.local.enabled", "true",
            "local.location", folder.toString()));
    trino.execute("CREATE SCHEMA lake.db");
    trino.execute(
        """
        CREATE TABLE lake.db.tables (day varchar, campaign varchar, site varchar, bitmap varbinary)
        WITH (format = 'PARQUET', external_location = 'local:///tables')
        """);
    String table =
        "(SELECT CAST(day AS int) day, CAST(campaign AS int) campaign, CAST(site AS int) site, bitmap FROM lake.db.tables)";

    counts.check(
        question ->
            trino.execute(question.inSql(table)).getMaterializedRows().stream()
                .map(row -> row.getField(0) + "\t" + row.getField(1))
                .toList());

    Page page = Page.read("docs/sql.md").replacing("FROM tables", "FROM lake.db.tables");
    assertThat(rows(page.section("Large groups").examples("sql").get(1)))
        .isEqualTo(
            cli.run("count", "tables", "--by", "campaign")
                .succeeded()
                .out()
                .lines()
                .map(line -> "[" + line.replace("\t", ", ") + "]")
                .toList());
  }

  @Test
  void aJoinLooksUpEveryRowOfADictionaryThatIsTooLargeToScan() {
    String join =
        EVENTS
            + "SELECT e.who, d.code, d.value FROM events e LEFT JOIN user_id d ON d.spelling = e.who";
    List<MaterializedRow> found = trino.execute(join).getMaterializedRows();

    Codes codes =
        users.latest().find(Strings.of(found.stream().map(it -> (String) it.getField(0)).toList()));
    assertThat(found).hasSize(120_002);
    for (int row = 0; row < found.size(); row++) {
      List<Object> cells = found.get(row).getFields();
      assertThat(cells.get(1)).isEqualTo(codes.has(row) ? codes.get(row) : null);
      assertThat(cells.get(2))
          .isEqualTo(codes.has(row) ? ((String) cells.get(0)).substring(1) : null);
    }
    assertThat(
            rows(
                EVENTS
                    + "SELECT count(*), count(DISTINCT back.value) FROM events e JOIN user_id d ON d.value = substr(e.who, 2) JOIN user_id back ON back.code = d.code"))
        .containsExactly("[%d, %d]".formatted(2 * USERS + 2, USERS + 1));
  }

  @Test
  void aKeyThatIsTooLongForAValueHasNoRow() {
    for (String key : List.of("value", "spelling")) {
      assertThat(
              rows(
                  "SELECT code FROM (VALUES '7', rpad('7', 65536, '0')) t(v) JOIN user_id ON v = "
                      + key))
          .containsExactly("[" + codeOf("7") + "]");
    }
  }

  @Test
  void aVersionSeesNothingLater() throws Exception {
    String query = Page.read("docs/sql.md").section("Dictionaries in Trino").examples("sql").get(1);

    assertThat(rows("WITH events(who) AS (VALUES '007', '59999') " + query))
        .containsExactly("[007, " + codeOf("7") + "]", "[59999, null]");
    assertThatThrownBy(() -> rows("SELECT * FROM user_id FOR VERSION AS OF 99 LIMIT 1"))
        .hasMessageContaining("99");
    assertThatThrownBy(() -> rows("SELECT * FROM user_id FOR TIMESTAMP AS OF DATE '2020-01-01'"))
        .hasMessageContaining("by its number");
  }

  @Test
  void conditionsAreLookupsAndOtherUsesAreRefusedScans() {
    assertThat(rows("SELECT code FROM user_id WHERE value = '7'"))
        .containsExactly("[" + codeOf("7") + "]");
    assertThat(
            rows("SELECT spelling, value FROM user_id WHERE spelling IN ('+7', '07', 'x', '-1')"))
        .containsExactly("[+7, 7]", "[07, 7]");
    assertThat(
            rows(
                "SELECT count(value) FROM user_id WHERE code BETWEEN -5 AND 2000 OR code = 1000000"))
        .containsExactly("[2000]");
    assertThat(rows("SELECT * FROM user_id LIMIT 3")).hasSize(3);
    assertThat(rows("SHOW TABLES")).contains("[user_id]");

    for (String scan :
        List.of(
            "SELECT count(*) FROM user_id",
            "SELECT * FROM user_id WHERE value LIKE '%7' LIMIT 3",
            EVENTS
                + "SELECT count(d.code) FROM events e JOIN user_id d ON lower(d.value) = e.who")) {
      assertThatThrownBy(() -> rows(scan), scan)
          .hasMessageContaining("would read all 50,001 values");
    }
    assertThatThrownBy(() -> rows("SELECT code FROM user_id WHERE value = '007'"))
        .hasMessageContaining("another spelling");
    assertThatThrownBy(() -> rows("SELECT spelling FROM user_id WHERE code = 1"))
        .hasMessageContaining("only be looked up");
  }

  @Test
  void aScanHasImportedErasedAndBinaryValues(@TempDir Path folder) throws Exception {
    Dictionary odd = create("odd");
    Cli cli = cluster.cli(folder);
    Files.writeString(folder.resolve("pairs.csv"), "value,code\nann,2\nbob,5\ncy,9\n");
    cli.run("import", "odd", "pairs.csv", "--allow-gaps").succeeded();
    client.resume("odd");
    odd.latest().erase(new Codes(new long[] {5})).awaitHidden();

    assertThat(rows("SELECT * FROM odd")).containsExactly("[ann, 2]", "[cy, 9]", "[null, 5]");
    assertThat(rows("SELECT code FROM odd WHERE value IS NULL OR value = 'cy'"))
        .containsExactly("[5]", "[9]");
    for (String lookup :
        List.of(
            "odd WHERE value IN ('ann', 'bob')",
            "odd WHERE bytes IN (to_utf8('ann'), to_utf8('bob'))",
            "(VALUES 'ann', 'bob') t(v) JOIN odd ON value = v")) {
      assertThat(rows("SELECT value, code FROM " + lookup)).as(lookup).containsExactly("[ann, 2]");
    }
    assertThat(rows("SELECT value, code FROM odd WHERE spelling = 'bob'"))
        .containsExactly("[null, 5]");
    assertThat(rows("SELECT n, d.value FROM unnest(sequence(0, 12)) t(n) JOIN odd d ON d.code = n"))
        .containsExactly("[2, ann]", "[5, null]", "[9, cy]");
    assertThat(
            rows(
                "SELECT count(*) FROM (VALUES ('ann', 2), ('ann', 3)) t(v, c) JOIN odd d ON d.value = v AND d.code = c"))
        .containsExactly("[1]");

    Strings notText = new Strings();
    notText.add(new byte[] {-1}, 0, 1);
    odd.load(notText);
    assertThatThrownBy(() -> rows("SELECT * FROM odd")).hasMessageContaining("not UTF-8");
    assertThat(rows("SELECT to_hex(bytes) FROM odd WHERE code = 10")).containsExactly("[FF]");
  }

  @Test
  void aLookupFindsWhatAScanDoesAfterAValueIsGivenUp(@TempDir Path folder) throws Exception {
    create("junk", "--as", "bytes").load(Strings.of(List.of("7", "unknown", "guest")));
    cluster
        .cli(folder)
        .run("alter", "junk", "--as=integer", "--null=unknown", "--max-invalid=50%")
        .succeeded();
    List<String> all = rows("SELECT * FROM junk");

    assertThat(all).hasSize(3);
    for (String lookup :
        List.of(
            "junk WHERE value IN ('7', 'unknown', 'guest', 'absent', '')",
            "junk WHERE bytes IN (X'37', to_utf8('unknown'), to_utf8('guest'))",
            "(VALUES '7', 'unknown', 'guest') t(v) JOIN junk ON value = v")) {
      assertThat(rows("SELECT value, code FROM " + lookup)).as(lookup).isEqualTo(all);
    }
    assertThat(rows("SELECT value FROM junk WHERE spelling IN ('07', 'unknown', 'guest')"))
        .containsExactly("[7]");
  }

  /** A clause that gives Trino the rows of the command's table. */
  private static String asTables(Path folder, String groups) throws Exception {
    List<String> cells = new ArrayList<>();
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement();
        ResultSet table =
            statement.executeQuery(
                "SELECT concat_ws(''',''', %s), hex(bitmap) FROM '%s/*.parquet'"
                    .formatted(groups, folder))) {
      while (table.next()) {
        cells.add("('%s', X'%s')".formatted(table.getString(1), table.getString(2)));
      }
    }
    return "WITH tables(%s, bitmap) AS (VALUES %s) ".formatted(groups, String.join(", ", cells));
  }

  @Test
  void cellsOfTwoHistoriesAreNotMerged(@TempDir Path folder) throws Exception {
    Cli cli = cluster.cli(folder);
    create("forked", "--as", "bytes");
    Files.writeString(folder.resolve("rows.csv"), "day,user\n1,ann\n");
    cli.run("backup", "forked", "--to", "backup").succeeded();
    for (String history : List.of("lost", "resumed")) {
      if (history.equals("resumed")) {
        cli.run("drop", "forked", "--confirm", "forked").succeeded();
        cli.run("restore", "forked", "--from", "backup").succeeded();
        cli.run("resume", "forked", "--after", 1).succeeded();
      }
      cli.run("load", "forked", "rows.csv", "--column=user", "--out", history).succeeded();
      cli.run("bitmap", history, "--column=user_code", "--by=day", "--table", "--out=t/" + history)
          .succeeded();
    }
    String count =
        asTables(folder.resolve("t/*"), "day")
            + "SELECT permacode_count(permacode_union_agg(bitmap)) FROM tables";

    KnownIssue.expectFailure(
        "sql-merges-two-dictionaries",
        () -> assertThatThrownBy(() -> rows(count)).hasMessageContaining("histories"));
  }

  private record Event(int day, int campaign, String user) {}

  /** The connector for Spark has the same check of its own. */
  @Test
  void randomQuestionsGetTheAnswersOfTheCommandAndOfTheStrings(@TempDir Path folder)
      throws Exception {
    Random random = new Random(8);
    List<Event> events =
        Stream.generate(
                () ->
                    new Event(
                        random.nextInt(4),
                        random.nextInt(1 + random.nextInt(5)),
                        "u" + random.nextInt(900)))
            .limit(2500)
            .toList();
    Files.write(
        folder.resolve("rows.csv"),
        Stream.concat(
                Stream.of("day,campaign,user"),
                events.stream().map(it -> it.day + "," + it.campaign + "," + it.user))
            .toList());
    Cli cli = cluster.cli(folder);
    create("asked");
    cli.run("load", "asked", "rows.csv", "--column=user", "--out=coded").succeeded();
    cli.run(
            "bitmap",
            "coded",
            "--column=user_code",
            "--by=day",
            "--by=campaign",
            "--table",
            "--out=t")
        .succeeded();
    String tables = asTables(folder.resolve("t"), "day, campaign");
    for (int round = 0; round < 9; round++) {
      int first = random.nextInt(4);
      List<Integer> later = List.of((first + 1) % 4, (first + random.nextInt(1, 4)) % 4);
      int operator = round % 3;
      List<String> expected = new ArrayList<>();
      for (int campaign : IntStream.range(0, 5).toArray()) {
        Function<List<Integer>, List<String>> usersOn =
            days ->
                events.stream()
                    .filter(it -> it.campaign == campaign && days.contains(it.day))
                    .map(Event::user)
                    .toList();
        Set<String> users = new HashSet<>(usersOn.apply(List.of(first)));
        List.<Consumer<List<String>>>of(users::retainAll, users::addAll, users::removeAll)
            .get(operator)
            .accept(usersOn.apply(later));
        expected.add(List.of(campaign, users.size()).toString());
      }

      String days = "in ('%d', '%d')".formatted(later.get(0), later.get(1));
      String counted =
          cli.run(
                  "count",
                  "t",
                  "--set=a:day=" + first,
                  "--set=b:day " + days,
                  "--of=a" + "&|-".charAt(operator) + "b",
                  "--by=campaign")
              .succeeded()
              .out();
      assertThat(counted.lines().map(it -> List.of(it.split("\t")).toString())).isEqualTo(expected);
      assertThat(
              rows(
                  tables
                      + """
          SELECT campaign, permacode_count(permacode_%s(
            permacode_union_agg(bitmap) FILTER (WHERE day = '%d'),
            permacode_union_agg(bitmap) FILTER (WHERE day %s)))
          FROM tables GROUP BY 1
          """
                          .formatted(List.of("and", "or", "andnot").get(operator), first, days)))
          .isEqualTo(expected);
    }
  }

  @Test
  void theCommandsTablesAreCountedUnderTheirLabels(@TempDir Path folder) throws Exception {
    Cli cli = cluster.cli(folder);
    create("campaign");
    create("viewer");
    Files.writeString(
        folder.resolve("rows.csv"), "campaign,user\nmail,ann\nmail,bob\nvideo,ann\nmail,ann\n");
    cli.run("load", "viewer", "rows.csv", "--column", "user", "--out", "half").succeeded();
    cli.run("load", "campaign", "half", "--column", "campaign", "--out", "coded").succeeded();
    cli.run(
            "bitmap",
            "coded",
            "--column",
            "user_code",
            "--by",
            "campaign_code",
            "--table",
            "--out",
            "t")
        .succeeded();
    String query =
        Page.read("docs/sql.md").section("Dictionaries in Trino").examples("sql").getFirst();

    assertThat(rows(asTables(folder.resolve("t"), "campaign_code") + query))
        .containsExactly("[mail, 2]", "[video, 1]");
  }
}
