package dev.permacode.iceberg.commands;

import static dev.permacode.iceberg.commands.TestLake.EVENTS;
import static dev.permacode.iceberg.commands.TestLake.name;
import static dev.permacode.iceberg.commands.TestLake.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.avro.DataWriter;
import org.apache.iceberg.io.OutputFile;
import org.junit.jupiter.api.Test;

/** A file that is not what its table's metadata says is refused, and nothing is lost by it. */
final class DamagedTablesTest extends TableWorkbench {
  private static final int MARKER_BYTES = 16;

  private interface Command {
    Result run() throws Exception;
  }

  /** The command must refuse the damaged file, which is then put back as the message says. */
  private static void assertRefuses(
      Command command, String path, UnaryOperator<byte[]> damage, String words) throws Exception {
    byte[] whole = Files.readAllBytes(Path.of(path));
    Files.write(Path.of(path), damage.apply(whole.clone()));
    command.run().failed(1, path, words, "Put back");
    Files.write(Path.of(path), whole);
  }

  /** An Avro file's header ends with the marker that also ends each block. */
  private static int endOfHeader(byte[] avro) {
    int end = MARKER_BYTES;
    while (!Arrays.equals(
        avro, end - MARKER_BYTES, end, avro, avro.length - MARKER_BYTES, avro.length)) {
      end++;
    }
    return end;
  }

  private static byte[] cut(byte[] file) {
    return Arrays.copyOf(file, file.length - 1);
  }

  private static byte[] withNoBlock(byte[] avro) {
    return Arrays.copyOf(avro, endOfHeader(avro));
  }

  private static String newestManifest(Table table) {
    return table.currentSnapshot().dataManifests(table.io()).getFirst().path();
  }

  private Result bitmap() throws Exception {
    return cli.run(
        "bitmap", name("coded"), "--by", "ts_day", "--since", "20d", "--out", name("users"));
  }

  private Result count() throws Exception {
    return cli.run("count", name("users"));
  }

  @Test
  void aSourcesCutMetadataDropsNoRow() throws Exception {
    lake.createEvents();
    lake.addEvents(1, "spring", "ann");
    load().succeeded();
    lake.addEvents(0, "spring", "bob");
    String manifest = newestManifest(lake.table("events"));
    String list = lake.table("events").currentSnapshot().manifestListLocation();

    assertRefuses(this::load, manifest, DamagedTablesTest::cut, "bytes, and its table's metadata");
    UnaryOperator<byte[]> withALongerBlock =
        avro -> {
          // The second byte of the block's length, which follows its one-byte count.
          avro[endOfHeader(avro) + 2] = Byte.MAX_VALUE;
          return avro;
        };
    assertRefuses(this::load, manifest, withALongerBlock, "ends within a block");
    assertRefuses(this::load, list, DamagedTablesTest::cut, "ends within a block");
    assertRefuses(this::load, list, DamagedTablesTest::withNoBlock, "2 files fewer");
    load().succeeded();
    assertThat(lake.rows("coded", "uid")).containsExactlyInAnyOrder("ann", "bob");
  }

  @Test
  void aTargetsCutMetadataIsNeitherCountedNorCopied() throws Exception {
    lake.createEvents();
    lake.addEvents(1, "spring", "ann", "cy");
    load().succeeded();
    bitmap().succeeded();
    lake.addEvents(0, "spring", "bob");
    load().succeeded();
    String list = lake.table("users").currentSnapshot().manifestListLocation();
    assertRefuses(this::bitmap, list, DamagedTablesTest::withNoBlock, "1 file fewer");

    TestLake.deleteEqual(lake.table("events"), "uid", "cy");
    load().succeeded();
    String manifest = newestManifest(lake.table("users"));
    assertRefuses(this::count, manifest, DamagedTablesTest::cut, "is damaged");
    assertRefuses(this::bitmap, manifest, DamagedTablesTest::cut, "is damaged");
    bitmap().succeeded();
    assertThat(count().succeeded().out()).isEqualTo("2\n");
  }

