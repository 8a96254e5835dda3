package dev.permacode.iceberg.commands;

import static dev.permacode.iceberg.commands.TestLake.day;
import static dev.permacode.iceberg.commands.TestLake.name;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli.Result;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

final class TableBitmapsTest extends TableWorkbench {
  private Result bitmap(Object... options) throws Exception {
    load().succeeded();
    return cli.run(
        "bitmap",
        name("coded"),
        "--by",
        "ts_day",
        "--by",
        "campaign",
        "--out",
        name("users"),
        List.of(options));
  }

  private Result count(Object... options) throws Exception {
    return cli.run("count", name("users"), List.of(options)).succeeded();
  }

  @Test
  void bitmapsOutliveTheEventsAndSayWhatTheyAreFrom() throws Exception {
    lake.createEvents();
    lake.addEvents(40, "winter", "ann", "bob");
    lake.addEvents(3, "spring", "bob", "cy", null);
    bitmap().failed(2, "Say with --since");
    bitmap("--since", "all").succeeded();

    lake.table("events")
        .newDelete()
        .deleteFromRowFilter(Expressions.lessThan("ts", day(30) + "T00:00:00+00:00"))
        .commit();
    lake.addEvents(3, "spring", "cy", "dee");
    bitmap("--since", "all").failed(1, "ts_day=" + day(40), "--restate");
    bitmap("--since", "20d").succeeded();
    assertThat(count("--by", "ts_day").out().lines())
        .containsExactly(day(40) + "\t2", day(3) + "\t3");
    assertThat(lake.rows("users", "ts_day", "campaign"))
        .contains(day(40) + " winter", day(3) + " spring");

    var last = lake.table("events").currentSnapshot();
    Result all = count();
    assertThat(all.out()).isEqualTo("4\n");
    assertThat(all.err())
        .contains("From " + name("events"), "(snapshot " + last.snapshotId() + ")");
    JsonNode old = count("--where", "ts_day<" + day(30), "--json").json();
    assertThat(old.get("count").asInt()).isEqualTo(2);
    assertThat(Instant.parse(old.at("/sources/0/time").asString()))
        .isEqualTo(Instant.ofEpochMilli(last.timestampMillis()));

    List<Object> both =
        List.of("--set", "a:campaign=winter", "--set", "b:campaign=spring", "--of", "a & b");
    assertThat(cli.run("decode", users, name("users"), both, "--out", "-").succeeded().out())
        .isEqualTo("bob\n");
    cli.run("decode", users, name("users"), both, "--out", "audience").succeeded();
    assertThat(folder.resolve("audience/audience.txt")).hasContent("bob");

    bitmap("--since", "all", "--empty", "ts_day=" + day(40)).succeeded();
    assertThat(count().out()).isEqualTo("3\n");
  }

  @Test
  void deleteFilesDoNotEmptyAnUngroupedBitmapUnasked() throws Exception {
    lake.createEvents();
    lake.addEvents(0, "spring", "ann");
    List<Object> all = List.of("bitmap", name("coded"), "--since", "all", "--out", name("users"));
    load().succeeded();
    cli.run(all).succeeded();
    TestLake.deleteEqual(lake.table("events"), "uid", "ann");
    load().succeeded();
    cli.run(all).failed(1, "--restate");
    assertThat(count().out()).isEqualTo("1\n");
    cli.run(all, "--empty", "all").succeeded();
    assertThat(count().out()).isEqualTo("0\n");
  }

  @Test
  void aRequiredDayIsFoundThoughTheQuestionSkipsIt() throws Exception {
    lake.createEvents();
    for (int daysAgo = 0; daysAgo < 4; daysAgo++) {
      lake.addEvents(daysAgo, "spring", "user" + (char) ('a' + daysAgo));
    }
    bitmap("--since", "all").succeeded();
    String days = "ts_day=" + day(3) + ".." + day(0);
    assertThat(count("--require", days, "--where", "ts_day=" + day(3)).out()).isEqualTo("1\n");
  }

