package dev.permacode.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.runtime.typeutils.ExternalTypeInfo;
import org.apache.flink.table.types.DataType;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.CloseableIterator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
final class AssignFunctionTest {
  private static final Pattern SET = Pattern.compile("SET '(.*)' = '(.*)'");

  private final StreamExecutionEnvironment streams =
      StreamExecutionEnvironment.createLocalEnvironment(1, LoopbackFlink.settings());
  private final StreamTableEnvironment flink = StreamTableEnvironment.create(streams);
  private final Permacode client;
  private final String query;

  /** Runs the manual's statements, up to its query. */
  AssignFunctionTest(TestCluster cluster) throws IOException {
    client = Permacode.connect(cluster.address());
    Page page = Page.read("docs/flink.md").replacing("127.0.0.1:7400", cluster.address());
    List<String> statements = List.of(page.examples("sql").get(0).strip().split(";\\s*"));
    for (String statement : statements.subList(0, statements.size() - 1)) {
      Matcher setting = SET.matcher(statement);
      if (setting.matches()) {
        flink.getConfig().set(setting.group(1), setting.group(2));
      } else {
        flink.executeSql(statement);
      }
    }
    query = statements.get(statements.size() - 1);
  }

  @AfterEach
  void disconnect() {
    client.close();
  }

  private Dictionary create(String name, ValueKind kind) {
    return client.create(name, DictionaryOptions.defaults().withRule(Rule.DEFAULT.withKind(kind)));
  }

  private List<Row> run(String sql) throws Exception {
    List<Row> rows = new ArrayList<>();
    try (CloseableIterator<Row> results = flink.executeSql(sql).collect()) {
      results.forEachRemaining(rows::add);
    }
    return rows;
  }

  /** Makes the table {@code events}, whose rows come in this order. */
  private void view(String columns, Row... rows) {
    DataType type =
        flink
            .sqlQuery("SELECT CAST(NULL AS ROW<%s>)".formatted(columns))
            .getResolvedSchema()
            .getColumnDataTypes()
            .get(0);
    flink.createTemporaryView(
        "events",
        flink.fromChangelogStream(streams.fromData(List.of(rows), ExternalTypeInfo.<Row>of(type))));
  }

  private static String assigning(Dictionary to, String... ids) {
    return "SELECT code FROM (VALUES (%s)) t(id) %s"
        .formatted(String.join("), (", ids), join(to, "id", "code"));
  }

  private static String join(Dictionary to, String id, String code) {
    return "LEFT JOIN LATERAL TABLE(permacode_assign('%s', '%s', %s)) AS of_%s(%4$s) ON TRUE"
        .formatted(to.name(), to.identity(), id, code);
  }

  @Test
  void theManualsQueryGivesEachIdItsCode() throws Exception {
    Dictionary users = create("user_id", ValueKind.BYTES);
    users.load(Strings.of(List.of("ann")));
    flink.executeSql(
        "CREATE VIEW events AS SELECT * FROM (VALUES ('bob', 1), (CAST(NULL AS STRING), 2),"
            + " ('ann', CAST(NULL AS INT))) t(user_id, campaign)");

    assertThat(run(query.replace("5c1f0e6a9b2d7c43", users.identity())))
        .containsExactlyInAnyOrder(Row.of(1, 2L), Row.of(2, null), Row.of(null, 1L));
  }

  @Test
  void nullsOfEveryTypePassTwoCallsAndAreNotAdded() throws Exception {
    Dictionary users = create("sql-users", ValueKind.BYTES);
    Dictionary devices = create("sql-devices", ValueKind.INTEGER);
    flink.getConfig().set("pipeline.global-job-parameters.permacode.invalid", "null");
    LocalDate day = LocalDate.of(2026, 5, 1);
    BigDecimal price = new BigDecimal("1.50");
    Row full = Row.of("ann", "7", "mail", 3L, true, 0.5, day, price);
    Row noUser = Row.of(null, "7", null, null, null, null, null, null);
    Row noDevice = Row.of("ann", null, "", -1L, false, null, null, price);
    Row junkDevice = Row.of("ann", "junk", null, 0L, null, -1.0, day, null);
    view(
        "user_id STRING, device_id STRING, s STRING, n BIGINT, b BOOLEAN, f DOUBLE, d DATE, p DECIMAL(5, 2)",
        full,
        noUser,
        noDevice,
        junkDevice);

    assertThat(
            run(
                "SELECT * FROM events %s %s"
                    .formatted(join(users, "user_id", "u"), join(devices, "device_id", "v"))))
        .containsExactly(
            Row.join(full, Row.of(1L, 1L)),
            Row.join(noUser, Row.of(null, 1L)),
            Row.join(noDevice, Row.of(1L, null)),
            Row.join(junkDevice, Row.of(1L, null)));
    assertThat(users.latest().size()).isEqualTo(1);
    assertThat(devices.latest().size()).isEqualTo(1);
  }

  @Test
  void changesKeepTheirKindAndOrderAndCanBeFilteredByCode() throws Exception {
    Dictionary users = create("sql-changed", ValueKind.BYTES);
    users.load(Strings.of(List.of("ann")));
    view(
        "id STRING",
        Row.of("ann"),
        Row.ofKind(RowKind.UPDATE_BEFORE, "ann"),
        Row.ofKind(RowKind.UPDATE_AFTER, "bob"),
        Row.of((Object) null),
        Row.ofKind(RowKind.DELETE, "bob"));

    assertThat(
            run(
                "SELECT code FROM events %s WHERE code IS NOT NULL"
                    .formatted(join(users, "id", "code"))))
        .containsExactly(
            Row.of(1L),
            Row.ofKind(RowKind.UPDATE_BEFORE, 1L),
            Row.ofKind(RowKind.UPDATE_AFTER, 2L),
            Row.ofKind(RowKind.DELETE, 2L));
  }

