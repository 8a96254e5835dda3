package dev.permacode.iceberg.commands;

import static dev.permacode.iceberg.commands.TestLake.day;
import static dev.permacode.iceberg.commands.TestLake.name;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Days that have outlived their events stay, whatever is run or advised. */
final class TableHistoryTest extends TableWorkbench {
  private Result bitmap(Object... options) throws Exception {
    return cli.run(
        "bitmap",
        name("coded"),
        List.of("--column", "uid_code", "--by", "ts_day", "--by", "campaign"),
        List.of("--out", name("users")),
        List.of(options));
  }

  private Result job(Object... options) throws Exception {
    load().succeeded();
    return bitmap("--since", "20d", List.of(options));
  }

  private String count(Object... options) throws Exception {
    return cli.run("count", name("users"), List.of(options)).succeeded().out().strip();
  }

  private static OffsetDateTime at(int daysAgo, int hour) {
    return day(daysAgo).atTime(hour, 0).atOffset(ZoneOffset.UTC);
  }

  private void add(OffsetDateTime time, String user) throws Exception {
    Table events = lake.table("events");
    TestLake.append(
        events, events.schema(), List.of(TestLake.row(events.schema(), 1L, user, "US", time)));
  }

  private void retainFrom(OffsetDateTime time) {
    lake.table("events")
        .newDelete()
        .deleteFromRowFilter(Expressions.lessThan("ts", time.toString()))
        .commit();
  }

  /** The bitmaps are then the only record of ann. */
  private void keepAnOldDay() throws Exception {
    lake.createEvents();
    add(at(40, 12), "ann");
    add(at(25, 12), "bob");
    add(at(3, 12), "cy");
    job().succeeded();
    retainFrom(at(30, 0));
    job().succeeded();
  }

  /** What the message gives to an option. */
  private static String advised(Result refusal, String option) {
    Matcher advice = Pattern.compile(option + " (\\d[^ .]*)").matcher(refusal.err());
    assertThat(advice.find()).as(refusal.err()).isTrue();
    return advice.group(1);
  }

