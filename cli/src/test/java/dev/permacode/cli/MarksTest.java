package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.client.Mark;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Source;
import dev.permacode.formats.SpareCores;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Codes know their dictionary and its history, wherever their files are copied. */
final class MarksTest extends Workbench {
  private static final String FILE = "part-00000.parquet";

  @BeforeEach
  void loadAndExport(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    loadAndCheck(List.of("ann", "bob"));
    run("export", "--out", "export").succeeded();
    Files.copy(folder.resolve("export/" + FILE), folder.resolve(FILE));
  }

  /** The file as a copy of the cluster would have written it, in an era of its own. */
  private String fromAnotherHistory() throws IOException {
    Source source = new Source(folder.resolve(FILE));
    Mark mark = Mark.parse(Formats.open(source, "code").marks().get("code").getFirst());
    Mark other = new Mark(mark.dictionary(), 1, 2, ",0000000000000007@1");
    try (OutputStream out = Files.newOutputStream(folder.resolve("other.parquet"))) {
      SpareCores cores = new SpareCores(new SystemScheduler(), 0);
      Formats.copyMarked(source, "code", new Destination(out, cores, List.of(other.toString())));
    }
    return "other.parquet";
  }

  private Cli.Result bitmap(String out, Object... paths) throws Exception {
    return cli.run("bitmap", List.of(paths), "--column", "code", "--out", out);
  }

  @Test
  void twoHistoriesAreNeverMixedUntilOneIsCheckedAndMarkedAfresh() throws Exception {
    String other = fromAnotherHistory();
    run("decode", other, "--column", "code", "--out", "x").failed(1, "different histories");
    bitmap("x", FILE, other).failed(1, "different histories", FILE, other);
    bitmap("ours", FILE).succeeded();
    bitmap("theirs", other).succeeded();
    cli.run("count", "ours", "theirs").failed(1, "different histories");
    run("decode", "theirs", "--out", "-").failed(1, "different histories");

    loadAndCheck(List.of("eve"));
    run("mark", other, "--column", "value", "--out", "marked").succeeded();
    Files.copy(folder.resolve("marked/" + other), folder.resolve("copy.parquet"));
    bitmap("mended", "marked", "copy.parquet").succeeded();
    assertThat(cli.run("count", "ours", "mended").succeeded().out()).isEqualTo("2\n");
  }

  @Test
  void parquetWithNoMarkIsDecodedOnlyOnTheUsersWord() throws Exception {
    String bytes = Files.readString(folder.resolve(FILE), ISO_8859_1);
    Files.writeString(
        folder.resolve("bare.parquet"),
        bytes.replace("permacode.mark", "otherwise.kept"),
        ISO_8859_1);
    List<String> both = List.of(FILE, "bare.parquet", "--column", "code", "--out", "values");

    run("decode", both).failed(1, "bare.parquet", "no mark", "--assume-same");
    assertThat(dataFilesIn("values")).isEmpty();
    run("decode", both, "--assume-same").succeeded();
  }

  @Test
  void aBitmapAwayFromItsManifestIsDecodedOnlyOnTheUsersWord() throws Exception {
    bitmap("bitmaps", FILE).succeeded();
    Files.copy(folder.resolve("bitmaps/@all.roaring"), folder.resolve("audience.roaring"));

    run("decode", "audience.roaring", "--out", "-")
        .failed(1, "audience.roaring", "no mark", "--assume-same");
    assertThat(
            run("decode", "audience.roaring", "--out", "-", "--assume-same")
                .succeeded()
                .out()
                .lines())
        .containsExactlyInAnyOrder("ann", "bob");
  }

  @Test
  void oneWrongPairStopsTheMarking() throws Exception {
    String right = "user,user_code\nann," + model.code("ann") + "\n,\nnobody,\n";
    for (String value : List.of("", "bob", "nobody")) {
      write("t.csv", right + value + "," + model.code("ann") + "\n");
      run("mark", "t.csv", "--column", "user", "--out", "out").failed(1, "t.csv, row 4");
    }
    assertThat(dataFilesIn("out")).isEmpty();
    run("mark", write("t.csv", right), "--column", "user", "--out", "out")
        .failed(1, "had more input", "--revision 2");
    run("mark", "t.csv", "--column", "user", "--out", "out", "--revision", 2).succeeded();
    assertThat(folder.resolve("out/t.r2.csv")).hasContent(right);
    run("load", "out", "--column", "user_code").failed(1, "holds codes");
  }

  @Test
  void codesAreNeitherLoadedNorDecodedByAnotherDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    loadAndCheck(List.of("x", "y"));
    run("decode", FILE, "--column", "code", "--out", "x").failed(1, "different dictionary");
    run("load", FILE, "--column", "code").failed(1, "holds codes");
    run("encode", "load-1", "--out", "x").failed(1, "holds codes");
    assertThat(committedLoads()).hasSize(1);

    run("load", FILE, "--column", "value", "--out", "both").succeeded();
    Files.copy(folder.resolve("both/" + FILE), folder.resolve("both.parquet"));
    run("decode", "both.parquet", "--column", "value_code", "--out", "y").succeeded();
    run("decode", "y", "--column", "code", "--out", "x").failed(1, "different dictionary");
  }
}
