package dev.permacode.faults.check;

import static dev.permacode.faults.check.Event.Outcome.COMMITTED;
import static dev.permacode.faults.check.Event.Outcome.RULED_OUT;
import static dev.permacode.faults.check.Event.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.faults.check.Event.Assigned;
import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Created;
import dev.permacode.faults.check.Event.Exported;
import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.check.Event.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The string "vN" has the code N + 1, and version V is sent at the time 10 V. */
class FloodsTest {
  private final List<Version> versions = new ArrayList<>();
  private final List<Load> runs = new ArrayList<>();
  private final List<Assigned> assigns = new ArrayList<>();
  private final List<Event.Pinned> reads = new ArrayList<>();
  private long size;

  @ParameterizedTest
  @CsvSource({
    "3, 200, 50, 10001, true",
    "2, 200, 50, 10001, false",
    "3, 200, 50, 10000, false",
    "3, 200, 150, 10001, false",
    "3, 2000, 50, 18000, false"
  })
  void everyConditionIsNeeded(int knownLoads, int held, int known, int added, boolean isExplained) {
    settle(held, knownLoads);
    assertThat(explains(99, eachTwice(held - known, held + added), flood(added, held)))
        .isEqualTo(isExplained);
  }

  @Test
  void theMessageMustTellOfThatFlood() {
    settle(200, 3);
    assertThat(List.of("Another spelling.", flood(20_001, 200), flood(20_000, 199)))
        .noneMatch(message -> explains(99, eachTwice(200, 20_200), message));
  }

  @ParameterizedTest
  @CsvSource({"36, false", "46, true", "56, false"})
  void theVersionMustHaveBeenTheHeadMeanwhile(long start, boolean isExplained) {
    settle(200, 3);
    load(0, 210, COMMITTED);
    assertThat(explains(start, eachTwice(300, 20_300), flood(20_000, 200))).isEqualTo(isExplained);
  }

  @ParameterizedTest
  @CsvSource({"60, false", "97, true"})
  void aVersionThatOnlyAReaderSawEndsTheOneBefore(long readAt, boolean isExplained) {
    settle(200, 3);
    load(0, 210, UNKNOWN);
    reads.add(new Event.Pinned(at(readAt), true, 5, 210));
    assertThat(explains(99, eachTwice(300, 20_300), flood(20_000, 200))).isEqualTo(isExplained);
  }

  @ParameterizedTest
  @CsvSource({"46, 47, true", "46, 56, false", "54, 52, false"})
  void theHeadIsNoOlderThanTheLastPartToBegin(long otherStart, long start, boolean isExplained) {
    settle(200, 3);
    load(0, 210, COMMITTED);
    Input other = new Input("flood", 1, 2, eachTwice(300, 20_300));
    runs.add(new Load(new Call("d", 0, "test", otherStart, 99), other, RULED_OUT, null, null, ""));
    assertThat(explains(start, eachTwice(300, 400), flood(20_000, 200))).isEqualTo(isExplained);
  }

  @Test
  void theStringsOfALoadThatWasNeverConfirmedAreKnownToo() {
    load(0, 1000, UNKNOWN);
    settle(10, 2);
    assertThat(explains(99, eachTwice(900, 21_000), flood(20_000, 1000))).isTrue();
    assertThat(explains(99, eachTwice(500, 21_000), flood(20_000, 1000))).isFalse();
  }

  @Test
  void onlyAFloodEndsTheMostlyKnownLoads() {
    settle(200, 3);
    Version version = next(300);
    assigns.add(new Assigned(at(50), eachTwice(200, 300), COMMITTED, version.number(), null));
    assertThat(explains(99, eachTwice(300, 20_300), flood(20_000, 300))).isTrue();
    load(300, 10_400, COMMITTED);
    assertThat(explains(99, eachTwice(10_400, 110_400), flood(100_000, 10_400))).isFalse();
  }

  @Test
  void onlyTheLatestRunOfAnotherPartCounts() {
    settle(200, 3);
    for (int start : List.of(1, 98)) {
      Input input = new Input("flood", 1, 2, eachTwice(200, start == 1 ? 20_200 : 15_200));
      runs.add(new Load(at(start), input, UNKNOWN, null, null, ""));
    }
    assertThat(explains(99, eachTwice(200, 300), flood(15_000, 200))).isTrue();
    assertThat(explains(99, eachTwice(200, 300), flood(20_000, 200))).isFalse();
  }

  private void settle(long held, int knownLoads) {
    for (int i = 0; i <= knownLoads; i++) {
      load(0, held, COMMITTED);
    }
  }

  private void load(long from, long to, Outcome outcome) {
    Version version = next(to);
    Input input = new Input(version.loadId(), 0, 1, eachTwice(from, to));
    Version told = outcome == COMMITTED ? version : null;
    runs.add(new Load(at(10 * version.number()), input, outcome, told, null, ""));
  }

  private Version next(long to) {
    long added = Math.max(0, to - size);
    size += added;
    versions.add(new Version(versions.size() + 1, "load-" + versions.size(), added, 0, size));
    return versions.getLast();
  }

  private boolean explains(long start, List<String> values, String message) {
    List<Long> codes = LongStream.rangeClosed(1, size).boxed().toList();
    Exported export = new Exported(at(200), eachTwice(0, size).stream().distinct().toList(), codes);
    Ledger ledger = new Ledger(new Created("d", 1, false), versions, export, new Findings());
    Load refused =
        new Load(at(start), new Input("flood", 0, 2, values), RULED_OUT, null, null, message);
    return new Floods(ledger, new Sightings(ledger, reads), runs, assigns)
        .explainRefusalOf(refused);
  }

  private static String flood(long added, long held) {
    return String.format(
        Locale.ROOT, "add %,d strings to the %,d of d: it has hardly any known ones", added, held);
  }

  private static List<String> eachTwice(long from, long to) {
    return LongStream.range(2 * from, 2 * to).mapToObj(row -> "v" + row / 2).toList();
  }

  private static Call at(long start) {
    return new Call("d", 0, "test", start, start + 3);
  }
}
