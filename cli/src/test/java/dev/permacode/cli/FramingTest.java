package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStream;
import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.TestCluster;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The options that say how files were written, on every command that reads them. */
final class FramingTest extends Workbench {
  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  private static Object[] dump(String... words) {
    String[] how = {"--no-header", "--delimiter", "|", "--escape", "backslash", "--encoding", "l1"};
    return Stream.concat(Stream.of(words), Stream.of(how)).toArray();
  }

  @Test
  void aDumpIsLoadedDecodedAndCounted() throws Exception {
    Files.writeString(folder.resolve("dump.txt"), "x|josé\nx|a\\|b\ny|\\N\n", ISO_8859_1);
    run("load", "dump.txt").failed(1, "dump.txt, line 1", "--encoding");
    run("load", "dump.txt", "--encoding", "l1", "--escape", "none")
        .failed(1, "dump.txt, line 1", "--delimiter '|'");
    assertThat(committedLoads()).isEmpty();

    run("load", dump("dump.txt", "--column", "2", "--out", "out")).succeeded();
    model.load(List.of("josé", "a|b"));
    assertThat(Files.readAllLines(folder.resolve("out/dump.txt"), ISO_8859_1))
        .containsExactly(
            "x|josé|" + model.code("josé"), "x|a\\|b|" + model.code("a|b"), "y|\\N|\\N");
    run("encode", dump("dump.txt", "--column", "2", "--out", "again")).succeeded();
    assertThat(folder.resolve("again/dump.txt"))
        .hasSameBinaryContentAs(folder.resolve("out/dump.txt"));

    run("decode", dump("out", "--column", "3", "--out", "back", "--values-only")).succeeded();
    assertThat(lines("back/dump.txt")).containsExactly("josé", "a\\|b", "\\N");
    cli.run(dump("bitmap", "out", "--column", "3", "--by", "1", "--out", "maps")).succeeded();
    assertThat(cli.run("count", "maps").succeeded().out()).isEqualTo("2\n");
  }

  @Test
  void optionsThatMakeNoSenseAreRefused() throws Exception {
    write("a.csv", "id\na\n");
    run("load", "a.csv", "--delimiter", "x").failed(2, "--delimiter");
    run("load", "a.csv", "--encoding", "klingon").failed(2, "--encoding");
  }

  @Test
  void aCodePageThatTwoMakersNumberAlikeIsRefused() throws Exception {
    write("a.csv", "id\na\n");
    for (int page : new int[] {874, 932, 949, 950}) {
      run("load", "a.csv", "--encoding", "CP" + page).failed(2, "ms" + page, "ibm" + page);
      run("load", "a.csv", "--encoding", "ms" + page).succeeded();
      run("load", "a.csv", "--encoding", "ibm" + page).succeeded();
    }
  }

  @Test
  void aJsonPartMayLackTheFieldOnlyIfThatIsSaid() throws Exception {
    write("in/part-0.json", "{\"n\":1,\"id\":\"ann\"}\n{\"n\":2,\"id\":\"bob\"}\n");
    write("in/part-1.json", "{\"n\":3}\n{\"n\":4}\n");
    write("in/part-2.json", "");
    run("load", "in", "--column", "id").failed(1, "part-1.json", "--allow-absent");
    assertThat(
            run("load", "in", "--column", "id", "--allow-absent", "--json")
                .json()
                .get("nulls")
                .asLong())
        .isEqualTo(2);
  }

  @Test
  void anOutputIsReadWithTheOptionsOfItsInput() throws Exception {
    write("log.tsv", "#Version: 1.0\n#Fields: time id\n1\tann\n2\tbob\n");
    run("load", "log.tsv", "--no-header", "--skip-rows", "2", "--column", "2", "--out", "out")
        .succeeded();
    cli.run("bitmap", "out", "--no-header", "--skip-rows", "2", "--column", "3", "--out", "maps")
        .succeeded();
    assertThat(cli.run("count", "maps").succeeded().out()).isEqualTo("2\n");
  }

  @Test
  void aZstandardWindowIsCountedInTheMemory() throws Exception {
    try (OutputStream out =
        new ZstdOutputStream(Files.newOutputStream(folder.resolve("long.csv.zst")), 1)
            .setLong(27)) {
      out.write("id,note\n".getBytes(ISO_8859_1));
      byte[] row = ("a," + "x".repeat(1 << 20) + "\n").getBytes(ISO_8859_1);
      for (int i = 0; i < 70; i++) {
        out.write(row);
      }
    }
    run("load", "long.csv.zst", "--column", "id", "--memory", "256m")
        .failed(1, "a window of 128 MiB", "--memory 640m");
    run("load", "long.csv.zst", "--column", "id", "--memory", "640m").succeeded();
  }

  @Test
  void rowsAreStillCheckedOnceAHeaderIsVouchedFor() throws Exception {
    List<String> load = List.of("in", "--column", "campaign", "--json");
    write("in/campaign=a/x.csv", "ts,query\n1,\"smart tv\n2,radio\n3,27\"\n");
    run("load", load).failed(1, "If it is, use --header");
    run("load", load, "--header").failed(1, "--quote");
    run("load", load, "--header", "--no-header").failed(2, "--header");
    assertThat(run("load", load, "--header", "--quote", "none").json().get("rows").asLong())
        .isEqualTo(3);
  }
}
