package dev.permacode.pipeline.folders.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.pipeline.folders.output.FolderOutlet;
import dev.permacode.pipeline.folders.output.OutputRequest;
import dev.permacode.pipeline.support.StepListener;
import dev.permacode.pipeline.tasks.BitmapTask;
import dev.permacode.pipeline.tasks.CountTask;
import dev.permacode.pipeline.tasks.Pipeline;
import dev.permacode.pipeline.tasks.Task;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.s3.S3Store;
import dev.permacode.testkit.HttpProxy;
import dev.permacode.testkit.Minio;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

/** A reader in S3, whose requests each show another moment, and may be denied. */
final class OnePictureTest {
  @TempDir Path folder;
  private Minio minio;
  private HttpProxy proxy;
  private String bucket;
  private Location direct;
  private Location watched;

  @BeforeEach
  void connect() throws Exception {
    minio = Minio.shared();
    proxy = new HttpProxy(minio.endpoint());
    bucket = minio.newBucket();
    direct = new S3Store().at("s3://" + bucket);
    watched =
        new S3Store(() -> S3Client.builder().endpointOverride(proxy.endpoint()))
            .at("s3://" + bucket);
  }

  @AfterEach
  void close() throws IOException {
    if (proxy != null) {
      proxy.close();
    }
  }

  private void put(String... keys) throws IOException {
    for (String key : keys) {
      assertThat(direct.resolve(key).create(Audience.EVERYONE, new byte[1])).isTrue();
    }
  }

  private FolderOutlet begin(String out) {
    return FolderOutlet.begin(
        direct.resolve(out), OutputRequest.of("bitmap"), List.of(), new SystemScheduler());
  }

  private void bitmap(String out, String... groups) throws Exception {
    try (FolderOutlet outlet = begin(out)) {
      bitmap(outlet, groups);
    }
  }

  private void bitmap(FolderOutlet outlet, String... groups) throws Exception {
    Path input =
        Files.writeString(
            folder.resolve("a.csv"), "g,code\n" + String.join(",1\n", groups) + ",1\n");
    run(
        new BitmapTask(
            Selection.of(new LocalFile(input)),
            "code",
            List.of("g"),
            ReadOptions.DEFAULT,
            Merging.DEFAULT,
            BitmapFormat.ROARING,
            outlet));
  }

  private <R> R run(Task<R> task) throws Exception {
    return new Pipeline(64 << 20, folder).run(task, StepListener.NONE);
  }

  private Selection select(String path) throws IOException {
    return Selection.of(watched.resolve(path)).expanded();
  }

  private static List<InputFile> read(Selection selection) throws IOException {
    return selection.values(Part.WHOLE).files();
  }

  /** Once the store has made its first such answer, and before the reader has it. */
  private void after(String request, Callable<?> event) {
    AtomicBoolean done = new AtomicBoolean();
    proxy.follow(
        asked -> {
          byte[] answer = asked.forward();
          if (URLDecoder.decode(asked.line(), UTF_8).matches(request) && !done.getAndSet(true)) {
            try {
              event.call();
            } catch (Exception e) {
              throw new IOException(e);
            }
          }
          return answer;
        });
  }

  @Test
  void aCommitThatEndsAfterTheListingIsRefusedOrReadWhole() throws Exception {
    commitAfterListing("first");
    assertThatThrownBy(() -> read(select("first"))).hasMessageContaining("still arriving");

    put("appended/_SUCCESS");
    commitAfterListing("appended");
    assertThat(read(select("appended"))).hasSize(2);
  }

  private void commitAfterListing(String in) throws IOException {
    put(in + "/0.csv", in + "/_temporary/0/1.csv");
    after(
        "GET (?=.*delimiter=).*prefix=" + in + "/(&.*| .*|)",
        () -> {
          put(in + "/1.csv");
          direct.resolve(in + "/_temporary/0/1.csv").delete();
          return direct.resolve(in + "/_SUCCESS").create(Audience.EVERYONE, new byte[0]);
        });
  }

