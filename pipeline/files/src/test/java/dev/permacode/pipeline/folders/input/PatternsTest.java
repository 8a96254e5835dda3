package dev.permacode.pipeline.folders.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.output.FolderOutlet;
import dev.permacode.pipeline.folders.output.OutputRequest;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.s3.S3Store;
import dev.permacode.testkit.Minio;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A quoted pattern has the same rules on a disk and in S3. */
@ParameterizedClass
@ValueSource(strings = {"disk", "s3"})
final class PatternsTest {
  @Parameter String store;
  @TempDir Path folder;
  private Location top;

  @BeforeEach
  void open() throws Exception {
    top =
        store.equals("disk")
            ? new LocalFile(folder)
            : new S3Store().at("s3://" + Minio.shared().newBucket());
  }

  private void put(String... names) throws IOException {
    for (String name : names) {
      assertThat(top.resolve(name).create(Audience.EVERYONE, new byte[1])).isTrue();
    }
  }

  private Selection select(String pattern, Hidden hidden, boolean allowIncomplete)
      throws IOException {
    return new Selection(List.of(top.resolve(pattern)), null, null, hidden, allowIncomplete)
        .spelled(List.of(pattern))
        .expanded();
  }

  private List<String> matches(String pattern) throws IOException {
    return select(pattern, Hidden.REFUSE, false).paths().stream()
        .map(each -> top.nameOf(each).orElseThrow())
        .toList();
  }

  private List<InputFile> read(String pattern) throws IOException {
    return read(select(pattern, Hidden.REFUSE, false));
  }

  private static List<InputFile> read(Selection selection) throws IOException {
    return selection.values(Part.WHOLE).files();
  }

  @Test
  void itMatchesAsAShellsDoes() throws Exception {
    put("h=1/a.csv", "h=1/.b.csv", "h=2/a.csv", "h=2/b.txt", "h=3", "x[1]", "x1", "y[1]/a.csv");
    assertThat(matches("h=*")).containsExactly("h=1", "h=2", "h=3");
    assertThat(matches("h=?/*.csv")).containsExactly("h=1/a.csv", "h=2/a.csv");
    assertThat(matches("h=[!1]/*")).containsExactly("h=2/a.csv", "h=2/b.txt");
    assertThat(matches("*/b.txt")).containsExactly("h=2/b.txt");
    assertThat(matches("x[1]")).containsExactly("x[1]");
    assertThat(matches("y[1]/*")).containsExactly("y[1]/a.csv");
    assertThat(matches("h={1,9}*")).containsExactly("h={1,9}*");
    assertThatThrownBy(() -> matches("**/a.csv")).hasMessageContaining("not supported");
    assertThatThrownBy(() -> read("h=2/*.tsv")).hasMessageContainingAll("*.tsv", "no such file");
  }

  @Test
  void aLastSlashLeavesOutTheFiles() throws Exception {
    put("t/h=1/in/a.csv", "t/h=2/in", "t/h=3.csv", "u/a.csv");
    assertThat(matches("t/*/")).containsExactly("t/h=1", "t/h=2");
    assertThat(matches("t/*/in/")).containsExactly("t/h=1/in");
    assertThatThrownBy(() -> read("u/*/")).hasMessageContaining("no such file");
  }

  @ParameterizedTest
  @CsvSource({
    "t/hour=7/_FAILED, still arriving",
    "t/hour=6/_FAILED, still arriving",
    "t/_FAILED, still arriving",
    "t/hour=6/b.csv.part, still arriving",
    "t/hour=7/_temporary/0/b, still arriving",
    "t/.temp-beam-1/5d0c, still arriving",
    "t/.spark-staging-1/hour=7/b.csv, still arriving",
    "t/.spark-staging-1/_temporary/0/.b.csv.crc, still arriving",
    "t/hour=7/.work/5d0c, --hidden",
    "t/hour=6/_b.csv, --hidden",
    "t/_old/b.csv, --hidden",
    "t/hour=7/_started_1, Databricks",
    "t/_delta_log/0.json, Delta"
  })
  void eachFolderThatItLooksInIsJudgedAsIfNamed(String sign, String said) throws Exception {
    put("t/hour=6/a.csv", "other/a.csv", sign);
    for (String path :
        List.of("t", "t/hour=*/*.csv", "t/*/a.csv", "t/hour=*", "t/*", "[t]/*/*.tsv")) {
      assertThatThrownBy(() -> read(path), path).hasMessageContaining(said);
    }
    assertThat(read("o*/a.csv")).hasSize(1);
  }

  @Test
  void itTakesNoMoreThanTheFolderGives() throws Exception {
    put("t/6/a.csv", "t/6/._a.csv", "t/6/_SUCCESS", "t/lost+found/a.csv", "t/.git/a.csv");
    assertThat(read("t/*/*")).hasSize(1);

    put("t/_old/a.csv", "t/7/_FAILED");
    assertThat(read(select("t/*/*", Hidden.SKIP, true))).hasSize(1);
    assertThat(read(select("t/*/*", Hidden.READ, true))).hasSize(2);
    assertThat(read("t/_o*/*")).hasSize(1);
  }

  @Test
  void aFailedRunIsSeenWhateverElseIsRead() throws Exception {
    put("t/6/a.csv");
    FolderOutlet.begin(
            top.resolve("t/7"), OutputRequest.of("bitmap"), List.of(), new SystemScheduler())
        .close();
    assertThatThrownBy(() -> read("t/*/*.csv")).hasMessageContaining("7 is incomplete");
    assertThatThrownBy(() -> read("t/[7]/*.csv")).hasMessageContaining("7 is incomplete");
    assertThat(read("t/[56]/*.csv")).hasSize(1);
  }

