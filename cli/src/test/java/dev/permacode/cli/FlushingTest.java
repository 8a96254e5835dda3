package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a power failure would leave of an output folder, judged by the order of system calls. */
final class FlushingTest extends Workbench {
  private static final Pattern CALL = Pattern.compile("(fsync|rename|unlink|link)\\w*\\(.*");

  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    write("in/day/a.txt", "a\n");
    assumeTrue(cli.inShell("strace true").run().status() == 0, "It needs strace.");
  }

  /** Each call with its last path, such as "rename new/out/.permacode.claim". */
  private List<String> callsOfALoad(Object... options) throws Exception {
    cli.inShell("strace -f -y -o calls -e trace=/fsync,/rename,/link \"$@\"")
        .run("load", dictionary, "in", "--out", "new/out", List.of(options))
        .succeeded();
    String root = folder.toRealPath().toString();
    return lines("calls").stream()
        .map(CALL::matcher)
        .filter(Matcher::find)
        .filter(call -> call.group().contains(root))
        .map(
            call ->
                call.group(1)
                    + " "
                    + call.group()
                        .substring(call.group().lastIndexOf(root) + root.length())
                        .replaceAll("^/|[\">].*|-[0-9a-f-]{16,}(?=[-.])", ""))
        .toList();
  }

  @Test
  void aClaimOrManifestIsOnDiskBeforeItHasItsName() throws Exception {
    assertThat(callsOfALoad("--no-sync"))
        .containsSequence("fsync new/out/.permacode.tmp", "rename new/out/.permacode.claim")
        .containsSubsequence(
            "fsync new/out/.permacode-manifest.tmp", "rename new/out/_permacode-of-1.json")
        .noneMatch(call -> call.startsWith("fsync new/out/day"));
  }

  @Test
  void aLoadFlushesEveryFileAndEveryFolderThatChanged() throws Exception {
    // As another run leaves it, which has flushed nothing.
    Files.createDirectories(folder.resolve("new/out"));
    assertThat(callsOfALoad())
        .containsSubsequence(
            "fsync new/out/day/.permacode.tmp",
            "link new/out/day/a.txt",
            "fsync new/out/day",
            "fsync new/out",
            "rename new/out/_permacode-of-1.json",
            "fsync new/out",
            "unlink new/out/.permacode.claim",
            "fsync new/out",
            "fsync new",
            "fsync ");
  }
}