  @Test
  void filesThatAnEarlierReleaseLostToACutFileAreNamedUntilTheyAreBackOrGivenUp() throws Exception {
    lake.createEvents();
    lake.addEvents(1, "spring", "ann");
    load().succeeded();
    bitmap().succeeded();
    Snapshot sound = lake.table("users").currentSnapshot();
    Path list = Path.of(sound.manifestListLocation());
    byte[] whole = Files.readAllBytes(list);
    Files.write(list, withNoBlock(whole));
    lake.commitAsAnEarlierRelease("users", _ -> {});
    lake.commitAsAnEarlierRelease("users", _ -> {});
    Files.write(list, whole);

    count().failed(1, "back to the snapshot " + sound.snapshotId(), "permacode.files-short-by=1");
    lake.table("users").updateProperties().set("permacode.files-short-by", "1").commit();
    assertThat(lake.rows("users", "ts_day")).isEmpty();
    assertThat(cli.run("count", name("users")).err()).doesNotContain("fewer");
    lake.table("users").updateProperties().remove("permacode.files-short-by").commit();
    bitmap().failed(1, "1 file fewer");
    lake.table("users").manageSnapshots().rollbackTo(sound.snapshotId()).commit();
    bitmap().succeeded();
    assertThat(count().succeeded().out()).isEqualTo("1\n");
  }

  @Test
  void rowsThatAnEarlierReleaseLeftOutAreAddedByTheNextRun() throws Exception {
    lake.createEvents();
    lake.addEvents(1, "spring", "ann");
    lake.addEvents(0, "spring", "bob");
    load().succeeded();
    DataFile missed = TestLake.filesOf(lake.table("coded")).getFirst().file();
    lake.commitAsAnEarlierRelease("coded", change -> change.deleteFile(missed));
    load().succeeded();
    assertThat(lake.rows("coded", "uid")).containsExactlyInAnyOrder("ann", "bob");
  }

  @Test
  void aCutAvroFileDropsNoRowAndBringsNoneBack() throws Exception {
    Table events = lake.create("events", EVENTS, PartitionSpec.unpartitioned());
    OutputFile rows = events.io().newOutputFile(folder.resolve("rows.avro").toString());
    var writer =
        Avro.writeData(rows).forTable(events).createWriterFunc(DataWriter::create).<Record>build();
    try (writer) {
      writer.write(List.of(row(EVENTS, 1L, "ann"), row(EVENTS, 2L, "bob")));
    }
    events.newAppend().appendFile(writer.toDataFile()).commit();
    Schema key = EVENTS.select("uid");
    var deleter =
        Avro.writeDeletes(events.io().newOutputFile(folder.resolve("deletes.avro").toString()))
            .forTable(events)
            .rowSchema(key)
            .equalityFieldIds(2)
            .createWriterFunc(DataWriter::create)
            .<Record>buildEqualityWriter();
    try (deleter) {
      deleter.write(row(key, "bob"));
    }
    DeleteFile deletes = deleter.toDeleteFile();
    events.newRowDelta().addDeletes(deletes).commit();

    assertRefuses(this::load, rows.location(), DamagedTablesTest::cut, "is damaged");
    UnaryOperator<byte[]> withACountOfZero =
        avro -> {
          avro[endOfHeader(avro)] = 0;
          return avro;
        };
    assertRefuses(this::load, deletes.location(), DamagedTablesTest::cut, "is damaged");
    assertRefuses(this::load, deletes.location(), withACountOfZero, "it has 0 rows");
    load().succeeded();
    assertThat(lake.rows("coded", "uid")).containsExactly("ann");
  }

  @Test
  void aParquetFileMustHaveTheBytesAndRowsThatItsTableLists() throws Exception {
    Table events = lake.create("events", EVENTS, PartitionSpec.unpartitioned());
    TestLake.append(events, EVENTS, List.of(row(EVENTS, 1L, "ann")));
    DataFile file = TestLake.filesOf(events).getFirst().file();
    relist(events, DataFiles.builder(events.spec()).copy(file).withFileSizeInBytes(99).build());
    load().failed(1, file.location(), "bytes, and its table's metadata says 99");
    relist(events, DataFiles.builder(events.spec()).copy(file).withRecordCount(2).build());
    load().failed(1, file.location(), "it has 1 rows, and its table's metadata says 2");
    TestLake.deleteEqual(events, "uid", "bob");
    load().failed(1, file.location(), "it has 1 rows, and its table's metadata says 2");
  }

  private static void relist(Table table, DataFile file) throws IOException {
    table.newDelete().deleteFile(TestLake.filesOf(table).getFirst().file()).commit();
    table.newAppend().appendFile(file).commit();
  }
}
