package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.server.ManualClock;
import java.util.concurrent.atomic.DoubleAdder;
import org.junit.jupiter.api.Test;

/** Two dictionaries share the room for staged slabs. */
class EntranceTest {
  private final ManualClock clock = new ManualClock();
  private final DoubleAdder shares = new DoubleAdder();
  private final Entrance users = new Entrance(clock, shares);
  private final Entrance pages = new Entrance(clock, shares);

  private record Load(String name, boolean lacksAWriter, String obstacle, long steps)
      implements Entrance.Entrant {
    Load(String name) {
      this(name, false, "", 0);
    }

    @Override
    public void wake() {}
  }

  @Test
  void whileAnotherFillsItEachHasOneLoadHoweverLongThatTakes() {
    assertThat(pages.enter(new Load("wide"), 2)).isTrue();
    assertThat(users.enter(new Load("first"), 0.125)).isTrue();
    clock.seconds += 60;
    assertThat(users.enter(new Load("second"), 0.125)).isFalse();

    pages.leave(new Load("wide"));
    assertThat(users.enter(new Load("second"), 0.125)).isTrue();
  }

  @Test
  void aLoadThatFillsItHoldsUpItsOwnDictionaryOnlyForItsLease() {
    assertThat(users.enter(new Load("first"), 2)).isTrue();
    assertThat(users.enter(new Load("second"), 2)).isFalse();
    clock.seconds += 4;
    assertThat(users.enter(new Load("second"), 2)).isTrue();
  }

  @Test
  void aDeadWriterStopsNoLoadThoughTheRoomIsTaken() {
    assertThat(pages.enter(new Load("wide"), 2)).isTrue();
    assertThat(users.enter(new Load("dead", true, "", 0), 2)).isTrue();
    clock.seconds += 4;
    assertThat(users.enter(new Load("second"), 2)).isTrue();
  }
}
