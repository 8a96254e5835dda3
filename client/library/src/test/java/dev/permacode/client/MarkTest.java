package dev.permacode.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.permacode.core.PermacodeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarkTest {
  private static final String USERS = "00000000000000ab";

  private record Commit(Commit parent, Mark mark) {
    boolean leadsTo(Commit other) {
      return other != null && (other.mark.equals(mark) || leadsTo(other.parent));
    }
  }

  private static String era(long id, long firstVersion) {
    return ",%016x@%d".formatted(id, firstVersion);
  }

  /** Grows a tree of histories: any version may be restored, and any leader replaced. */
  private static List<Commit> tree(Random random, int restoreOneIn, int electOneIn) {
    List<Commit> commits =
        new ArrayList<>(List.of(new Commit(null, Mark.ofFirstRelease(USERS, 0))));
    for (int i = 0; i < 200; i++) {
      boolean restored = i > 5 && random.nextInt(restoreOneIn) == 0;
      Commit parent = commits.get(restored ? random.nextInt(i) : i);
      long version = parent.mark().version() + 1;
      String eras = parent.mark().eras();
      if (restored || (i > 5 && random.nextInt(electOneIn) == 0)) {
        eras += era(random.nextLong(), version);
      }
      commits.add(new Commit(parent, new Mark(USERS, version, 10 * version, eras)));
    }
    return commits;
  }

  @Test
  void twoMarksMixExactlyWhenOneVersionLeadsToTheOther() {
    List<Commit> commits = tree(new Random(1), 6, 4);
    int apart = 0;
    for (Commit a : commits) {
      assertThat(Mark.parse(a.mark().toString())).isEqualTo(a.mark());
      for (Commit b : commits) {
        boolean related = a.leadsTo(b) || b.leadsTo(a);
        assertThat(a.mark().mixesWith(b.mark())).as("%s %s", a.mark(), b.mark()).isEqualTo(related);
        apart += related ? 0 : 1;
      }
    }
    assertThat(apart).isBetween(1_000, 39_000);
  }

  @Test
  void abridgingNeverMixesTwoHistoriesAndNeverCallsOneTwo() {
    Random random = new Random(2);
    List<Commit> commits = tree(random, 60, 2);
    int unproven = 0;
    int merged = 0;
    for (int trial = 0; trial < 5_000; trial++) {
      List<Commit> some = random.ints(3, 0, commits.size()).mapToObj(commits::get).toList();
      Commit latest = Collections.max(some, Comparator.comparingLong(c -> c.mark().version()));
      Map<Mark, String> holders = new LinkedHashMap<>();
      for (Commit commit : some) {
        Mark stored = random.nextInt(4) == 0 ? commit.mark() : commit.mark().abridged();
        holders.put(Mark.parse(stored.toString()), "a file");
      }
      boolean oneHistory = some.stream().allMatch(commit -> commit.leadsTo(latest));
      List<String> gaps = new ArrayList<>();
      Throwable refusal =
          catchThrowable(
              () -> {
                Mark all = Mark.mergeAll(holders, gaps::add);
                assertThat(all.abridged()).isEqualTo(latest.mark().abridged());
                assertThat(latest.mark().eras())
                    .endsWith(all.eras().replaceFirst("^,\\.{3}@\\d+", ""));
              });
      if (oneHistory) {
        assertThat(refusal).isNull();
        assertThat(gaps.isEmpty() || !holders.containsKey(latest.mark())).isTrue();
        merged += gaps.isEmpty() ? 1 : 0;
      } else if (gaps.isEmpty()) {
        assertThat(refusal).hasMessageContaining("different histories");
      }
      unproven += gaps.isEmpty() ? 0 : 1;
    }
    assertThat(List.of(merged, unproven)).allMatch(trials -> trials > 100);
  }

  @Test
  void anAbridgedMarkStaysShortAndReachesBackThroughOthers() {
    List<Mark> year = new ArrayList<>(List.of(Mark.ofFirstRelease(USERS, 3)));
    StringBuilder eras = new StringBuilder();
    for (long version = 4; version < 500; version++) {
      eras.append(era(2 * version + 1, version));
      year.add(new Mark(USERS, version, version, eras.toString()));
    }
    Mark whole = year.get(year.size() - 1);
    Mark abridged = whole.abridged();
    assertThat(abridged.toString()).startsWith(USERS + ":499:499,...@4,").hasSizeLessThan(300);
    assertThat(abridged.mixesWith(year.get(0))).isTrue();
    assertThat(abridged.mixesWith(year.get(9))).isFalse();
    assertThatThrownBy(() -> year.get(9).merge("january", abridged, "december"))
        .hasMessageContainingAll("not known", "the mark of december is abridged");

    Map<Mark, String> days = new LinkedHashMap<>();
    year.forEach(day -> days.put(day.abridged(), "a day"));
    assertThat(Mark.mergeAll(days, Assertions::fail)).isEqualTo(whole);
  }

  @Test
  void version0VouchesForNoCodeAndAnUnknownVersionForAny() {
    Mark empty = Mark.parse(USERS + ":0:0");
    Mark unknown = Mark.parse(Mark.ofFirstRelease(USERS, 0).toString());
    assertThat(empty.vouchesUpTo()).isZero();
    assertThat(unknown.vouchesUpTo()).isEqualTo(Long.MAX_VALUE);
    assertThat(Mark.ofFirstRelease(USERS, 3).vouchesUpTo()).isEqualTo(Long.MAX_VALUE);
    assertThat(empty.merge("a", unknown, "b")).isEqualTo(unknown);
    assertThat(Mark.latest(List.of(empty, unknown))).contains(unknown);
  }

  @Test
  void aMergeKeepsTheLaterMarkOrSaysWhereTheHistoriesPart() {
    Mark old = Mark.ofFirstRelease(USERS, 3);
    Mark later = Mark.parse(USERS + ":9:90,0000000000000001@4");
    assertThat(old.merge("a", later, "b")).isEqualTo(later);
    assertThat(later.merge("b", old, "a")).isEqualTo(later);
    assertThatThrownBy(() -> later.merge("b", Mark.ofFirstRelease(USERS, 4), "c"))
        .hasMessageContainingAll("of b and of c", "different histories", "after version 3");
    assertThatThrownBy(() -> old.merge("a", Mark.ofFirstRelease("00000000000000ac", 3), "d"))
        .hasMessageContaining("different dictionaries");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        USERS,
        USERS + ":1",
        USERS + ":1:9999999999999999999",
        USERS + ":1:1,",
        USERS + ":1:1,...@1",
        USERS + ":1:1x",
        USERS + ":2:1,0000000000000001,0000000000000003@2",
        USERS + ":1:1,000000000000000g@1",
        USERS + ":1:1,0000000000000001@",
        USERS + ":5:1,0000000000000001@1,...@2,0000000000000003@3",
        USERS + ":1:1,0000000000000001@2",
        USERS + ":1:1,0000000000000001@0",
        USERS + ":5:1,0000000000000001@2,0000000000000002@2"
      })
  void otherTextIsRefused(String text) {
    assertThatThrownBy(() -> Mark.parse(text)).isInstanceOf(PermacodeException.class);
  }
}
