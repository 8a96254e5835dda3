package dev.permacode.pipeline.folders.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that are begun before the commit: a few, and so many that all are only created. */
final class EarlyDraftsTest {
  @TempDir Path folder;

  private final CountDownLatch neverBeforeTheCommit = new CountDownLatch(1);

  private int draftsToAwait = 2;

  private static LoadLine lineOf(int files) {
    return LoadLine.of(
        IntStream.range(0, files).mapToObj(i -> "f" + i).collect(Collectors.joining(" ")));
  }

  private Lake lake() throws IOException {
    return new Lake(new LocalFile(folder.toRealPath()), 0);
  }

  private Output.Contents contentsOf(LoadLine line) {
    return (file, to) -> {
      to.out().write(line.rowsOf(0).get(file).bytes().getBytes(UTF_8));
      assertThat(to.marks().get()).hasSize(1);
      neverBeforeTheCommit.countDown();
      to.out().write(" 000".getBytes(UTF_8));
      return 1;
    };
  }

  private void afterBeginning(LoadLine line, Parallel.Action<Output> rest) throws Exception {
    Scheduler scheduler = new SystemScheduler();
    Location out = new LocalFile(folder.toRealPath().resolve("out"));
    try (FolderOutlet outlet = FolderOutlet.begin(out, line.request(0), List.of(), scheduler);
        Output output = outlet.open(line.plan(0), new SpareCores(scheduler, 0))) {
      output.begin(contentsOf(line));
      while (new OutputFolder(out).drafts().size() < draftsToAwait) {
        Thread.sleep(1);
      }
      assertThat(neverBeforeTheCommit.getCount()).isOne();
      rest.run(output);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "500, false", "500, true"})
  void allAreWrittenEvenIfAnotherCommandHasDiscardedThem(int files, boolean hasRival)
      throws Exception {
    LoadLine line = lineOf(files);
    afterBeginning(
        line,
        output -> {
          if (hasRival) {
            Location note = lake().records("open").getFirst();
            assertThat(new Forgetting(new SystemScheduler(), false).run(note)).isTrue();
            assertThat(lake().records("drafts")).hasSizeLessThan(files);
          }
          output.write(output.commit(() -> LoadLine.MARK), contentsOf(line));
        });
    for (int file = 0; file < files; file++) {
      assertThat(folder.resolve("out/" + line.plan(0).files().get(file).name()))
          .hasContent(line.rowsOf(0).get(file).bytes() + " 000");
    }
    assertThat(lake().records("drafts")).isEmpty();
  }

  @Test
  void noneIsWrittenThroughALinkThatTookItsPlace() throws Exception {
    LoadLine line = lineOf(500);
    Path other = Files.createFile(folder.resolve("other"));
    Files.createDirectory(
        folder.resolve("out"),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    draftsToAwait = 500;
    afterBeginning(
        line,
        output -> {
          String last =
              lake().records("drafts").stream()
                  .map(Location::name)
                  .filter(name -> name.endsWith("_499"))
                  .findAny()
                  .orElseThrow();
          Path draft = folder.resolve("out/_permacode/drafts").resolve(last);
          Files.delete(draft);
          Files.createSymbolicLink(draft, other);
          assertThatThrownBy(
                  () -> output.write(output.commit(() -> LoadLine.MARK), contentsOf(line)))
              .hasMessageContaining("can't be written");
        });
    assertThat(other).isEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 500})
  void aRunThatNeverCommitsLeavesNone(int files) throws Exception {
    afterBeginning(lineOf(files), _ -> {});
    assertThat(neverBeforeTheCommit.getCount()).isOne();
    assertThat(lake().records("drafts")).isEmpty();
    assertThat(folder.resolve("out/f0.txt")).doesNotExist();
  }
}
