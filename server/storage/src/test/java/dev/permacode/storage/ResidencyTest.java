package dev.permacode.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ResidencyTest {
  private static final int START = 1003;
  private static final int PAGES = 10_007;

  private final BitSet cached = new BitSet();
  private int calls;
  private long nanos;

  private final Residency.Kernel kernel =
      new Residency.Kernel() {
        @Override
        public int cached(long firstPage, int pages) {
          note(firstPage, pages);
          long[] bits = cached.get((int) firstPage, (int) firstPage + pages).toLongArray();
          return bits.length == 0 ? 0 : (int) bits[0];
        }

        @Override
        public void read(long firstPage, int pages) {
          note(firstPage, pages);
          cached.set((int) firstPage, (int) firstPage + pages);
        }
      };

  private void note(long firstPage, int pages) {
    calls++;
    assertThat(pages).isBetween(1, Residency.PAGES_PER_REGION);
    assertThat(firstPage).isBetween((long) START, (long) START + PAGES - pages);
  }

  @Test
  void readsTheWantedPagesAndNoOthersHoweverLittleItRemembers() {
    Residency residency = new Residency(kernel, () -> nanos, 16);
    Random random = new Random(1);
    BitSet wanted = new BitSet();
    for (int i = 0; i < 500; i++) {
      int from = random.nextInt(PAGES + 40);
      int to = from + random.nextInt(i % 10 == 0 ? 100 : 3);
      residency.want(START, PAGES, from, to);
      wanted.set(START + Math.min(from, PAGES), START + Math.min(to, PAGES));
      assertThat(cached).isEqualTo(wanted);
    }
  }

  @Test
  void aFewMissingPagesDontCostACallForEachLookup() {
    Residency residency = new Residency(kernel, () -> nanos, 1 << 20);
    cached.set(START, START + PAGES);
    for (int page = 0; page < PAGES; page += 100) {
      cached.clear(START + page);
    }
    for (int i = 0; i < 100 * PAGES; i++) {
      residency.want(START, PAGES, i % PAGES, i % PAGES + 1);
    }
    assertThat(cached.cardinality()).isEqualTo(PAGES);
    assertThat(calls).isLessThan(PAGES / 20);
  }

  @Test
  void noticesAnEvictionInTime() {
    Residency residency = new Residency(kernel, () -> nanos, 1 << 20);
    residency.want(START, PAGES, 0, PAGES);
    cached.clear();
    nanos += Duration.ofMillis(1100).toNanos();
    residency.want(START, PAGES, 0, PAGES);
    assertThat(cached.cardinality()).isEqualTo(PAGES);
  }
}
