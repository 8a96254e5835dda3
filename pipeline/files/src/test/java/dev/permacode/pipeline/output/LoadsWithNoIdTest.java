package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.FolderOutlet.Option.OVERWRITE;
import static dev.permacode.pipeline.output.FolderOutlet.Option.REPLACE_PARTITIONS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Mark;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.output.FolderOutlet.Option;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** How a load with no id is told from its reruns, and from the same command for other files. */
final class LoadsWithNoIdTest {
  private static final ObjectStore.Hook UNDISTURBED = () -> {};

  private final ObjectStore store = new ObjectStore();
  private long version;

  /** Each file is given as its name, or as {@code name:rows}. */
  private static Work load(String id, Set<Option> options, String... files) {
    Map<String, String> rows = new TreeMap<>();
    for (String file : files) {
      rows.put(file.replaceAll(":.*", "") + ".txt", file.replaceAll(".*:", ""));
    }
    return new Work(id, Part.WHOLE, rows, options);
  }

  private static Work adding(String id, String... files) {
    return load(id, Set.of(), files);
  }

  private static Work restating(String id, String... files) {
    return load(id, Set.of(REPLACE_PARTITIONS), files);
  }

  private String run(Work work) {
    return work.run(store, UNDISTURBED, () -> Mark.ofFirstRelease(Work.IDENTITY, ++version));
  }

  private void finish(Work... works) {
    for (Work work : works) {
      assertThat(run(work)).isNull();
    }
  }

  private Map<String, String> read() throws Exception {
    return Work.read(store, "", UNDISTURBED);
  }

  private List<String> claims() {
    return store.objects.keySet().stream().filter(key -> key.endsWith(".claim")).toList();
  }

  private void forgetClaims() throws Exception {
    for (String claim : claims()) {
      assertThat(Forgetting.dropClaim(store.at(claim, UNDISTURBED))).isTrue();
    }
  }

  @Test
  void theNextHoursFilesDoNotClearAnOutage() throws Exception {
    adding(null, "h2").failEarly(store);
    finish(adding(null, "h3"));
    assertThat(read()).isNull();
    finish(adding(null, "h2"));
    assertThat(read()).containsOnlyKeys("h2.txt", "h3.txt");
  }

  @Test
  void theNextHourDoesNotStandWhereAFailedOneDid() throws Exception {
    restating(null, "h2").failEarly(store);
    finish(adding("late", "x"), restating(null, "h3"));
    assertThat(read()).containsOnlyKeys("h3.txt");
    assertThat(run(restating(null, "h2"))).contains("has replaced");
  }

  @Test
  void norDoesTheNextNightWithMoreFiles() throws Exception {
    finish(adding("first", "d1/hour"));
    restating(null, "d1/all").failEarly(store);
    finish(adding("second", "d2/hour"), restating(null, "d1/all", "d2/all"));
    assertThat(read()).containsOnlyKeys("d1/all.txt", "d2/all.txt");
  }

  @Test
  void aLoadWithWhatIsLeftOfAnEarlierOneNeitherSparesNorRemovesLaterJobs() throws Exception {
    finish(restating(null, "d1/a", "d2/b"), restating("again", "d2/c"), adding("late", "d1/d"));
    assertThat(run(restating(null, "d1/a"))).contains("may be a rerun", "--overwrite");
  }

  @Test
  void norDoesOneWithTheFilesOfALoadThatHadAnId() throws Exception {
    finish(restating("hour", "a"), adding("late", "b"));
    assertThat(run(restating(null, "a"))).contains("may be a rerun", "--overwrite");
  }

  @Test
  void oneMoreFileDoesNotLetAFailedLoadUndoItsRestatement() throws Exception {
    adding(null, "d1/a").failEarly(store);
    finish(restating("again", "d1/b"));
    assertThat(run(adding(null, "d1/a", "d2/c"))).contains("has replaced");
    assertThat(run(restating(null, "d1/a", "d2/c"))).contains("has replaced");
  }