  @Test
  void anEarlierJobsSuccessVouchesForNoNewerFile() throws Exception {
    put("t/hour=7/a.csv", "t/_SUCCESS", "t/_temporary/0/.a.csv.crc");
    // A store may keep whole seconds.
    Thread.sleep(1100);
    put("t/hour=8/a.csv");
    assertThat(read(select("t/hour=7"))).hasSize(1);
    assertThat(read(select("t/hour=[67]/*.csv"))).hasSize(1);
    for (String path : List.of("t", "t/hour=8", "t/hour=8/a.csv", "t/hour=*/*.csv", "t/*/*.csv")) {
      assertThatThrownBy(() -> read(select(path)), path).hasMessageContaining("still arriving");
    }
  }

  @Test
  void anHourThatIsAllInStagingIsNotEmpty() throws Exception {
    put("t/_SUCCESS", "t/_temporary/0/task/hour=7/a.csv");
    assertThat(select("t/hour=6").valuesOrNone(Part.WHOLE).files()).isEmpty();
    assertThatThrownBy(() -> select("t/hour=7").valuesOrNone(Part.WHOLE))
        .hasMessageContaining("still arriving");
  }

  @Test
  void aPatternDoesNotPassOverAnHourThatIsAllInStaging() throws Exception {
    put("t/hour=6/_SUCCESS", "t/hour=7/_temporary/0/part-0.csv");
    put("u/_SUCCESS", "u/_temporary/0/task/hour=7/part-0.csv");
    for (String pattern : List.of("t/hour=*/part-*", "t/hour=7/part-*", "u/hour=*/part-*")) {
      assertThatThrownBy(() -> select(pattern).valuesOrNone(Part.WHOLE), pattern)
          .hasMessageContaining("still arriving");
    }
    for (String pattern : List.of("t/hour=[56]/part-*", "t/hour=8/part-*", "u/hour=6/part-*")) {
      assertThat(select(pattern).valuesOrNone(Part.WHOLE).files()).isEmpty();
    }

    put("t/hour=8/part-0.csv");
    assertThatThrownBy(() -> read(select("t/hour=*/part-*"))).hasMessageContaining("hour=7");
    assertThat(read(select("t/hour=[68]/part-*"))).hasSize(1);
  }

  @Test
  void aPatternWaitsForJustTheStagedPartitionsThatItMatches() throws Exception {
    put("t/day=1/hour=23/part-0.csv", "t/_temporary/0/task/day=2/hour=7/part-0.csv");
    put("t/day=2/hour=6/part-0.csv", "t/_SUCCESS");
    assertThat(read(select("t/day=*/hour=23/part-*"))).hasSize(1);
    assertThat(select("t/day=2/hour=9*").valuesOrNone(Part.WHOLE).files()).isEmpty();
    for (String pattern : List.of("t/day=*/hour=*/part-*", "t/day=2/hour=[67]")) {
      assertThatThrownBy(() -> read(select(pattern)), pattern).hasMessageContaining("hour=7");
    }
  }

  @Test
  void aPatternDoesNotPassOverAnHourWhoseOnlyFileIsBeingCopied() throws Exception {
    put("t/hour=6/a.csv", "t/hour=7/a.csv._COPYING_");
    assertThatThrownBy(() -> read(select("t/hour=*/*.csv"))).hasMessageContaining("_COPYING_");
  }

  @Test
  void aPatternReadsNothingThatIsStaged() throws Exception {
    put("t/7/a.csv", "t/_temporary/0/task/a.csv");
    assertThatThrownBy(() -> read(select("t/*/*"))).hasMessageContaining("still arriving");
    assertThatThrownBy(() -> read(select("t/_temporary/0/task/a.csv")))
        .hasMessageContaining("still arriving");
  }

  @Test
  void allowIncompleteTakesFromAStagingFolderOnlyIfThatIsNamed() throws Exception {
    put("t/7/a.csv", "t/_tmp.work/b.csv");
    for (String path : List.of("t/_tmp.work/b.csv", "t/_tmp.work/*.csv")) {
      assertThat(readIncomplete("t/7", path)).as(path).hasSize(2);
    }
    assertThat(readIncomplete("t/*/*")).hasSize(1);
  }

  private List<InputFile> readIncomplete(String... paths) throws IOException {
    List<Location> given = Stream.of(paths).map(watched::resolve).toList();
    return read(new Selection(given, null, null, Hidden.REFUSE, true).expanded());
  }

