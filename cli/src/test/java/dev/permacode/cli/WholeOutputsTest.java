package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Readers hold what they find against all that an output's records name. */
final class WholeOutputsTest extends Workbench {
  private int reads;

  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  private Result read(Object... paths) throws Exception {
    return cli.run("bitmap", List.of(paths), "--out", "bits-" + ++reads, "--json");
  }

  private long rows(Object... paths) throws Exception {
    return read(paths).json().get("rows").asLong();
  }

  private void shell(String line) throws Exception {
    cli.launchedBy("bash").run("-ec", line).succeeded();
  }

  @Test
  void aCopyNeedsTheManifestThatItsLogNames() throws Exception {
    run("load", write("7.txt", "ann\n"), "--append", "--id", 7, "--out", "coded").succeeded();
    shell("cp -a coded copy");
    run("load", write("8.txt", "bob\n"), "--append", "--id", 8, "--out", "coded").succeeded();
    shell("cp -a coded/_permacode copy");
    read("copy").failed(1, "copy is incomplete");
  }

  @Test
  void aGlobInASharedFolderMissesNoRestatedHour() throws Exception {
    List<String> append = List.of("--append", "--allow-copies", "--out", "coded", "--id");
    for (int hour = 9; hour <= 11; hour++) {
      run("load", write(hour + "-clicks.txt", "ann\n"), append, hour).succeeded();
    }
    run("load", "9-clicks.txt", append, 9, "--revision", 2).succeeded();
    read("coded/10-clicks.txt", "coded/11-clicks.txt").failed(1, "9-clicks.r2.txt");
    assertThat(rows("coded/10-clicks.txt")).isOne();
    assertThat(rows("coded/10-clicks.txt", "coded/9-clicks.r2.txt")).isEqualTo(2);
  }

  @Test
  void aRestatementWithFewerPartsLeavesNoOldPartToBeCounted() throws Exception {
    for (String name : List.of("ann", "bob", "cyd")) {
      write("in/" + name + ".txt", name + "\n");
    }
    loadInParts(3, 1);
    loadInParts(2, 2);
    read("coded").failed(1, "part-2", "revision 2");
    shell("rm -r coded/part-2");
    assertThat(rows("coded")).isEqualTo(3);

    loadInParts(1, 3);
    read("coded").failed(1, "part-1", "revision 3");
  }

  private void loadInParts(int count, int revision) throws Exception {
    List<Running> parts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      List<String> own = List.of("--part", i + "/" + count, "--out", "coded/part-" + i);
      parts.add(start("load", "in", "--id", "hour", "--split", "--revision", revision, own));
    }
    for (Running part : parts) {
      part.await().succeeded();
    }
  }

  @Test
  void aPartitionThatHasGoneIsMissedUntilItIsForgotten() throws Exception {
    write("in/day=1/hour=7/a.txt", "ann\n");
    write("in/day=2/hour=8/b.txt", "bob\n");
    run("load", "in", "--out", "coded").succeeded();
    shell("rm -r coded/day=2");
    read("coded").failed(1, "day=2/hour=8", "permacode forget");
    assertThat(rows("coded/day=1")).isOne();
    cli.run("forget", "coded/day=2").succeeded();
    assertThat(rows("coded")).isOne();
  }

  @Test
  void twoDaysThatAreCopiedIntoOneFolderAreRefused() throws Exception {
    for (String day : List.of("mon", "tue")) {
      run("load", write(day + "/a.txt", day + "\n"), "--out", "coded/" + day).succeeded();
      cli.run("bitmap", "coded/" + day, "--out", "bits/" + day).succeeded();
      shell("mkdir -p all rows; cp -r bits/%1$s/* all; cp -r coded/%1$s/* rows".formatted(day));
    }
    cli.run("count", "all").failed(1, "two outputs were copied");
    read("rows").failed(1, "two outputs were copied");
  }

  @Test
  void moreFilesThanFitInMemoryAreRefusedBeforeAnyIsRead() throws Exception {
    shell("mkdir in && cd in && seq -f %g.txt 30000 | xargs touch");
    run("load", "in", "--out", "coded", "--memory", "256m")
        .failed(1, "30,000 files", "--memory 527m");
  }
}
