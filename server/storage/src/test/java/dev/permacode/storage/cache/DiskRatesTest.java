package dev.permacode.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskRatesTest {
  private record Volume(int operationsPerSecond, int mibPerSecond) {
    double secondsFor(int bytes) {
      return Math.max(1.0 / operationsPerSecond, (double) bytes / mibPerSecond / (1 << 20));
    }
  }

  private static final Volume COMMON = new Volume(3000, 125);

  private final Random random = new Random(1);
  private final DiskRates rates = new DiskRates(2);
  private double now;

  @ParameterizedTest
  @CsvSource({"3000, 250, 85", "3000, 1000, 256", "16000, 125, 8"})
  void aBurstsFigureEndsWithIt(int operations, int mibPerSecond, int kib) {
    learn(new Volume(operations, mibPerSecond));
    assertThat(kibPerOperation()).isBetween(kib - 3, kib);
    load(COMMON, 3);
    assertThat(kibPerOperation()).isBetween(41, 44);
  }

  @Test
  void aMomentsBurstIsNotTakenForTheLimits() {
    learn(COMMON);
    read(new Volume(300_000, 20_000), 0.003, () -> 60 << 10);
    read(COMMON, 0.3, () -> 37 << 10);
    assertThat(kibPerOperation()).isBetween(41, 44);
  }

  @ParameterizedTest
  @CsvSource({"3000, 250, 0.6", "3000, 1000, 0.3", "3000, 1000, 1", "16000, 500, 0.5"})
  void norIsABriefBurstOfBytesThatMeetsLongReads(int operations, int mibPerSecond, double seconds) {
    Volume usual = new Volume(operations, 125);
    learn(usual);
    int kib = kibPerOperation();
    read(usual, 0.2, () -> 4 << 10);
    read(new Volume(operations, mibPerSecond), seconds, () -> ReadPlan.MAX_BYTES);
    load(usual, 4);
    assertThat(kibPerOperation()).isBetween(kib - 2, kib + 2);
  }

  @Test
  void neitherPausesNorQuickStartsMakeItForget() {
    Volume wide = new Volume(3000, 500);
    learn(wide);
    for (int hour = 0; hour < 5; hour++) {
      load(wide, 8);
      load(new Volume(1, 1), 1);
      load(wide, 1);
      assertThat(kibPerOperation()).isGreaterThan(150);
      load(new Volume(9000, 1500), 0.5);
      load(wide, 1);
      assertThat(kibPerOperation()).isGreaterThan(150);
    }
  }

  private int kibPerOperation() {
    return rates.bytesPerOperation() >> 10;
  }

  private void learn(Volume volume) {
    for (int turn = 0; turn < 10; turn++) {
      for (int bytes : new int[] {4 << 10, ReadPlan.MAX_BYTES}) {
        read(volume, 600 * volume.secondsFor(bytes), () -> bytes);
      }
    }
    load(volume, 8);
  }

  /** A plan's reads are about as long as the figure, so a wrong one hides itself. */
  private void load(Volume volume, double seconds) {
    read(
        volume,
        seconds,
        () ->
            Math.min(
                ReadPlan.MAX_BYTES,
                (int) (rates.bytesPerOperation() * random.nextDouble(0.98, 1.02))));
  }

  private void read(Volume volume, double seconds, IntSupplier lengths) {
    for (double end = now + seconds; now < end; ) {
      int bytes = lengths.getAsInt();
      now += volume.secondsFor(bytes);
      rates.noteReads(1, bytes, (long) (now * 1e9), true);
    }
  }
}