  @Test
  void aPatternDoesNotPassOverAJobThatHasClosedNoFileYet() throws Exception {
    put("t/hour=7/part-0.csv", "t/hour=7/_SUCCESS", "t/hour=8/_temporary/0/.part-0.csv.crc");
    for (String pattern : List.of("t/hour=*/part-*", "t/hour=8/part-*")) {
      assertThatThrownBy(() -> select(pattern).valuesOrNone(Part.WHOLE), pattern)
          .hasMessageContaining("hour=8/_temporary shows");
    }
    assertThat(read(select("t/hour=[67]/part-*"))).hasSize(1);
    put("t/hour=8/_SUCCESS");
    assertThat(read(select("t/hour=*/part-*"))).hasSize(1);
  }

  @Test
  void aPatternIsExpandedAgainIfAWriterFinishesMeanwhile() throws Exception {
    bitmap("bits/mon", "a");
    Selection early = select("bits/*/?.roaring");
    bitmap("bits/mon", "a", "b");
    assertThat(read(early)).hasSize(2);
  }

  @Test
  void aPatternKnowsTheFoldersInWhichItFoundNothing() throws Exception {
    bitmap("bits/mon", "7");
    try (FolderOutlet _ = begin("bits/tue")) {
      assertThatThrownBy(() -> read(select("bits/*/7.roaring")))
          .hasMessageContaining("tue is incomplete");
      assertThat(read(select("bits/m*/7.roaring"))).hasSize(1);
    }
    bitmap("bits/tue", "7.0", "7.5");
    assertThatThrownBy(() -> run(CountTask.ofAll(select("bits/*/7.roaring"), Merging.DEFAULT)))
        .hasMessageContaining("another spelling");
  }

  @Test
  void aFileThatTheLogHasPublishedNeedsItsManifest() throws Exception {
    bitmap("bits/mon", "a", "b");
    Location day = direct.resolve("bits/mon");
    day.resolve(day.list("_permacode-").firstKey()).delete();
    day.resolve("b.roaring").delete();
    put("bits/mon/raw.csv");
    assertThatThrownBy(() -> read(select("bits/*/*.roaring"))).hasMessageContaining("incomplete");
    assertThat(read(select("bits/*/*.csv"))).hasSize(1);
  }

  @Test
  void aPassingDenialSwitchesOffNoCheck() throws Exception {
    bitmap("bits/mon", "a");
    begin("bits/mon").close();
    put("t/_delta_log/0.json", "t/day=1/a.csv", "t/day=1/b.csv");
    for (Selection selection :
        List.of(select("bits/*/a.roaring"), select("t/day=1"), select("t/*/*.csv"))) {
      proxy.follow(_ -> HttpProxy.error(403, "AccessDenied"));
      assertThatThrownBy(() -> read(selection.expanded()))
          .isInstanceOf(AccessDeniedException.class);
      for (int first = 0; first < 16; first++) {
        for (int length : List.of(1, 4, 9)) {
          AtomicInteger request = new AtomicInteger(-first);
          proxy.follow(
              asked -> {
                int number = request.getAndIncrement();
                return number >= 0 && number < length
                    ? HttpProxy.error(403, "AccessDenied")
                    : asked.forward();
              });
          assertThatThrownBy(
                  () -> read(selection), "%s, %d denials from request %d", selection, length, first)
              .asString()
              .containsPattern("AccessDenied|incomplete|Delta");
        }
      }
    }
  }

  @Test
  void aPrefixWithOnlyDeletedVersionsIsNoFolder() throws Exception {
    minio.curl(
        bucket + "?versioning=",
        "-XPUT",
        "--data-binary",
        "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>");
    put("in/7/a.csv", "in/7/_temporary/0/b.csv", "in/8/a.csv");
    direct.resolve("in/7/a.csv").delete();
    direct.resolve("in/7/_temporary/0/b.csv").delete();
    assertThat(select("in/*").codes().files()).hasSize(1);
    assertThat(select("in").codes().files()).hasSize(1);
  }

  @Test
  void aLateCopyOfANoteStopsNoReader() throws Exception {
    try (FolderOutlet outlet = begin("bits")) {
      OutputFolder out = new OutputFolder(direct.resolve("bits"));
      Note first = out.notes().getFirst();
      bitmap(outlet, "a");
      out.write(first);
      out.write(first.at(0, 1));
      assertThat(read(select("bits"))).hasSize(1);
      out.write(Note.first("bitmap", new Revision("", 2), 0, "0".repeat(16), 0));
      assertThatThrownBy(() -> read(select("bits"))).hasMessageContaining("has not finished");
    }
  }
}
