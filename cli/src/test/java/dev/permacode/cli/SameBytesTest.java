package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Faults that leave the very bytes of a sound file. Each test first shows that, so whatever refused
 * the one would refuse the other, and then pins the limit that the manual states.
 */
final class SameBytesTest extends Workbench {
  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  private String bytesOf(String file) throws Exception {
    return Files.readString(folder.resolve(file), ISO_8859_1);
  }

  @Test
  void anotherDictionarysCodesPassOnlyAwayFromTheirManifest(TestCluster cluster) throws Exception {
    run("load", write("theirs.txt", "phone\n"), "--out=theirs").succeeded();
    create(cluster, new Model());
    run("load", write("ours.txt", "ann\n"), "--out=ours").succeeded();
    String codes = bytesOf("theirs/theirs.txt");
    assertThat(codes).isEqualTo(bytesOf("ours/ours.txt"));
    run("decode", "theirs/theirs.txt", "--out=-").failed(1, "different dictionary");

    assertThat(start("decode", "-", "--out=-").feed(codes).await().succeeded().out())
        .isEqualTo("ann\n");
  }

  /** Unlike the others, this file does tell. */
  @Test
  void thoseBesideValuesThatTheyDoNotStandForAreRefused() throws Exception {
    run("load", write("ours.txt", "ann\n")).succeeded();

    String rows = "id,id_code\nann,1\nphone,1\n";
    run("decode", write("theirs.csv", rows), "--column=id_code", "--out=-")
        .failed(1, "row 2", "another dictionary");
    start("decode", "-", "--format=csv", "--column=id_code", "--out=-")
        .feed(rows)
        .await()
        .failed(1, "another dictionary");
    run(
            "decode",
            write("theirs.jsonl", "{\"id\":\"phone\",\"id_code\":1}\n"),
            "--column=id_code",
            "--out=-")
        .failed(1, "another dictionary");
    run("decode", "theirs.csv", "--column=id_code", "--out=-", "--assume-same").succeeded();
  }

  @Test
  void aValueThatCannotBeReadDoesNotSwitchThatCheckOff() throws Exception {
    run("load", write("ours.txt", "ann\n")).succeeded();
    List<String> options = List.of("--column=id_code", "--out=-");
    for (String file :
        List.of(
            write("long.csv", "id,id_code\nphone,1\n" + "x".repeat(70_000) + ",\n"),
            write("twice.csv", "id,id,id_code\nphone,phone,1\n"),
            write("list.jsonl", "{\"id\":\"phone\",\"id_code\":1}\n{\"id\":[]}\n"))) {
      run("decode", file, options).failed(1, "--assume-same");
      run("decode", file, options, "--assume-same").succeeded();
    }
    assertThat(run("decode", write("bad.csv", "id,id_code\nann,x\n"), options).failed(1).err())
        .doesNotContain("--assume-same");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"uuid | unhex(md5(i::VARCHAR))", "integer | i::DOUBLE"})
  void ourCodesPassBesideCellsThatOnlyTheirLoadsOwnKindReads(String kind, String cell)
      throws Exception {
    duckDb(
        "COPY (SELECT %s AS id FROM range(30) t(i)) TO '%s/ids.parquet'".formatted(cell, folder));
    run("load", "ids.parquet", "--as", kind, "--out=coded").succeeded();
    Files.copy(folder.resolve("coded/ids.parquet"), folder.resolve("copy.parquet"));
    run("decode", "copy.parquet", "--column=id_code", "--out=values").succeeded();

    duckDb(
        "COPY (SELECT id, 31 - id_code AS id_code FROM '%s/copy.parquet') TO '%s/wrong.parquet'"
            .formatted(folder, folder));
    cli.inShell("cat wrong.parquet | \"$@\"")
        .run("decode", dictionary, "-", "--format=parquet", "--column=id_code", "--out=wrong")
        .failed(1, "row 1");
  }

  @Test
  void ourCodesPassBesideValuesThatAreRespelledBlankErasedOrAbsent() throws Exception {
    String id = "0A1B2C3D-0000-4000-8000-00000000000F";
    run("load", write("id.txt", id + "\n"), "--as=uuid").succeeded();
    run("load", write("ann.txt", "ann\n")).succeeded();
    run("erase", "ann.txt", "--confirm", dictionary).succeeded();
    for (String file :
        List.of(
            write("ours.csv", "id,id_code\n" + id + ",1\n,1\nann,2\nnew,\n"),
            write("alone.csv", "day,id_code\n7,1\n"),
            write("alone.jsonl", "{\"id_code\":1}\n"))) {
      run("decode", file, "--column=id_code", "--out=-").succeeded();
    }
  }

  @Test
  void aFileThatIsCutBetweenRowsLoads() throws Exception {
    String cut = bytesOf(write("whole.txt", List.of("ann", "bob", "eve"))).substring(0, 8);
    assertThat(cut).isEqualTo(bytesOf(write("shorter.txt", List.of("ann", "bob"))));

    assertThat(run("load", write("cut.txt", cut)).succeeded().out()).contains("2 rows");
  }

  @Test
  void soDoesAPipeWhoseWriterDies() throws Exception {
    Cli piped = cli.inShell("sh -c 'echo ann; kill -KILL $$; echo bob' | \"$@\"");

    assertThat(piped.run("load", dictionary, "-").succeeded().out()).contains("1 row");
  }

  @Test
  void soDoesAChangedValueInParquetWithNoChecksum() throws Exception {
    String damaged = bytesOf(parquetOf("ann", "bob", "eve")).replace("bob", "cob");
    assertThat(damaged).isEqualTo(bytesOf(parquetOf("ann", "cob", "eve")));

    run("load", Files.writeString(folder.resolve("damaged.parquet"), damaged, ISO_8859_1))
        .succeeded();
    run("encode", write("cob.txt", "cob\n"), "--out=-").succeeded();
  }

  @Test
  void aChangedBitmapIsCountedOnlyAwayFromItsManifest() throws Exception {
    cli.run("bitmap", write("a.txt", "64\n"), "--out=a").succeeded();
    cli.run("bitmap", write("b.txt", "65\n"), "--out=b").succeeded();
    String damaged = bytesOf("a/@all.roaring").replace((char) 64, (char) 65);
    assertThat(damaged).isEqualTo(bytesOf("b/@all.roaring"));
    for (String file : List.of("a/@all.roaring", "away.roaring")) {
      Files.writeString(folder.resolve(file), damaged, ISO_8859_1);
    }
    cli.run("count", "a/@all.roaring").failed(1, "@all.roaring");

    assertThat(cli.run("count", "away.roaring").succeeded().out()).isEqualTo("1\n");
  }

  private String parquetOf(String... ids) throws Exception {
    duckDb(
        "COPY (SELECT unnest(['%s']) AS id) TO '%s/ids.parquet' (COMPRESSION uncompressed)"
            .formatted(String.join("', '", ids), folder));
    return "ids.parquet";
  }

  private static void duckDb(String command) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(command);
    }
  }
}