  @Test
  void norDoesItsJobsEarlierSuccess() throws Exception {
    finish(adding(null, "d0/x"));
    adding(null, "d0/x", "d1/a").failEarly(store);
    finish(restating("again", "d1/b"));
    assertThat(run(adding(null, "d0/x", "d1/a"))).contains("has replaced");
    assertThat(run(adding(null, "d0/x", "d1/a", "d2/c"))).contains("has replaced");
    finish(adding(null, "d0/x", "d2/c"));
    assertThat(read()).containsOnlyKeys("d0/x.txt", "d1/b.txt", "d2/c.txt");
  }

  @Test
  void aRetryMayAddToAFolderThatItsFailureHadNoFileFor() throws Exception {
    finish(adding(null, "d0/x"));
    adding(null, "d0/x", "d1/a").failEarly(store);
    finish(restating("again", "d2/b"), adding(null, "d0/x", "d1/a", "d2/late"));
    assertThat(read()).hasSize(4);
  }

  @Test
  void theHoursThatComeWithAnExpiredDayAreMissed() throws Exception {
    finish(adding(null, "d1/a", "d2/b"));
    store.objects.remove("/out/d1/a.txt");
    assertThat(Forgetting.forgetMissing(store.at("/out", UNDISTURBED))).isOne();
    assertThat(run(adding(null, "d1/a", "d2/b"))).contains("forget");
    assertThat(read()).containsOnlyKeys("d2/b.txt");
    assertThat(run(adding(null, "d1/a", "d2/b", "d2/c"))).contains("forget");
    assertThat(read()).isNull();
    finish(adding(null, "d2/c"));
    assertThat(read()).containsOnlyKeys("d2/b.txt", "d2/c.txt");
  }

  @Test
  void theHoursThatComeWithAForgottenOneAreMissed() throws Exception {
    finish(adding(null, "a"));
    adding(null, "a", "b").failEarly(store);
    forgetClaims();
    assertThat(run(adding(null, "a", "b"))).contains("forget");
    assertThat(read()).containsOnlyKeys("a.txt");
    assertThat(run(adding(null, "a", "b", "c"))).contains("forget");
    assertThat(read()).isNull();
  }

  @Test
  void aSecondFailureDoesNotStandWhereTheFirstDid() throws Exception {
    Work night = restating(null, "d1/all");
    var _ = night.begun(store, UNDISTURBED);
    String first = claims().getFirst();
    finish(adding("hour", "d1/hour"));
    night.failEarly(store);
    assertThat(Forgetting.dropClaim(store.at(first, UNDISTURBED))).isTrue();
    finish(night);
    assertThat(read()).containsOnlyKeys("d1/all.txt");
  }

  @Test
  void aForgottenOutageCannotUndoItsRestatement() throws Exception {
    finish(adding("other", "d1/a"));
    restating(null, "d2/b").failEarly(store);
    finish(restating("again", "d2/c"));
    forgetClaims();
    assertThat(run(restating(null, "d2/b"))).contains("forget", "--overwrite");
    finish(restating(null, "d3/next"));
    assertThat(read()).containsOnlyKeys("d1/a.txt", "d2/c.txt", "d3/next.txt");
  }

  @Test
  void oneThatHadListedNothingStopsOnlyTheDaysThatWereRestated() throws Exception {
    finish(adding("other", "d1/a"));
    var _ = restating(null, "d2/b").begun(store, UNDISTURBED);
    finish(restating("again", "d2/c"));
    forgetClaims();
    finish(restating(null, "d3/next"), restating("once-more", "d2/d"));
    assertThat(run(restating(null, "d2/b"))).contains("forget", "--overwrite");
  }