  @Test
  void theHourlyJobGainsBackfillsAndRowsWithNoTimeAfterAnyOtherRun() throws Exception {
    keepAnOldDay();
    add(at(28, 12), "backfilled");
    add(at(2, 12), "during an outage");
    TestLake.append(
        lake.table("events"),
        TestLake.EVENTS,
        List.of(TestLake.row(TestLake.EVENTS, 1L, "timeless", "US", null)));
    load("--since", day(0)).succeeded();
    bitmap("--since", day(0)).succeeded();
    assertThat(count()).isEqualTo("6");
    assertThat(bitmap("--since", "all").succeeded().err()).contains("ts_day=" + day(40));
    assertThat(count()).isEqualTo("6");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retentionWithinADayIsRefusedAndADeleteThereIsNot(boolean byDeleteFiles) throws Exception {
    lake.createEvents();
    add(at(5, 1), "early");
    add(at(5, 12), "deleted");
    add(at(5, 23), "late");
    add(at(1, 12), "recent");
    Object[] since = {"--since", "20d"};
    load(since).succeeded();
    cli.run("load", users, name("events"), "--column", "uid", "--out", name("exact")).succeeded();
    List<Object> bitmaps =
        List.of("bitmap", name("exact"), "--by", "ts_day", "--out", name("users"));
    cli.run(bitmaps, List.of(since)).succeeded();

    TestLake.deleteEqual(lake.table("events"), "uid", "deleted");
    load(since).succeeded();
    cli.run("load", users, name("events"), "--column", "uid", "--out", name("exact")).succeeded();
    cli.run(bitmaps, List.of(since)).succeeded();
    assertThat(count()).isEqualTo("3");

    if (byDeleteFiles) {
      TestLake.deleteEqual(lake.table("events"), "uid", "early");
    } else {
      retainFrom(at(5, 6));
    }
    cli.run("load", users, name("events"), "--column", "uid", "--out", name("exact")).succeeded();
    Result refused = cli.run(bitmaps, List.of(since)).failed(1, "ts_day=" + day(5), "retention");
    cli.run(bitmaps, "--since", advised(refused, "--since")).succeeded();
    cli.run(bitmaps, List.of(since)).succeeded();
    assertThat(count()).isEqualTo("3");
    load("--since", advised(load(since).failed(1, "ts_day=" + day(5)), "--since")).succeeded();
    assertThat(lake.rows("coded", "uid")).containsExactlyInAnyOrder("early", "late", "recent");
    assertThat(load("--since", "20d", "--restate", "day=" + day(5)).succeeded().err())
        .contains("was not restated");
    load("--since", "20d", "--restate", "ts_day=" + day(5)).succeeded();
    assertThat(lake.rows("coded", "uid")).containsExactlyInAnyOrder("late", "recent");
  }

  @Test
  void bitmapsWithNoPeriodOutliveTheEventsToo() throws Exception {
    lake.create(
        "events",
        TestLake.EVENTS,
        PartitionSpec.builderFor(TestLake.EVENTS).identity("campaign").build());
    lake.addEvents(0, "2026-01-01", "ann");
    lake.addEvents(0, "2026-02-01", "bob");
    load().succeeded();
    List<Object> bitmaps =
        List.of("bitmap", name("coded"), "--by", "campaign", "--out", name("users"));
    cli.run(bitmaps, "--since", "all").succeeded();
    lake.table("events")
        .newDelete()
        .deleteFromRowFilter(Expressions.equal("campaign", "2026-01-01"))
        .commit();
    lake.addEvents(0, "2026-03-01", "cy");
    load().succeeded();
    Result refused = cli.run(bitmaps, "--since", "all").failed(1, "only record: all.");
    cli.run(bitmaps, "--since", advised(refused, "--since")).succeeded();
    assertThat(count()).isEqualTo("3");
    cli.run(bitmaps, "--since", "all", "--restate", "all").succeeded();
    assertThat(count()).isEqualTo("2");
  }

  @Test
  void codedDaysStayThroughAChangeFromDaysToHours() throws Exception {
    lake.createEvents();
    add(at(40, 12), "ann");
    add(at(25, 12), "bob");
    add(at(20, 0), "cy");
    add(at(20, 23), "dee");
    add(at(1, 12), "eve");
    load("--since", "all").succeeded();
    retainFrom(at(30, 0));
    load("--since", "20d").succeeded();
    lake.table("events")
        .updateSpec()
        .removeField("ts_day")
        .addField(Expressions.hour("ts"))
        .commit();
    lake.table("events").newDelete().deleteFromRowFilter(Expressions.equal("uid", "dee")).commit();
    add(at(20, 23), "dee");
    TestLake.deleteEqual(lake.table("events"), "uid", "eve");
    // A duration that ends within the old day, whatever the time is.
    String since = (20 * 24 - 12 + OffsetDateTime.now(ZoneOffset.UTC).getHour()) + "h";
    for (String bound : List.of(since, "all")) {
      load("--since", bound).succeeded();
      assertThat(lake.rows("coded", "uid")).containsExactlyInAnyOrder("ann", "bob", "cy", "dee");
    }
    load().failed(1, "ts_day=" + day(40));
    assertThat(load("--drop-values", "--since", "20d").failed(1, "keep this one").err())
        .doesNotContain("drop this one");
  }

  @Test
  void aJobGoesOnByItsOwnColumnWhenTheSourceGainsAFinerOne() throws Exception {
    Schema schema =
        new Schema(
            NestedField.optional(1, "uid", Types.StringType.get()),
            NestedField.optional(2, "dt", Types.DateType.get()),
            NestedField.optional(3, "ts", Types.TimestampType.withZone()));
    Table events =
        lake.create("events", schema, PartitionSpec.builderFor(schema).identity("dt").build());
    TestLake.append(events, schema, List.of(TestLake.row(schema, "ann", day(3), at(3, 12))));
    load("--since", "20d").succeeded();
    events.updateSpec().addField(Expressions.hour("ts")).commit();
    TestLake.append(events, schema, List.of(TestLake.row(schema, "bob", day(1), at(1, 12))));
    load("--since", "20d").succeeded();
    assertThat(lake.rows("coded", "uid")).containsExactlyInAnyOrder("ann", "bob");
  }

  @Test
  void aRebuildPutsBackDeletedBitmapsOrNamesTheSnapshotThatHasThem() throws Exception {
    keepAnOldDay();
    lake.table("users")
        .newDelete()
        .deleteFromRowFilter(Expressions.lessThan("ts_day", day(10).toString()))
        .commit();
    job().failed(1, "add --rebuild");
    Result refused = job("--rebuild").failed(1, ": ts_day=" + day(40) + ".");
    lake.table("users")
        .manageSnapshots()
        .rollbackTo(Long.parseLong(advised(refused, "snapshot")))
        .commit();
    job().succeeded();
    assertThat(count()).isEqualTo("3");

    lake.table("users")
        .newDelete()
        .deleteFromRowFilter(Expressions.equal("ts_day", day(25).toString()))
        .commit();
    job("--rebuild").succeeded();
    assertThat(count()).isEqualTo("3");
  }

  @Test
  void aUserCanBeDeletedFromACodedDayThatHasOutlivedItsEvents() throws Exception {
    lake.createEvents();
    lake.addEvents(40, "US", "ann", "bob");
    lake.addEvents(3, "US", "cy");
    load("--since", "20d").succeeded();
    retainFrom(at(30, 0));
    load("--since", "20d").succeeded();
    bitmap("--since", "20d").succeeded();
    TestLake.deleteEqual(lake.table("coded"), "uid", "ann");
    load("--since", "20d", "--rebuild").failed(1, "add --assume-same");
    load("--since", "20d", "--rebuild", "--assume-same").succeeded();
    load("--since", "20d").succeeded();
    assertThat(lake.rows("coded", "uid")).containsExactlyInAnyOrder("bob", "cy");
    bitmap("--since", "20d", "--restate", "ts_day=" + day(40)).succeeded();
    assertThat(count()).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterARestoreOldBitmapsGoOnUnlessCodesAreRetired(boolean retires) throws Exception {
    cli.start("load", users, "-").feed("first\n").await().succeeded();
    cli.run("backup", users, "--to", "backup").succeeded();
    keepAnOldDay();
    cli.run("export", users, "--out", "pairs").succeeded();
    cli.run("drop", users, "--confirm", users).succeeded();
    cli.run("restore", users, "--from", "backup", "--replicas", 1).succeeded();
    if (retires) {
      cli.run("resume", users, "--after", 100).succeeded();
    } else {
      cli.run("import", users, "pairs", "--column", "value", "--code-column", "code").succeeded();
      cli.run("resume", users).succeeded();
    }
    load("--rebuild").succeeded();
    if (retires) {
      job("--rebuild", "--assume-same").failed(1, "ts_day=" + day(40), "retired", "keep this one");
    } else {
      job("--rebuild").failed(1, "ts_day=" + day(40), "add --assume-same");
      job("--rebuild", "--assume-same").succeeded();
      job().succeeded();
      assertThat(cli.run("decode", users, name("users"), "--out", "-").succeeded().out().lines())
          .containsExactlyInAnyOrder("ann", "bob", "cy");
    }
    assertThat(count()).isEqualTo("3");
  }

  @Test
  void bitmapsGoOnWhenTheCodedTableIsMadeAgainWithAnotherColumn() throws Exception {
    keepAnOldDay();
    List<Object> also = List.of("--also", createDictionary("bytes") + "=id");
    load(also).failed(1, "drop this one");
    lake.catalog.dropTable(TableIdentifier.of("ads", "coded"), false);
    load(also).succeeded();
    bitmap("--since", "20d").succeeded();
    assertThat(count()).isEqualTo("3");
    Result refused =
        bitmap("--since", "20d", "--by", "id").failed(1, "keep this one", "count takes");
    assertThat(refused.err()).doesNotContain("drop this");
  }

  @Test
  void anAsThatWouldRenameOnlyRecentGroupsIsRefused() throws Exception {
    keepAnOldDay();
    lake.addEvents(1, "us", "dee");
    job("--as", "campaign=text").failed(1, "old names", "bytes");
    job("--as", "campaign=bytes").succeeded();
    assertThat(count("--by", "campaign", "--as", "campaign=text")).isEqualTo("us\t4");
  }

  @Test
  void aRefusedFirstRunDoesNotBarItsOwnAdvice() throws Exception {
    users = "d-" + users;
    cli.run("create", users, "--replicas", 1).succeeded();
    Schema schema = new Schema(NestedField.optional(1, "uid", Types.DoubleType.get()));
    Table events = lake.create("events", schema, PartitionSpec.unpartitioned());
    TestLake.append(events, schema, List.of(TestLake.row(schema, 7.0)));
    load().failed(1, "--as integer");
    cli.run("bitmap", name("coded"), "--since", "all", "--out", name("users"))
        .failed(1, "has no rows yet");
    load("--as", "integer").succeeded();
    assertThat(lake.rows("coded", "uid_code")).containsExactly("1");
    load().failed(1, "Its recipe is");
  }

  @Test
  void aTargetThatTakesARenamedTablesNameGetsAFolderOfItsOwn() throws Exception {
    keepAnOldDay();
    String usual = lake.table("users").location();
    assertThat(usual).endsWith("/users");
    lake.catalog.renameTable(TableIdentifier.of("ads", "users"), TableIdentifier.of("ads", "kept"));
    job().succeeded();
    String own = lake.table("users").location() + "/";
    assertThat(own).doesNotStartWith(usual + "/");
    assertThat(TestLake.filesOf(lake.table("users")))
        .isNotEmpty()
        .allMatch(it -> it.file().location().startsWith(own));
  }

  /** Takes out of a table's metadata what release 0.7.0 did not write, or wrote otherwise. */
  private void asTheLastReleaseWroteIt(String name, String recipe) throws Exception {
    Table table = lake.table(name);
    Path file = Path.of(((HasTableOperations) table).operations().current().metadataFileLocation());
    Files.writeString(
        file,
        Files.readString(file)
            .replaceAll("\"permacode\\.(retention|naming|retired|warnings)\"", "\"other.$1\"")
            .replace(" checked\"", "\"")
            .replace(table.properties().get("permacode.recipe"), recipe));
  }

  @Test
  void tablesOfTheLastReleaseGoOnAndKeepTheirDays() throws Exception {
    lake.createEvents();
    add(at(40, 12), "ann");
    add(at(3, 12), "bob");
    load("--since", "20d").succeeded();
    bitmap("--since", "20d").succeeded();
    retainFrom(at(30, 0));
    load("--since", "20d").succeeded();
    Table coded = lake.table("coded");
    String recipe = coded.properties().get("permacode.recipe");
    asTheLastReleaseWroteIt("coded", recipe);
    asTheLastReleaseWroteIt(
        "users",
        "bitmap %s; field 1000001; by field 4 DAY; by field 3%s"
            .formatted(coded.uuid(), recipe.substring(recipe.indexOf("; dictionaries"))));
    add(at(1, 12), "cy");
    load().failed(1, "ts_day=" + day(40));
    load("--since", "20d").succeeded();
    bitmap("--since", "20d", "--as", "campaign=text").failed(1, "old names");
    bitmap("--since", "20d").succeeded();
    assertThat(count()).isEqualTo("3");
    assertThat(lake.table("users").properties().get("permacode.recipe"))
        .contains(lake.table("events").uuid().toString());
  }
}
