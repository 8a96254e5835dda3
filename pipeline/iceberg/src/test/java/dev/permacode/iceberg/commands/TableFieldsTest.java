package dev.permacode.iceberg.commands;

import static dev.permacode.iceberg.commands.TestLake.name;
import static dev.permacode.iceberg.commands.TestLake.row;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli.Result;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.orc.OrcFile;
import org.apache.orc.TypeDescription;
import org.apache.orc.storage.ql.exec.vector.BytesColumnVector;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each column of a target has the values that engines show in its source. */
final class TableFieldsTest extends TableWorkbench {
  private static final Schema USERS = new Schema(optional(1, "uid", Types.StringType.get()));

  private Result bitmapByCountry() throws Exception {
    return cli.run(
        "bitmap", name("coded"), "--by", "geo.country", "--since", "all", "--out", name("users"));
  }

  private void sumUpByAStructsField() throws Exception {
    Schema geo = new Schema(optional(3, "country", Types.StringType.get()));
    Schema schema = new Schema(USERS.findField(1), optional(2, "geo", geo.asStruct()));
    TestLake.append(
        lake.create("events", schema, PartitionSpec.unpartitioned()),
        schema,
        List.of(row(schema, "ann", row(geo, "de")), row(schema, "bob", row(geo, "fr"))));
    load().succeeded();
    bitmapByCountry().succeeded();
  }

  private void assertCountsByCountry() throws Exception {
    assertThat(cli.run("count", name("users"), "--by", "geo_country").succeeded().out().lines())
        .containsExactly("de\t1", "fr\t1");
  }

  @Test
  void bitmapsByAStructsFieldHaveTheirGroups() throws Exception {
    sumUpByAStructsField();
    assertThat(lake.rows("users", "geo_country")).containsExactly("de", "fr");
    assertCountsByCountry();
  }

  @Test
  void groupsThatAnEarlierReleaseWroteWithNoIdAreCountedAndMended() throws Exception {
    sumUpByAStructsField();
    DataFile sound = TestLake.filesOf(lake.table("users")).getFirst().file();
    Path old = folder.resolve(Path.of(sound.location()).getFileName());
    Files.write(old, withNoIdForTheGroups(Files.readAllBytes(Path.of(sound.location()))));
    DataFile faulty =
        DataFiles.builder(PartitionSpec.unpartitioned())
            .copy(sound)
            .withPath(old.toString())
            .withFileSizeInBytes(Files.size(old))
            .build();
    lake.commitAsAnEarlierRelease("users", change -> change.deleteFile(sound).addFile(faulty));
    assertThat(lake.rows("users", "geo_country")).containsExactly("null", "null");
    assertCountsByCountry();

    // No event is read for it.
    Files.delete(Path.of(TestLake.filesOf(lake.table("coded")).getFirst().file().location()));
    bitmapByCountry().succeeded();
    assertThat(lake.rows("users", "geo_country")).containsExactly("de", "fr");
    assertCountsByCountry();
    assertThat(bitmapByCountry().succeeded().out()).contains("is up to date");
  }

