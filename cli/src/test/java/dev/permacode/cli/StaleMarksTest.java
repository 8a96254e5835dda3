package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.client.Mark;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Source;
import dev.permacode.formats.SpareCores;
import dev.permacode.testkit.TestCluster;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A file of two versions' codes that has kept the first one's mark, as a merged file does. */
final class StaleMarksTest extends Workbench {
  private static final String MERGED = "merged.parquet";
  private static final String LATER = "Rows were added after it was marked";

  @BeforeEach
  void merge(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    loadAndCheck(List.of("ann", "bob"));
    run("export", "--out", "first").succeeded();
    loadAndCheck(List.of("eve"));
    run("export", "--out", "both").succeeded();
    Source both = new Source(folder.resolve("both/part-00000.parquet"));
    String first = markOf("first/part-00000.parquet").toString();
    try (OutputStream out = Files.newOutputStream(folder.resolve(MERGED))) {
      SpareCores cores = new SpareCores(new SystemScheduler(), 0);
      Formats.copyMarked(both, "code", new Destination(out, cores, List.of(first)));
    }
  }

  private Mark markOf(String file) {
    List<String> marks = Formats.open(new Source(folder.resolve(file)), "code").marks().get("code");
    assertThat(marks).hasSize(1);
    return Mark.parse(marks.getFirst());
  }

  @Test
  void codesBeyondTheMarkNeedTheUsersWord() throws Exception {
    List<String> bitmap = List.of("bitmap", MERGED, "--column", "code", "--out", "bitmaps");
    List<String> decode = List.of(MERGED, "--column", "code", "--out", "values");
    cli.run(bitmap).failed(1, MERGED, LATER, "--assume-same");
    run("decode", decode).failed(1, MERGED, LATER, "--assume-same");

    cli.run(bitmap, "--assume-same").succeeded();
    run("decode", decode, "--assume-same").succeeded();
    assertThat(cli.run("count", "bitmaps").succeeded().out()).isEqualTo("3\n");
  }

  @Test
  void soDoGroupsThatAreSuchCodes() throws Exception {
    run("encode", MERGED, "--column", "value", "--out", "coded").succeeded();

    cli.run("bitmap", "coded", "--column", "value_code", "--by", "code", "--out", "bitmaps")
        .failed(1, LATER);
  }

  @Test
  void markFindsTheColumnInAnotherCase() throws Exception {
    run("mark", MERGED, "--column", "value", "--code-column", "CODE", "--out", "out").succeeded();

    assertThat(markOf("out/" + MERGED).size()).isEqualTo(3);
  }
}
