package dev.permacode.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.util.CloseableIterator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
final class AssignFunctionTest {
  private static final Pattern SET = Pattern.compile("SET '(.*)' = '(.*)'");

  private final TableEnvironment flink = TableEnvironment.create(LoopbackFlink.settings());
  private final Permacode client;
  private final String query;

  /** Runs the manual's statements, up to its query. */
  AssignFunctionTest(TestCluster cluster) throws IOException {
    client = Permacode.connect(cluster.address());
    flink.getConfig().set("parallelism.default", "1");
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

  private static String assigning(Dictionary to, String... ids) {
    return "SELECT permacode_assign('%s', '%s', id) FROM (VALUES (%s)) t(id)"
        .formatted(to.name(), to.identity(), String.join("), (", ids));
  }

  @Test
  void theManualsQueryGivesEachIdItsCode() throws Exception {
    Dictionary users = create("user_id", ValueKind.BYTES);
    users.load(Strings.of(List.of("ann")));
    flink.executeSql(
        "CREATE VIEW events AS SELECT * FROM (VALUES ('bob', 1), (CAST(NULL AS STRING), 2), ('ann', 3))"
            + " t(user_id, campaign)");

    assertThat(run(query.replace("5c1f0e6a9b2d7c43", users.identity())))
        .containsExactlyInAnyOrder(Row.of(1, 2L), Row.of(2, null), Row.of(3, 1L));
  }

  @Test
  void numbersAndBytesAreTheSameIdsAsTheirText() throws Exception {
    Dictionary numbers = create("sql-numbers", ValueKind.INTEGER);
    numbers.load(Strings.of(List.of("7")));

    assertThat(run(assigning(numbers, "7", "8"))).containsExactly(Row.of(1L), Row.of(2L));
    assertThat(run(assigning(numbers, "x'38'"))).containsExactly(Row.of(2L));
  }

  @Test
  void explainAddsNothingEvenForAConstant() {
    Dictionary ids = create("sql-explained", ValueKind.BYTES);

    flink.explainSql(
        "SELECT permacode_assign('sql-explained', '%s', 'ann')".formatted(ids.identity()));

    assertThat(ids.latest().size()).isZero();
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

  @Test
  void anInvalidIdFailsTheJobUnlessItIsToBecomeANull() throws Exception {
    String sql = assigning(create("sql-junk", ValueKind.INTEGER), "'junk'", "'7'");
    assertThatThrownBy(() -> run(sql)).hasStackTraceContaining("junk");

    flink.getConfig().set("pipeline.global-job-parameters.permacode.invalid", "null");

    assertThat(run(sql)).containsExactly(Row.of((Object) null), Row.of(1L));
  }
}
