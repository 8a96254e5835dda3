package dev.permacode.pipeline.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.output.FolderOutlet;
import dev.permacode.pipeline.output.OutputRequest;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.s3.S3Store;
import dev.permacode.testkit.Minio;
import java.io.IOException;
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
    return Inputs.ofValues(selection, Part.WHOLE).files();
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

  @ParameterizedTest
  @CsvSource({
    "t/hour=7/_FAILED, still arriving",
    "t/hour=6/_FAILED, still arriving",
    "t/_FAILED, still arriving",
    "t/hour=6/b.csv.part, still arriving",
    "t/hour=7/_temporary/0/b, still arriving",
    "t/.temp-beam-1/5d0c, still arriving",
    "t/.spark-staging-1/hour=7/b.csv, still arriving",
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
}
