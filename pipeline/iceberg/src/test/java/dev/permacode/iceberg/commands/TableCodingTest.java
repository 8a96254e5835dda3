package dev.permacode.iceberg.commands;

import static dev.permacode.iceberg.commands.TestLake.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.UUIDUtil;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;

final class TableCodingTest extends TableWorkbench {
  private static int filesMade(Result result) {
    return result.json().get("files_made").asInt();
  }

  @Test
  void aLoadFollowsItsSourceThroughRenamesAndDeletes() throws Exception {
    Table events = lake.createEvents();
    lake.addEvents(1, "spring", "ann", "bob", null);
    assertThat(load("--dry-run").succeeded().out()).contains("2 new strings", "1 file to write");
    assertThat(lake.has("coded")).isFalse();
    assertThat(load().succeeded().out())
        .contains("version 1 of", "3 rows, 1 null", "1 file written");
    assertThat(load("--json").json().get("changed").asBoolean()).isFalse();

    lake.addEvents(0, "summer", "bob", "cy");
    assertThat(filesMade(load("--json", "--local"))).isOne();
    TestLake.deleteEqual(lake.table("events"), "campaign", "spring");
    events.refresh();
    // The delete still holds, though its column has gone.
    events.updateSchema().deleteColumn("campaign").renameColumn("uid", "who").commit();
    load().failed(1, "has no column \"uid\"", "\"who\"");
    cli.run("load", users, name("events"), "--column", "WHO", "--out", name("coded")).succeeded();
    assertThat(lake.rows("coded", "who", "who_code"))
        .containsExactlyInAnyOrderElementsOf(withCodes(users, "bob", "cy"));
  }

  @Test
  void anAppendIsLoadedWithoutALookAtTheOlderManifests() throws Exception {
    lake.createEvents();
    lake.addEvents(1, "spring", "ann", "bob");
    load().succeeded();
    Table events = lake.table("events");
    String older = events.currentSnapshot().dataManifests(events.io()).getFirst().path();
    lake.addEvents(0, "spring", "bob", "cy");
    events.io().deleteFile(older);
    assertThat(filesMade(load("--json"))).isOne();
    assertThat(lake.rows("coded", "uid", "uid_code"))
        .containsExactlyInAnyOrderElementsOf(withCodes(users, "ann", "bob", "bob", "cy"));
  }

  @Test
  void aDeleteFileThatSeveralFilesShareTakesOnlyItsOwnRowsFromEach() throws Exception {
    lake.createEvents();
    lake.addEvents(0, "spring", "ann", "bob");
    lake.addEvents(0, "spring", "cy", "dee");
    TestLake.deleteRowNOfFileN(lake.table("events"));
    load().succeeded();
    assertThat(lake.rows("coded", "uid"))
        .hasSize(2)
        .containsExactlyInAnyOrderElementsOf(lake.rows("events", "uid"));
  }

  @Test
  void theLimitsOnNewStringsHoldForAWholeStepThatHasDeletes() throws Exception {
    lake.createEvents();
    lake.addEvents(0, "spring", "ann", "bob", "gone");
    TestLake.deleteEqual(lake.table("events"), "uid", "gone");
    lake.addEvents(0, "spring", "cy", "dee");
    load("--max-new", 3).failed(1, "would add 4 strings");
    cli.run("alter", users, "--max-new", 3).succeeded();
    load().failed(1, "--max-new 4");
    cli.run("alter", users, "--max-new", 4).succeeded();
    assertThat(load("--max-new", 4).succeeded().out()).contains("version 1 of", "4 new strings");
    assertThat(lake.rows("coded", "uid", "uid_code"))
        .containsExactlyInAnyOrderElementsOf(withCodes(users, "ann", "bob", "cy", "dee"));
  }

  @Test
  void deletesApplyThoughTheirPartitionColumnWasPromotedAndDropped() throws Exception {
    Schema schema =
        new Schema(
            NestedField.optional(1, "uid", Types.StringType.get()),
            NestedField.optional(2, "p", Types.IntegerType.get()));
    Table events =
        lake.create("events", schema, PartitionSpec.builderFor(schema).identity("p").build());
    TestLake.append(
        events,
        schema,
        Stream.of("ann", "bob", "cy").map(user -> TestLake.row(schema, user, -1)).toList());
    events.updateSchema().updateColumn("p", Types.LongType.get()).commit();
    TestLake.deleteRowNOfFileN(events);
    TestLake.deleteEqual(events, "uid", "bob");
    events.updateSpec().removeField("p").commit();
    events.updateSchema().deleteColumn("p").commit();
    load().succeeded();
    assertThat(lake.rows("coded", "uid", "uid_code")).containsExactly("cy 1");
    assertThat(load().succeeded().out()).contains("is up to date");
  }

