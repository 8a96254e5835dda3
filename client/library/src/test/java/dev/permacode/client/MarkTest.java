package dev.permacode.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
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

  /** Grows a tree of histories: any version may be restored, and any leader replaced. */
  @Test
  void twoMarksMixExactlyWhenOneVersionLeadsToTheOther() {
    Random random = new Random(1);
    List<Commit> commits =
        new ArrayList<>(List.of(new Commit(null, Mark.ofFirstRelease(USERS, 0))));
    for (int i = 0; i < 200; i++) {
      boolean restored = i > 5 && random.nextInt(6) == 0;
      Commit parent = commits.get(restored ? random.nextInt(i) : i);
      long version = parent.mark().version() + 1;
      List<Mark.Era> eras = new ArrayList<>(parent.mark().eras());
      if (restored || (i > 5 && random.nextInt(4) == 0)) {
        eras.add(new Mark.Era(random.nextLong(), version));
      }
      commits.add(new Commit(parent, new Mark(USERS, version, 10 * version, eras)));
    }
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
        USERS + ":1:1,0000000000000001@2",
        USERS + ":1:1,0000000000000001@0",
        USERS + ":5:1,0000000000000001@2,0000000000000002@2"
      })
  void otherTextIsRefused(String text) {
    assertThatThrownBy(() -> Mark.parse(text)).isInstanceOf(PermacodeException.class);
  }
}
