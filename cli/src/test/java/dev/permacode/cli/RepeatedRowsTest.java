package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.TestCluster;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rows count once, and only while their table has them. */
final class RepeatedRowsTest extends Workbench {
  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    write("in/day=1/a.csv", "id\nann\n");
  }

  @Test
  void aFileThatIsReachedTwiceIsRefusedIfItsRowsAreWritten() throws Exception {
    run("load", "in", "in/day=1", "--out", "nested").failed(1, "are the same file");
    Files.createSymbolicLink(folder.resolve("in/latest"), Path.of("day=1"));
    run("load", "in", "--out", "linked").failed(1, "are the same file");
    assertThat(committedLoads()).isEmpty();
    run("load", "in").succeeded();
  }

  @Test
  void aFileBesideItsCompressedCopyIsRefused() throws Exception {
    try (OutputStream copy =
        new GZIPOutputStream(Files.newOutputStream(folder.resolve("in/day=1/a.csv.gz")))) {
      Files.copy(folder.resolve("in/day=1/a.csv"), copy);
    }
    run("load", "in", "--out", "coded").failed(1, "compressed in two ways");
  }

  @Test
  void aPartitionOfAPaimonTableIsRefused() throws Exception {
    write("in/schema/schema-0", "{}");
    write("in/snapshot/snapshot-1", "{}");
    run("load", "in/day=1").failed(1, "is a Paimon table");
    run("load", "in").failed(1, "is a Paimon table");
    run("load", "in/day=1/a.csv").failed(1, "Paimon");
  }
}