  @Test
  void aFileWithDeletesKeepsItsPartitionOfFixedBytes() throws Exception {
    Schema schema =
        new Schema(
            NestedField.optional(1, "uid", Types.StringType.get()),
            NestedField.optional(2, "p", Types.FixedType.ofLength(2)));
    Table events =
        lake.create("events", schema, PartitionSpec.builderFor(schema).identity("p").build());
    byte[] bytes = {1, -2};
    TestLake.append(
        events,
        schema,
        List.of(TestLake.row(schema, "ann", bytes), TestLake.row(schema, "bob", bytes)));
    TestLake.deleteRowNOfFileN(events);
    load().succeeded();
    Table coded = lake.table("coded");
    FileScanTask file = TestLake.filesOf(coded).getFirst();
    assertThat(file.partition().get(0, ByteBuffer.class)).isEqualTo(ByteBuffer.wrap(bytes));
    assertThat(file.file().lowerBounds()).containsEntry(2, ByteBuffer.wrap(bytes));
    assertThat(lake.rows("coded", "uid", "uid_code")).containsExactly("bob 1");
  }

  @Test
  void droppedValuesAreNowhereInTheTarget() throws Exception {
    String campaigns = createDictionary("bytes");
    lake.create(
        "events",
        TestLake.EVENTS,
        PartitionSpec.builderFor(TestLake.EVENTS).identity("campaign").day("ts").build());
    lake.addEvents(0, "spring", "annabel", "bob");
    load("--also", campaigns + "=campaign", "--drop-values").succeeded();

    Table coded = lake.table("coded");
    assertThat(coded.schema().columns())
        .extracting(NestedField::name)
        .containsExactly("id", "ts", "uid_code", "campaign_code");
    FileScanTask file = TestLake.filesOf(coded).getFirst();
    assertThat(file.spec().partitionToPath(file.partition()))
        .isEqualTo("ts_day=" + TestLake.day(0));
    assertThat(file.file().lowerBounds()).containsOnlyKeys(1, 4, 1_000_001, 1_000_002);
    assertThat(Files.readString(Path.of(file.file().location()), StandardCharsets.ISO_8859_1))
        .doesNotContain("annabel", "spring");

    cli.run(
            "decode",
            users,
            name("coded"),
            "--column",
            "uid_code",
            "--also",
            campaigns + "=campaign_code",
            "--out",
            name("plain"))
        .succeeded();
    assertThat(lake.rows("plain", "uid_code_value", "campaign_code_value"))
        .containsExactly("annabel spring", "bob spring");
    cli.run("decode", campaigns, name("coded"), "--column", "uid_code", "--out", name("wrong"))
        .failed(1, "another dictionary");
    cli.run("load", users, name("coded"), "--column", "uid_code", "--out", name("wrong"))
        .failed(1, "holds codes, and not values");
    assertThat(lake.has("wrong")).isFalse();
  }

  @Test
  void aUuidHasOneCodeHoweverItsFileMarksIt() throws Exception {
    UUID id = UUID.fromString("0b7e3f52-9c1d-4a68-b2e4-7d5f6a8c9e01");
    Schema schema = new Schema(NestedField.optional(1, "uid", Types.UUIDType.get()));
    Schema unmarked = new Schema(NestedField.optional(1, "uid", Types.FixedType.ofLength(16)));
    Table events = lake.create("events", schema, PartitionSpec.unpartitioned());
    TestLake.append(events, schema, List.of(TestLake.row(schema, id)));
    TestLake.append(
        events, unmarked, List.of(TestLake.row(unmarked, (Object) UUIDUtil.convert(id))));
    events.updateSpec().addField("uid").commit();
    TestLake.append(events, events.schema(), List.of(TestLake.row(schema, id)));

    assertThat(load("--json").json().at("/counts/0/new").asInt()).isOne();
    assertThat(lake.rows("coded", "uid_code")).containsExactly("1", "1", "1");
    assertThat(withCodes(users, id.toString())).containsExactly(id + " 1");
  }