  @Test
  void itIsJudgedWhenItsMatchesAreCutIntoPortions() throws Exception {
    put("t/1/a.roaring", "t/1/b.roaring", "t/2/a.roaring", "t/2/b.roaring");
    assertThat(Portions.of(select("t/*", Hidden.REFUSE, false), 1)).hasSize(2);
    put("t/_FAILED");
    assertThatThrownBy(() -> Portions.of(select("t/*", Hidden.REFUSE, false), 1))
        .hasMessageContaining("still arriving");
  }

  @Test
  void aPartitionedJobThatHasClosedNoFileYetIsSeen() throws Exception {
    put("t/day=1/hour=0/a.csv", "t/day=1/_SUCCESS", "t/day=2/_temporary/0/.a.csv.crc");
    assertThatThrownBy(() -> read("t/day=*/hour=*/*.csv")).hasMessageContaining("day=2/_temporary");
    assertThat(read("t/day=[01]/hour=*/*.csv")).hasSize(1);
  }

  @Test
  void aJobIsPassedOverOnlyOnceItHasShownItsOwnPartitions() throws Exception {
    put("t/day=1/hour=0/a.csv", "t/day=2/.spark-staging-1/hour=5/b.csv");
    assertThat(read("t/day=*/hour=0/*.csv")).hasSize(1);
    put("t/day=2/.spark-staging-2/_temporary/0/.c.csv.crc");
    for (String path : List.of("t/day=*/hour=0", "t/day=*/hour=0/*.csv", "t/*/hour=[01]/*")) {
      assertThatThrownBy(() -> read(path), path).hasMessageContaining("staging-2");
    }
  }

  @Test
  void aFailureAboveIsSeenFromAFolderWithNoMatch() throws Exception {
    put("t/day=2/hour=0/a.csv", "t/_FAILED");
    assertThatThrownBy(
            () -> select("t/day=2/hour=1*/*", Hidden.REFUSE, false).valuesOrNone(Part.WHOLE))
        .hasMessageContaining("_FAILED");
  }

  @Test
  void aFolderWithNoCodesIsRefused() throws Exception {
    put("t/7/a.roaring", "t/7/b.roaring", "t/8/.a.roaring.crc", "t/9/b.roaring", "t/9/c.roaring");
    for (String path : List.of("t/8", "t/*", "t/*/*", "t/*/a.roaring")) {
      assertThatThrownBy(() -> select(path, Hidden.REFUSE, false).codes(), path)
          .hasMessageContaining("8 is incomplete");
    }
    assertThat(select("t/[79]/a.roaring", Hidden.REFUSE, false).codes().files()).hasSize(1);
    assertThat(select("t/*/a.roaring", Hidden.REFUSE, true).codes().files()).hasSize(1);
    assertThat(read("t/*/a.roaring")).hasSize(1);
  }

  @Test
  void aFolderWithNoCodesIsRefusedWhenTheMatchesAreCutIntoPortions() throws Exception {
    put("t/7/x/a.roaring", "t/7/x/b.roaring", "t/9/x/a.roaring", "t/9/x/b.roaring", "t/8/.a.crc");
    assertThatThrownBy(() -> Portions.of(select("t/*/x", Hidden.REFUSE, false), 1))
        .hasMessageContaining("8 is incomplete");
  }

  @Test
  void hiddenDataThatIsToBeReadMatchesAsOtherDataDoes() throws Exception {
    put("t/7/a.csv", "t/7/.b.csv", "t/7/_c.csv", "t/.8/d.csv", "t/7/.a.csv.crc", "t/.git/e.csv");
    assertThat(top.resolve("t/7/_empty.csv").create(Audience.EVERYONE, new byte[0])).isTrue();
    for (String path : List.of("t", "t/*", "t/*/*", "t/*/*.csv")) {
      assertThat(read(select(path, Hidden.READ, false))).as(path).hasSize(4);
      assertThat(read(select(path, Hidden.SKIP, false))).as(path).hasSize(1);
    }
  }

  @Test
  void aLinkThatLeadsNowhereIsNotPassedOver() throws Exception {
    assumeTrue(store.equals("disk"));
    put("t/hour=7/a.csv");
    Files.createSymbolicLink(folder.resolve("t/hour=8"), folder.resolve("unmounted/hour=8"));
    for (String path : List.of("t", "t/hour=*", "t/hour=*/*.csv", "[t]/hour=8/a.csv")) {
      assertThatThrownBy(() -> read(path), path).hasMessageContaining("hour=8");
    }
    assertThat(read("t/hour=[67]/*.csv")).hasSize(1);
  }

  @Test
  void aLinkIntoATableIsHeldAgainstItsJobs() throws Exception {
    assumeTrue(store.equals("disk"));
    put("t/day=2/hour=0/a.csv", "t/.spark-staging-1/day=2/hour=1/b.csv", "links/.keep");
    Files.createSymbolicLink(folder.resolve("links/today"), folder.resolve("t/day=2"));
    assertThatThrownBy(() -> read("links/*/hour=*")).hasMessageContaining("still arriving");
    assertThat(read("links/*/hour=0")).hasSize(1);
  }
}
