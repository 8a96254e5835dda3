package dev.permacode.iceberg.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Mark;
import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.TableMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TableMarkTest {
  private static List<Mark> forkedHistories(long seed) {
    Random random = new Random(seed);
    ModelDictionary dictionary = new ModelDictionary(random);
    List<Mark> marks = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      marks.add(dictionary.latest().mark());
      switch (random.nextInt(12)) {
        case 0 -> dictionary.swapNames();
        case 1, 2 -> dictionary.restore(random.nextInt(5), false);
        default -> dictionary.load(List.of("u" + i));
      }
    }
    return marks;
  }

  @Test
  void aStampIsLostJustWhenOneOfItsMarksIs() {
    Mark other = forkedHistories(2).getLast();
    List<Mark> marks = forkedHistories(1);
    for (Mark then : marks) {
      Stamp stamp = Stamp.parse(TableMark.of(other, then).stamp().toString()).orElseThrow();
      for (Mark now : marks) {
        assertThat(TableMark.parse(TableMark.of(other, now).toString()).hasLost(stamp))
            .as("%s, and now %s", then, now)
            .isEqualTo(then.version() > now.version() || !then.mixesWith(now));
      }
    }
  }

  /** Targets keep these in their files' names. */
  @Test
  void stampsKeepTheirForm() {
    Mark mark = Mark.parse("4e584a92508d31c9:731:900,9f2c41d07be35a11@1,03b7a6e2c4f09d5b@412");
    assertThat(TableMark.of(mark, mark).stamp().withMisses())
        .hasToString("v731v731h3d0de3573eca40a4m");
  }
}