  @Test
  void aColumnThatAMendedNameMappingBringsToLightGetsItsCodes() throws Exception {
    Table events = lake.create("events", TestLake.EVENTS, PartitionSpec.unpartitioned());
    Path imported = folder.resolve("imported");
    MessageType bare =
        MessageTypeParser.parseMessageType("message m { optional binary user (STRING); }");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(imported)).withType(bare).build()) {
      writer.write(new SimpleGroup(bare).append("user", "ann"));
    }
    events
        .newAppend()
        .appendFile(
            DataFiles.builder(events.spec())
                .withPath(imported.toString())
                .withFormat("parquet")
                .withFileSizeInBytes(Files.size(imported))
                .withRecordCount(1)
                .build())
        .commit();
    load().failed(1, "has no field ids");

    String mapping = "[{\"field-id\": 2, \"names\": [%s]}]";
    events
        .updateProperties()
        .set(TableProperties.DEFAULT_NAME_MAPPING, mapping.formatted("\"uid\""))
        .commit();
    assertThat(load().succeeded().out()).contains("1 row, 1 null");
    events
        .updateProperties()
        .set(TableProperties.DEFAULT_NAME_MAPPING, mapping.formatted("\"uid\", \"user\""))
        .commit();
    assertThat(load().succeeded().out()).contains("1 row, 0 null, 1 new string");
  }

  @Test
  void filesAreMadeAgainUnderAnAlteredRule() throws Exception {
    cli.run("alter", users, "--null", "nobody").succeeded();
    lake.createEvents();
    lake.addEvents(0, "spring", "ann", "nobody");
    load().succeeded();
    cli.run("alter", users, "--max-new", 1000).succeeded();
    assertThat(load().succeeded().out()).contains("is up to date");
    cli.run("alter", users, "--not-null", "nobody").succeeded();
    load().succeeded();
    assertThat(lake.rows("coded", "uid", "uid_code")).containsExactly("ann 1", "nobody 2");
  }

  @Test
  void aPathThatATableOfVersion1GainsAgainIsReadAgain() throws Exception {
    Table events =
        lake.catalog
            .buildTable(TableIdentifier.of("ads", "events"), TestLake.EVENTS)
            .withProperty(TableProperties.FORMAT_VERSION, "1")
            .create();
    lake.addEvents(0, "spring", "ann");
    DataFile hour = TestLake.filesOf(lake.table("events")).getFirst().file();
    load().succeeded();
    events.newDelete().deleteFile(hour).commit();
    events.newAppend().appendFile(hour).commit();
    assertThat(load().succeeded().out()).contains("1 file written, 1 removed");

    lake.addEvents(0, "spring", "bob");
    events.refresh();
    events.rewriteManifests().clusterBy(_ -> 1).commit();
    events.updateProperties().set(TableProperties.FORMAT_VERSION, "2").commit();
    assertThat(load().succeeded().out()).contains("1 file written, 0 removed");
  }

  @Test
  void aRestoreKeepsNoTableOfValuesUntilItIsResumed() throws Exception {
    lake.createEvents();
    lake.addEvents(0, "spring", "ann");
    load().succeeded();
    List<Object> export = List.of("export", users, "--out", name("labels"));
    cli.run(export).succeeded();
    cli.run("backup", users, "--to", "backup").succeeded();
    cli.run("drop", users, "--confirm", users).succeeded();
    cli.run("restore", users, "--from", "backup", "--replicas", 1).succeeded();
    cli.run(export).failed(1, "resume it");
    cli.run("resume", users).succeeded();
    cli.run(export).succeeded();
  }

  @Test
  void missesAreFilledInAndErasedValuesGo() throws Exception {
    lake.createEvents();
    lake.addEvents(1, "spring", "ann", null);
    load().succeeded();
    lake.addEvents(0, "spring", "bob");
    List<Object> encode =
        List.of(
            "encode", users, name("events"), "--column", "uid", "--out", name("encoded"), "--json");
    cli.run(encode).failed(1, "is not in version 1");
    cli.run(encode, "--missing", "null").succeeded();
    assertThat(lake.rows("encoded", "uid", "uid_code"))
        .containsExactlyInAnyOrder("ann 1", "null null", "bob null");
    cli.run(encode).failed(1, "is not in version 1");
    load().succeeded();
    assertThat(filesMade(cli.run(encode, "--missing", "null"))).isOne();
    assertThat(lake.rows("encoded", "uid", "uid_code"))
        .containsExactlyInAnyOrder("ann 1", "null null", "bob 2");

    List<Object> decode =
        List.of("decode", users, name("coded"), "--column", "uid_code", "--out", name("plain"));
    List<Object> export = List.of("export", users, "--out", name("labels"));
    cli.run(decode).succeeded();
    cli.run(export).succeeded();
    assertThat(lake.rows("labels", "value", "code")).containsExactly("ann 1", "bob 2");
    cli.start("erase", users, "-", "--confirm", users).feed("ann\n").await().succeeded();
    cli.run(decode).succeeded();
    cli.run(export).succeeded();
    assertThat(lake.rows("plain", "uid_code_value"))
        .containsExactlyInAnyOrder("null", "null", "bob");
    assertThat(lake.rows("labels", "value", "code")).containsExactly("null 1", "bob 2");
  }

  @Test
  void soDoTheyAfterARestoreOfAVersionFromBeforeTheErasure() throws Exception {
    lake.createEvents();
    lake.addEvents(1, "spring", "ann");
    load().succeeded();
    List<Object> export = List.of("export", users, "--out", name("labels"));
    cli.run(export).succeeded();
    cli.start("erase", users, "-", "--confirm", users).feed("ann\n").await().succeeded();
    cli.run("backup", users, "--to", "backup").succeeded();
    try (TestCluster other = TestCluster.of(1)) {
      Cli there =
          cli.with("PERMACODE_CLUSTER", other.address())
              .with("XDG_STATE_HOME", cli.folder().resolve("other-state"));
      there.run("restore", users, "--from", "backup", "--version", 1, "--replicas", 1).succeeded();
      there.run("resume", users).succeeded();
      there.run(export).succeeded();
    }
    assertThat(lake.rows("labels", "value", "code")).containsExactly("null 1");
  }

  @Test
  void whatCannotBeDoneIsRefusedBeforeAnyTableIsMade() throws Exception {
    lake.createEvents();
    lake.addEvents(0, "spring", "ann");
    load("--revision", 2).failed(2, "--revision is for files and folders");
    load("--since", "5m").failed(2, "36h or 20d");
    load("--every", 1).failed(2, "need --follow");
    cli.run("load", users, name("events"), "--out", "coded").failed(2, "written to another table");
    cli.run("load", users, "events", "--out", name("coded")).failed(2, "made from one other table");
    cli.run("load", users, "events", "--out", "coded", "--follow")
        .failed(2, "--follow is for a table");
    cli.run("load", users, name("events"), "--out", name("events"))
        .failed(2, "another table than the source");
    cli.run("load", users, name("events"), "--column", "ts", "--out", name("coded"))
        .failed(1, "has the type timestamptz");
    cli.run("load", users, name("evnts"), "--out", name("coded")).failed(1, "There is no table");
    cli.run("load", users, "iceberg://pond/ads.events", "--out", name("coded"))
        .failed(1, "No catalog is called pond");
    assertThat(lake.has("coded")).isFalse();
    assertThat(folder.resolve("coded")).doesNotExist();

    Files.delete(Path.of(TestLake.filesOf(lake.table("events")).getFirst().file().location()));
    load().failed(1, "which is not there");
    assertThat(lake.rows("coded")).isEmpty();
  }

  @Test
  void theFirstExampleOfTheHourlyJobRuns() throws Exception {
    Path python = Path.of(System.getProperty("user.home"), ".cache/permacode/pyiceberg/bin");
    assumeTrue(Files.isDirectory(python), "pyiceberg is not installed");
    String page = Page.read("docs/hourly-job.md").text();
    new Page(page.substring(0, page.indexOf("## With folders")))
        .replacing("--as bytes", "--as bytes --replicas 1")
        .runShell(
            cluster
                .cli(Files.createDirectory(folder.resolve("page")))
                .with("PATH", python + ":" + System.getenv("PATH")));
  }
}
