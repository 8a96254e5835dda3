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
  private static final Pattern CALL = Pattern.compile("(syncfs|fsync|rename|unlink|link)\\w*\\(.*");

  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    write("in/day/a.txt", "a\n");
    assumeTrue(cli.inShell("strace true").run().status() == 0, "It needs strace.");
  }

  /** Each call with its last path, such as "rename new/out/day/a.txt". */
  private List<String> callsOfALoad(Object... options) throws Exception {
    cli.inShell("strace -f -y -o calls -e trace=syncfs,/fsync,/rename,/link \"$@\"")
        .run(
            "load",
            dictionary,
            "in",
            "--out",
            folder.toRealPath().resolve("new/out"),
            List.of(options))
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
                        .replaceAll(
                            "^/|[\">].*|-[0-9a-f-]{16,}(?=[-\">])|(?<=/)_[^/\">]*_[^/\">]*", ""))
        .toList();
  }

  @Test
  void anEntryOrManifestIsOnDiskBeforeItHasItsName() throws Exception {
    assertThat(callsOfALoad("--no-sync"))
        .containsSubsequence(
            "fsync new/out/_permacode/drafts/",
            "fsync new/out/_permacode/log/.permacode",
            "link new/out/_permacode/log/_1",
            "rename new/out/_permacode-r1-0-of-1.json")
        .doesNotContain("fsync new/out", "fsync new/out/day");
  }

  @Test
  void theFirstNoteIsOnDiskBeforeTheInputIsListed() throws Exception {
    assertThat(callsOfALoad())
        .filteredOn(call -> call.startsWith("fsync"))
        .startsWith(
            // The note's own bytes, which name the run's PATHs.
            "fsync new/out/_permacode/open/.permacode",
            "fsync new/out/_permacode/open",
            "fsync new/out/_permacode",
            "fsync new/out",
            "fsync new",
            "fsync ");
  }

  @Test
  void manySmallFilesAreFlushedTogetherBeforeTheirEntry() throws Exception {
    assumeTrue(Files.getFileStore(folder).type().equals("ext4"), "It needs ext4.");
    for (int file = 0; file < 500; file++) {
      write("in/" + file + ".txt", "a\n");
    }
    assertThat(callsOfALoad())
        .containsSubsequence(
            "fsync new/out/day/_permacode/drafts/",
            // The manifest, which is made after every draft. An earlier flush may have missed some.
            "fsync new/out/_permacode/drafts/",
            "syncfs new/out/_permacode/drafts",
            "link new/out/_permacode/log/_1",
            "rename new/out/7.txt")
        .filteredOn(call -> call.startsWith("fsync"))
        .hasSizeLessThan(50);
  }

  @Test
  void aLoadFlushesEveryFileAndEveryFolderThatChanged() throws Exception {
    // As another run leaves it, which has flushed nothing.
    Files.createDirectories(folder.resolve("new/out"));
    assertThat(callsOfALoad())
        .containsSubsequence(
            "fsync new/out/day/_permacode/open",
            "fsync new/out/day/_permacode/drafts/",
            "link new/out/_permacode/log/_1",
            "rename new/out/_permacode-r1-0-of-1.json",
            "fsync new/out/day/_permacode/drafts/",
            "fsync new/out/day/_permacode/drafts",
            "link new/out/day/_permacode/log/_1",
            "fsync new/out/day/_permacode/log",
            "rename new/out/day/a.txt",
            "fsync new/out/day",
            "rename new/out/day/_permacode-r1-0-of-1.json",
            "fsync new/out/day",
            "fsync new/out",
            "unlink new/out/day/_permacode/open/",
            "unlink new/out/_permacode/open/",
            "fsync new/out/_permacode/open")
        .containsSubsequence("fsync new", "unlink new/out/day/_permacode/open/")
        .containsSubsequence("fsync ", "unlink new/out/day/_permacode/open/");
  }
}
