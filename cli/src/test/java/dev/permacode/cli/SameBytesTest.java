package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.KnownIssue;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/**
 * Faults that leave the very bytes of a sound file. Each test first shows that, so whatever refused
 * the one would refuse the other.
 */
final class SameBytesTest extends Workbench {
  private static final String CODES = "codes-that-nothing-tells-apart";
  private static final String DAMAGE = "damage-that-leaves-a-sound-file";

  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  private String bytesOf(String file) throws Exception {
    return Files.readString(folder.resolve(file), ISO_8859_1);
  }

  private static void expectRefusal(String issue, Cli.Result result) throws Exception {
    assertThat(result.status()).as("%s", result).isIn(0, 1);
    KnownIssue.expectFailure(issue, () -> result.failed(1));
  }

  @Test
  void anotherDictionarysCodesAreRefusedAwayFromTheirManifest(TestCluster cluster)
      throws Exception {
    run("load", write("theirs.txt", "phone\n"), "--out=theirs").succeeded();
    create(cluster, new Model());
    run("load", write("ours.txt", "ann\n"), "--out=ours").succeeded();
    String codes = bytesOf("theirs/theirs.txt");
    assertThat(codes).isEqualTo(bytesOf("ours/ours.txt"));
    run("decode", "theirs/theirs.txt", "--out=-").failed(1, "different dictionary");

    expectRefusal(CODES, start("decode", "-", "--out=-").feed(codes).await());
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "PERMACODE_PYTHON", matches = ".+")
  void soAreThoseThatAProgramHasPutUnderOurMark(TestCluster cluster) throws Exception {
    run("load", parquetOf("phone"), "--out=theirs", "--codes-only").succeeded();
    create(cluster, new Model());
    run("load", parquetOf("ann"), "--out=ours", "--codes-only").succeeded();
    String script =
        """
        import pyarrow as pa, pyarrow.parquet as pq
        for second in "ours", "theirs":
            pq.write_table(pa.concat_tables(map(pq.read_table, ["ours", second])), second + ".parquet")
        """;
    cli.launchedBy(System.getenv("PERMACODE_PYTHON")).run("-c", script).succeeded();
    assertThat(bytesOf("theirs.parquet")).isEqualTo(bytesOf("ours.parquet"));

    expectRefusal(CODES, run("decode", "theirs.parquet", "--column=id_code", "--out=values"));
  }

  /** Unlike the others, this file does tell. */
  @Test
  void soAreThoseBesideValuesThatTheyDoNotStandFor() throws Exception {
    run("load", write("ours.txt", "ann\n")).succeeded();

    expectRefusal(
        CODES,
        run("decode", write("theirs.csv", "id,id_code\nphone,1\n"), "--column=id_code", "--out=-"));
  }

  @Test
  void aFileThatIsCutBetweenRowsIsRefused() throws Exception {
    String cut = bytesOf(write("whole.txt", List.of("ann", "bob", "eve"))).substring(0, 8);
    assertThat(cut).isEqualTo(bytesOf(write("shorter.txt", List.of("ann", "bob"))));

    expectRefusal(DAMAGE, run("load", write("cut.txt", cut)));
  }

  @Test
  void soIsAPipeWhoseWriterDies() throws Exception {
    Cli piped = cli.inShell("sh -c 'echo ann; kill -KILL $$; echo bob' | \"$@\"");

    expectRefusal(DAMAGE, piped.run("load", dictionary, "-"));
  }

  @Test
  void soIsAChangedValueInParquetWithNoChecksum() throws Exception {
    String damaged = bytesOf(parquetOf("ann", "bob", "eve")).replace("bob", "cob");
    assertThat(damaged).isEqualTo(bytesOf(parquetOf("ann", "cob", "eve")));

    expectRefusal(
        DAMAGE,
        run("load", Files.writeString(folder.resolve("damaged.parquet"), damaged, ISO_8859_1)));
  }

  @Test
  void soIsAChangedBitmapAwayFromItsManifest() throws Exception {
    cli.run("bitmap", write("a.txt", "64\n"), "--out=a").succeeded();
    cli.run("bitmap", write("b.txt", "65\n"), "--out=b").succeeded();
    String damaged = bytesOf("a/@all.roaring").replace((char) 64, (char) 65);
    assertThat(damaged).isEqualTo(bytesOf("b/@all.roaring"));
    for (String file : List.of("a/@all.roaring", "away.roaring")) {
      Files.writeString(folder.resolve(file), damaged, ISO_8859_1);
    }
    cli.run("count", "a/@all.roaring").failed(1, "@all.roaring");

    expectRefusal(DAMAGE, cli.run("count", "away.roaring"));
  }

  private String parquetOf(String... ids) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT unnest(['%s']) AS id) TO '%s/ids.parquet' (COMPRESSION uncompressed)"
              .formatted(String.join("', '", ids), folder));
    }
    return "ids.parquet";
  }
}