  @Test
  void aCommandThatMayBeItsRetryOrTheNextHourIsMissedUntilItIsForgotten() throws Exception {
    var _ = adding(null, "a").begun(store, UNDISTURBED);
    finish(restating("again", "b"));
    assertThat(run(adding(null, "c"))).contains("has replaced");
    assertThat(read()).isNull();
    forgetClaims();
    assertThat(run(adding(null, "c"))).isNotNull();
    assertThat(read()).containsOnlyKeys("b.txt");
  }

  @Test
  void aForgottenReplayStopsNoOther() throws Exception {
    finish(restating(null, "a"));
    restating(null, "a").failEarly(store);
    forgetClaims();
    finish(restating(null, "a"));
  }

  @Test
  void aFileThatAnotherJobHasTakenOverIsNoNewRows() throws Exception {
    Work both = restating(null, "d1/a", "d2/b");
    finish(both, restating("again", "d1/r"), restating(null, "d2/b", "d2/late"));
    assertThat(run(both)).contains("has replaced");
    assertThat(run(restating(null, "d1/a", "d2/renamed:d2/b"))).contains("has replaced");
  }

  @Test
  void theFilesOfTwoLoadsAreANewRestatement() throws Exception {
    finish(restating(null, "a"), adding(null, "wrong"), adding(null, "c"));
    finish(restating(null, "a", "c"));
    assertThat(read()).containsOnlyKeys("a.txt", "c.txt");
  }

  @Test
  void aLoadThatAddsFilesIsLaterThanThoseBeforeIt() throws Exception {
    finish(adding(null, "a"), adding("hour", "b"), adding(null, "a", "late"));
    finish(restating("hour", "b"));
    assertThat(read()).containsKey("late.txt");
  }

  @Test
  void aRestatementFromTheSameBytesIsNotUndone() throws Exception {
    finish(adding(null, "a"), restating("corrected", "a"));
    assertThat(run(adding(null, "a"))).contains("has replaced");
    finish(restating("corrected", "a"));
  }

  @Test
  void aRestatedEmptyHourStopsNoOtherEmptyHour() throws Exception {
    finish(restating(null, "d1/a:"), restating("again", "d1/b"), restating(null, "d2/c:"));
    assertThat(run(restating(null, "d1/a:"))).contains("has replaced");
  }

  @Test
  void aLoadThatIsOvertakenInOneOfItsHoursIsMissedInTheOther() throws Exception {
    finish(adding("first", "d1/a"));
    AtomicBoolean overtaken = new AtomicBoolean();
    ObjectStore.Hook pausing =
        () -> {
          if (!claims().isEmpty() && !overtaken.getAndSet(true)) {
            finish(restating("again", "d3/right"));
          }
        };
    Work both = restating("both", "d2/b", "d3/c");
    assertThat(both.run(store, pausing, () -> 1)).contains("has replaced");
    assertThat(run(both)).contains("has replaced");
    assertThat(read()).isNull();
  }

  private void writeManifestsAsTheThirdRelease() {
    store.objects.replaceAll(
        (_, bytes) -> Work.asTheThirdRelease(new String(bytes, UTF_8)).getBytes(UTF_8));
  }

  @Test
  void whatTheThirdReleaseRestatedDoesNotComeBack() throws Exception {
    finish(restating(null, "d1/a"), restating("again", "d1/b"));
    writeManifestsAsTheThirdRelease();
    assertThat(run(restating(null, "d1/a"))).contains("has replaced", "give an --id");
    assertThat(run(adding(null, "d1/a"))).contains("has replaced");
    finish(restating(null, "d2/next"), adding("late", "d1/c"));
    finish(load(null, Set.of(OVERWRITE, REPLACE_PARTITIONS), "d1/a"));
  }

  @Test
  void norDoesAPartOfIt() throws IOException {
    Work both = restating(null, "d1/a", "d2/b");
    finish(both, restating("again", "d1/c"));
    writeManifestsAsTheThirdRelease();
    assertThat(run(both)).contains("has replaced");
  }
}