  private static byte[] withNoIdForTheGroups(byte[] file) throws IOException {
    int length = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
    int start = file.length - 8 - length;
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(file, start, length));
    footer.schema.get(1).setName("geo.country").unsetField_id();
    footer.row_groups.forEach(
        group -> group.columns.getFirst().meta_data.setPath_in_schema(List.of("geo.country")));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(file, 0, start);
    Util.writeFileMetaData(footer, out);
    out.write(
        ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(out.size() - start).array());
    out.write(file, file.length - 4, 4);
    return out.toByteArray();
  }

  /** Adds a file with no field ids and one row, which has "ann" in each of two columns. */
  private void importFile(Table table, FileFormat format, String one, String other)
      throws IOException {
    Path file = folder.resolve(format.addExtension("imported"));
    switch (format) {
      case AVRO -> {
        var type =
            SchemaBuilder.record("m")
                .fields()
                .optionalString(one)
                .optionalString(other)
                .endRecord();
        try (var writer = new DataFileWriter<>(new GenericDatumWriter<>(type))) {
          writer
              .create(type, file.toFile())
              .append(new GenericRecordBuilder(type).set(one, "ann").set(other, "ann").build());
        }
      }
      case ORC -> {
        var type = TypeDescription.fromString("struct<%s:string,%s:string>".formatted(one, other));
        var batch = type.createRowBatch();
        batch.size = 1;
        for (var column : batch.cols) {
          ((BytesColumnVector) column).setVal(0, new byte[] {'a', 'n', 'n'});
        }
        try (var writer =
            OrcFile.createWriter(
                new org.apache.hadoop.fs.Path(file.toString()),
                OrcFile.writerOptions(new Configuration()).setSchema(type))) {
          writer.addRowBatch(batch);
        }
      }
      default -> {
        MessageType type =
            MessageTypeParser.parseMessageType(
                "message m { optional binary %s (STRING); optional binary %s (STRING); }"
                    .formatted(one, other));
        try (var writer =
            ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(type).build()) {
          writer.write(new SimpleGroup(type).append(one, "ann").append(other, "ann"));
        }
      }
    }
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.toString())
                .withFormat(format)
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(1)
                .build())
        .commit();
  }

  private static void mapUid(Table table, String names) {
    table
        .updateProperties()
        .set(TableProperties.DEFAULT_NAME_MAPPING, "[{\"field-id\": 1, \"names\": " + names + "}]")
        .commit();
  }

  @ParameterizedTest
  @EnumSource(names = {"PARQUET", "ORC", "AVRO"})
  void anImportedColumnInAnotherCaseIsRefusedUntilItIsMapped(FileFormat format) throws Exception {
    Table events = lake.create("events", USERS, PartitionSpec.unpartitioned());
    importFile(events, format, "UID", "campaign");
    mapUid(events, "[\"uid\"]");
    load().failed(1, "UID", "only in another case", "schema.name-mapping.default");
    mapUid(events, "[\"uid\", \"UID\"]");
    assertThat(load().succeeded().out()).contains("1 row, 0 null, 1 new string");
  }

  @Test
  void aCopyOfLiveRowsGainsAColumnThatItsFileAlwaysHad() throws Exception {
    Table events = lake.create("events", USERS, PartitionSpec.unpartitioned());
    importFile(events, FileFormat.PARQUET, "uid", "campaign");
    mapUid(events, "[\"uid\"]");
    TestLake.deleteEqual(events, "uid", "bob");
    load().succeeded();
    events.updateSchema().addColumn("campaign", Types.StringType.get()).commit();
    load().succeeded();
    assertThat(lake.rows("coded", "uid", "campaign")).containsExactly("ann ann");
  }

  @Test
  void deletesApplyThoughTheSchemasOfTheirPartitionsHaveExpired() throws Exception {
    Schema schema = new Schema(USERS.findField(1), optional(2, "p", Types.IntegerType.get()));
    Table events =
        lake.create("events", schema, PartitionSpec.builderFor(schema).identity("p").build());
    TestLake.append(events, schema, List.of(row(schema, "ann", -1), row(schema, "bob", -1)));
    events.updateSchema().updateColumn("p", Types.LongType.get()).commit();
    TestLake.deleteEqual(events, "uid", "bob");
    events.updateSpec().removeField("p").commit();
    events.updateSchema().deleteColumn("p").commit();
    TestLake.append(events, USERS, List.of(row(USERS, "cy")));
    events.expireSnapshots().expireOlderThan(Long.MAX_VALUE).cleanExpiredMetadata(true).commit();
    assertThat(events.schemas()).hasSize(1);
    load().succeeded();
    assertThat(lake.rows("coded", "uid")).containsExactlyInAnyOrder("ann", "cy");
  }

  @Test
  void aDayInAnotherZoneIsRefusedThoughItsFileIsRuledOut() throws Exception {
    lake.createEvents();
    for (int daysAgo = 0; daysAgo < 3; daysAgo++) {
      lake.addEvents(daysAgo, "spring", "ann");
    }
    load().succeeded();
    cli.run("bitmap", name("coded"), "--by", "ts_day", "--since", "20d", "--out", name("users"))
        .succeeded();
    for (int daysAgo = 0; daysAgo < 3; daysAgo++) {
      cli.run("count", name("users"), "--where=ts_day>=" + TestLake.day(daysAgo) + "T00:00-05:00")
          .failed(1, "inside the day");
    }
  }

  private Result loadCampaigns(String campaigns, Object... options) throws Exception {
    return cli.run(
        "load",
        campaigns,
        name("coded"),
        "--column",
        "campaign",
        "--out",
        name("both"),
        List.of(options));
  }

  private void deleteTodayFromCoded() {
    lake.table("coded")
        .newDelete()
        .deleteFromRowFilter(
            Expressions.greaterThanOrEqual("ts", TestLake.day(0) + "T00:00:00+00:00"))
        .commit();
  }

  @Test
  void aSecondLoadRefusesATargetThatAnotherProgramHasChanged() throws Exception {
    lake.createEvents();
    lake.addEvents(1, "spring", "ann");
    lake.addEvents(0, "spring", "bob");
    load().succeeded();
    deleteTodayFromCoded();
    String campaigns = createDictionary("bytes");
    loadCampaigns(campaigns).failed(1, "Another program has changed", "--rebuild", "--assume-same");
    loadCampaigns(campaigns, "--assume-same").succeeded();
    assertThat(lake.rows("both", "uid")).containsExactly("ann");
    load("--rebuild").succeeded();
    loadCampaigns(campaigns).succeeded();
    assertThat(lake.rows("both", "uid")).containsExactlyInAnyOrder("ann", "bob");
  }

  /** Puts a copy in place of one file, as Spark's compaction would. */
  private void compactCoded() throws IOException {
    Table coded = lake.table("coded");
    DataFile file = TestLake.filesOf(coded).getFirst().file();
    Path copy = folder.resolve(coded.currentSnapshot().sequenceNumber() + ".parquet");
    Files.copy(Path.of(file.location()), copy);
    coded
        .newRewrite()
        .validateFromSnapshot(coded.currentSnapshot().snapshotId())
        .dataSequenceNumber(coded.currentSnapshot().sequenceNumber())
        .deleteFile(file)
        .addFile(DataFiles.builder(coded.spec()).copy(file).withPath(copy.toString()).build())
        .commit();
  }

  private void tidyCoded() {
    lake.table("coded").rewriteManifests().clusterBy(_ -> 1).commit();
    lake.table("coded").expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
  }

  @Test
  void aChangeIsNoticedThoughItsSnapshotHasExpired() throws Exception {
    lake.createEvents();
    lake.addEvents(1, "spring", "ann");
    lake.addEvents(0, "spring", "bob");
    String campaigns = createDictionary("bytes");
    load().succeeded();
    compactCoded();
    tidyCoded();
    loadCampaigns(campaigns).succeeded();

    load().succeeded();
    deleteTodayFromCoded();
    tidyCoded();
    loadCampaigns(campaigns).failed(1, "Another program has changed");

    load("--rebuild").succeeded();
    deleteTodayFromCoded();
    Table coded = lake.table("coded");
    TestLake.append(coded, coded.schema(), List.of(row(coded.schema(), 9L, "eve", "x", null, 1L)));
    compactCoded();
    tidyCoded();
    loadCampaigns(campaigns).failed(1, "Another program has changed");
    load("--rebuild").succeeded();
    loadCampaigns(campaigns).succeeded();
    assertThat(lake.rows("both", "uid")).containsExactlyInAnyOrder("ann", "bob");
  }
}
