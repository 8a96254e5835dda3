package dev.permacode.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.PopularTable;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

class PopularTableTest {
  private static final long[] ONE_LINE = {1};

  private final PopularTable.Owner owner = new MemoryDisk(4 << 20).newCache().popular().newOwner();

  private long codeAfterFinding(String value, long... codes) {
    PopularTable.Lines lines = owner.linesOf(ONE_LINE);
    Strings strings = Strings.of(List.of(value));
    for (long code : codes) {
      lines.noteFound(0, strings, code);
    }
    return lines.codeOf(0, strings);
  }

  @Test
  void twoSearchesMustAgree() {
    assertThat(codeAfterFinding("a", 7)).isEqualTo(Codes.NONE);
    assertThat(codeAfterFinding("a", 6)).isEqualTo(Codes.NONE);
    assertThat(codeAfterFinding("a", 6)).isEqualTo(6);
    assertThat(codeAfterFinding("a\0")).isEqualTo(Codes.NONE);
    assertThat(codeAfterFinding("")).isEqualTo(Codes.NONE);
  }

  @Test
  void whatDoesNotFitIsLeftOut() {
    assertThat(codeAfterFinding("x".repeat(40), 5, 5)).isEqualTo(5);
    assertThat(codeAfterFinding("x".repeat(41), 6, 6)).isEqualTo(Codes.NONE);
    assertThat(codeAfterFinding("y", 1L << 56 | 1, 1L << 56 | 1)).isEqualTo(Codes.NONE);
  }

  @Test
  void threadsThatFightOverALineNeverSeeAMixture() {
    LongAdder hits = new LongAdder();
    new SystemScheduler(4)
        .parallel(
            4,
            thread -> {
              Random random = new Random(thread);
              for (int i = 0; i < 100_000; i++) {
                int code = 1 + random.nextInt(4);
                long found = codeAfterFinding(Integer.toString(code).repeat(40), code, code);
                assertThat(found == code || found == Codes.NONE).isTrue();
                hits.add(Long.signum(found));
              }
            });
    assertThat(hits.sum()).isPositive();
  }
}