  @Test
  void aCallAmongTheColumnsIsRefused() {
    assertThatThrownBy(() -> run("SELECT permacode_assign('users', '5c1f0e6a9b2d7c43', 'ann')"))
        .hasStackTraceContaining("Cannot call table function here");
  }

  @Test
  void numbersAndBytesAreTheSameIdsAsTheirText() throws Exception {
    Dictionary numbers = create("sql-numbers", ValueKind.INTEGER);
    numbers.load(Strings.of(List.of("7")));

    assertThat(run(assigning(numbers, "7", "8"))).containsExactly(Row.of(1L), Row.of(2L));
    assertThat(run(assigning(numbers, "x'38'"))).containsExactly(Row.of(2L));
  }

  @Test
  void aConstantIsAddedByTheJobAndNotByExplain() throws Exception {
    Dictionary ids = create("sql-explained", ValueKind.BYTES);
    String sql = "SELECT code FROM (VALUES (1)) t(n) " + join(ids, "'ann'", "code");

    flink.explainSql(sql);

    assertThat(ids.latest().size()).isZero();
    assertThat(run(sql)).containsExactly(Row.of(1L));
  }

  @Test
  void anotherDictionarysMarkIsRefusedBeforeAnythingIsAdded() {
    Dictionary old = create("sql-swapped", ValueKind.BYTES);
    String sql = assigning(old, "'ann'");
    client.rename("sql-swapped", "sql-retired");
    Dictionary successor = create("sql-swapped", ValueKind.BYTES);

    assertThatThrownBy(() -> run(sql)).hasStackTraceContaining("different dictionaries");
    assertThat(successor.latest().size()).isZero();
  }

  /** The second run stands for any restart, since the function keeps nothing. */
  @Test
  void aJobDoesNotGoOnInAHistoryThatMayLackItsCodes(TestCluster cluster, @TempDir Path folder)
      throws Exception {
    Dictionary users = create("sql-restored", ValueKind.BYTES);
    String mark = users.load(Strings.of(List.of("ann"))).result().mark().toString();
    String byIdentity = assigning(users, "'bob'");
    String byMark = byIdentity.replace(users.identity(), mark);
    Cli cli = cluster.cli(folder);
    cli.run("backup", "sql-restored", "--to", "backup").succeeded();
    assertThat(run(byMark)).containsExactly(Row.of(2L));

    cli.run("drop", "sql-restored", "--confirm", "sql-restored").succeeded();
    cli.run("restore", "sql-restored", "--from", "backup").succeeded();
    assertThatThrownBy(() -> run(byMark)).hasStackTraceContaining("has not been resumed");
    cli.run("resume", "sql-restored", "--after", 2).succeeded();

    Snapshot resumed = client.dictionary("sql-restored").latest();
    for (String sql : List.of(byMark, byIdentity)) {
      assertThatThrownBy(() -> run(sql))
          .hasStackTraceContaining("codes above 1")
          .hasStackTraceContaining("give the mark " + resumed.mark());
    }
    assertThat(client.dictionary("sql-restored").latest().count()).isOne();
    assertThat(run(byMark.replace(mark, resumed.mark().toString()))).containsExactly(Row.of(3L));
  }

  @Test
  void aRestoreStopsItOnlyIfCodesAreRetiredAsByAnImport(TestCluster cluster, @TempDir Path folder)
      throws Exception {
    Dictionary users = create("sql-imported", ValueKind.BYTES);
    users.load(Strings.of(List.of("ann")));
    String sql = assigning(users, "'bob'");
    Cli cli = cluster.cli(folder);
    cli.run("backup", "sql-imported", "--to", "backup").succeeded();
    cli.run("drop", "sql-imported", "--confirm", "sql-imported").succeeded();
    cli.run("restore", "sql-imported", "--from", "backup").succeeded();
    cli.run("resume", "sql-imported").succeeded();
    assertThat(run(sql)).containsExactly(Row.of(2L));

    cli.run("drop", "sql-imported", "--confirm", "sql-imported").succeeded();
    cli.run("restore", "sql-imported", "--from", "backup").succeeded();
    Files.writeString(folder.resolve("pairs.csv"), "value,code\ncy,3\n");
    cli.run("import", "sql-imported", "pairs.csv", "--allow-gaps").succeeded();
    cli.run("resume", "sql-imported", "--after", 3).succeeded();
    cli.run("resume", "sql-imported").succeeded();

    assertThatThrownBy(() -> run(sql)).hasStackTraceContaining("codes above 1");
  }

  @Test
  void anInvalidIdFailsTheJobUnlessItIsToBecomeANull() throws Exception {
    String sql = assigning(create("sql-junk", ValueKind.INTEGER), "'junk'", "'7'");
    assertThatThrownBy(() -> run(sql)).hasStackTraceContaining("junk");

    flink.getConfig().set("pipeline.global-job-parameters.permacode.invalid", "null");

    assertThat(run(sql)).containsExactly(Row.of((Object) null), Row.of(1L));
  }
}