  @Test
  void bitmapsAreMadeAgainWithAnotherAs() throws Exception {
    lake.createEvents();
    lake.addEvents(0, "Mail", "ann");
    lake.addEvents(0, "mail", "bob");
    bitmap("--since", "all", "--as", "campaign=text").succeeded();
    bitmap("--since", "all", "--as", "campaign=bytes").succeeded();
    assertThat(lake.rows("users", "campaign")).containsExactlyInAnyOrder("Mail", "mail");
  }

  @Test
  void codesThatAnotherProgramAddsAreNotCounted() throws Exception {
    lake.createEvents();
    lake.addEvents(0, "spring", "ann");
    bitmap("--since", "all").succeeded();
    Table coded = lake.table("coded");
    TestLake.append(
        coded,
        coded.schema(),
        List.of(TestLake.row(coded.schema(), 9L, "eve", "spring", null, 1L)));

    cli.run("bitmap", name("coded"), "--since", "all", "--out", name("all"))
        .failed(1, "Another program has changed");
    cli.run("bitmap", name("events"), "--column", "id", "--since", "all", "--out", name("all"))
        .failed(1, "is not known to hold codes");
    cli.run("count", name("coded")).failed(1, "has no column of bitmaps");
    load().failed(1, "add --rebuild");
    load("--rebuild").succeeded();
    assertThat(lake.rows("coded", "uid")).containsExactly("ann");
  }

  @Test
  void aDurationStartsWithAPartition() {
    Instant now = Instant.parse("2026-03-20T07:30:00Z");
    Type type = Types.TimestampType.withZone();
    Since day = Since.parse("24h");
    assertThat(day.boundOf(4, type, TimePartition.Grain.DAY, now).least())
        .isEqualTo(TimePartition.valueOf(type, Instant.parse("2026-03-19T00:00:00Z")));
    assertThat(day.boundOf(4, type, TimePartition.Grain.HOUR, now).least())
        .isEqualTo(TimePartition.valueOf(type, Instant.parse("2026-03-19T07:00:00Z")));
  }

  @Test
  void partitionsThatHaveLeftTheDurationOnlyGainRows() throws Exception {
    lake.createEvents();
    lake.addEvents(40, "winter", "ann");
    lake.addEvents(3, "spring", "bob");
    bitmap("--since", "all").succeeded();
    Table events = lake.table("events");
    TableOperations catalog = ((HasTableOperations) events).operations();
    catalog.commit(
        catalog.current(), TableMetadata.buildFrom(catalog.current()).removeRef("main").build());
    bitmap("--since", "2d").succeeded();
    lake.addEvents(1, "spring", "cy");
    bitmap("--since", "2d").succeeded();
    assertThat(count().out()).isEqualTo("3\n");
  }

  @Test
  void aMistypedDayIsRefusedThoughSomeRowsHaveNoTime() throws Exception {
    lake.createEvents();
    lake.addEvents(0, "spring", "ann");
    bitmap("--since", "all").succeeded();
    TestLake.append(
        lake.table("events"),
        TestLake.EVENTS,
        List.of(TestLake.row(TestLake.EVENTS, 1L, "bob", "spring", null)));
    bitmap("--since", "all").succeeded();
    // Several manifests are read in any order. In one, the file with no time always comes first.
    Table bitmaps = lake.table("users");
    try (var inOrder = Executors.newSingleThreadExecutor()) {
      bitmaps.rewriteManifests().clusterBy(_ -> 1).scanManifestsWith(inOrder).commit();
    }
    assertThat(TestLake.filesOf(bitmaps).getFirst().partition().get(0, Object.class)).isNull();
    cli.run("count", name("users"), "--where", "ts_day=20260131").failed(1, "20260131");
  }

  @Test
  void aPartitionIsTheSameOneOnceItsColumnIsRenamed() throws Exception {
    lake.createEvents();
    lake.addEvents(0, "spring", "ann", "bob");
    bitmap("--since", "all").succeeded();
    lake.table("events").updateSchema().renameColumn("ts", "at").commit();
    TestLake.deleteEqual(lake.table("events"), "uid", "bob");
    load().succeeded();
    cli.run(
            "bitmap",
            name("coded"),
            "--by",
            "at_day",
            "--by",
            "campaign",
            "--since",
            "all",
            "--out",
            name("users"))
        .succeeded();
    assertThat(count().out()).isEqualTo("1\n");
  }
}
