package dev.permacode.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.ReadPrice;
import dev.permacode.storage.Finder;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.SegmentWriter;
import dev.permacode.storage.StagedSegment;
import dev.permacode.storage.StagingFile;
import dev.permacode.storage.cache.Cache;
import dev.permacode.testkit.InlineScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckLogTest {
  private static final DictionarySpec SPEC = new DictionarySpec(1, "ids", 7, 1, 1, 64, 1);

  private static final List<String> FILES = List.of("a", "b");

  @TempDir Path folder;
  private InlineScheduler clock = new InlineScheduler(1);
  private CheckLog log;

  @BeforeEach
  void start() {
    clock.sleep(Duration.ofDays(100));
    log = open();
  }

  private CheckLog open() {
    return new CheckLog(clock, new LocalDisk(folder), Duration.ofHours(24));
  }

  private void restart(String... damaged) {
    log.save(List.of(damaged));
    log = open();
  }

  private void check(String... names) {
    List.of(names).forEach(name -> log.noteChecked(name, clock.now()));
    log.sumUp(FILES);
  }

  private List<String> due() {
    List<String> due = FILES.stream().filter(log::isDue).toList();
    assertThat(log.isAnyDue()).isEqualTo(!due.isEmpty());
    return due;
  }

  @Test
  void whatTheDiskChargesOutlastsARestart() {
    log.readPrice = Optional.of(new ReadPrice(10_000, 6000));
    restart();
    assertThat(log.readPrice).contains(new ReadPrice(10_000, 6000));
  }

  @Test
  void restartsDontPutTheScrubOff() {
    check("a", "b");
    for (int hours = 5; hours < 24; hours += 5) {
      clock.sleep(Duration.ofHours(5));
      restart();
      assertThat(due()).isEmpty();
    }
    clock.sleep(Duration.ofHours(5));
    restart();
    assertThat(due()).isEqualTo(FILES);
  }

  @Test
  void aScrubGoesOnWhereARestartStoppedItAndCountsFromItsOldestCheck() {
    Instant began = clock.now();
    check("a");
    clock.sleep(Duration.ofHours(1));
    restart();
    assertThat(due()).containsExactly("b");
    assertThat(log.lastWhole()).isEmpty();
    check("b");
    assertThat(log.lastWhole()).contains(began);
  }

  @Test
  void damageThatWasNotRepairedIsLookedForAtOnceAfterARestart() {
    check("a", "b");
    restart("b");
    restart();
    assertThat(due()).containsExactly("b");
  }

  @Test
  void aClockThatWasAheadPutsNothingOff() {
    check("a", "b");
    clock = new InlineScheduler(1);
    clock.sleep(Duration.ofDays(50));
    restart();
    assertThat(due()).isEqualTo(FILES);
    check("a", "b");
    assertThat(due()).isEmpty();
  }

  @Test
  void anIndexStaysCheckedThroughARestartUnlessItsFileIsWrittenTo() throws IOException {
    Path file;
    try (Holdings holdings = openHoldings();
        StagingFile staging = holdings.newStagingFile(new StagingId(1, 1))) {
      Strings apple = Strings.of(List.of("apple"));
      SegmentWriter writer = staging.newSegment(0);
      writer.add(OpenBlock.of(apple), SPEC.hash().ofAll(apple));
      StagedSegment segment = staging.finish(writer, new Finder.Checked(0, 0));
      staging.seal();
      staging.publish(List.of(segment));
      log.noteIndexes(holdings);
      log.save(List.of());
      file = folder.resolve(holdings.files().getFirst().name());
    }

    assertThat(uncheckedAfterARestart()).isEmpty();
    Files.setLastModifiedTime(file, FileTime.fromMillis(1));
    assertThat(uncheckedAfterARestart()).containsExactly(0);
  }

  private Holdings openHoldings() {
    return Holdings.open(clock, new Cache(clock, new LocalDisk(folder), 0), SPEC, new int[] {0});
  }

  private List<Integer> uncheckedAfterARestart() {
    try (Holdings holdings = openHoldings()) {
      open().recall(holdings);
      return holdings.files().getFirst().checks().except();
    }
  }
}
