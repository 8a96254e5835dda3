package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many parts of one load, which the commit releases at one moment into one folder. */
class TurnTest extends OneLake {
  private static final int PARTS = 24;
  private static final String FILES =
      IntStream.range(0, PARTS)
          .mapToObj(i -> Character.toString('a' + i))
          .collect(Collectors.joining(" "));

  @Test
  void everyPartGetsItsTurn() throws IOException {
    List<Lake.Run> parts = startAll();
    lake.actors.finish();
    assertThat(parts).allMatch(Lake.Run::succeeded);
    assertHolds(FILES);
  }

  @Test
  void aPartThatHasDiedKeepsNoOtherFromItsTurn() {
    List<Lake.Run> parts = startAll();
    Lake.Run dying = parts.get(3);
    while (parts.stream().noneMatch(part -> part.hasCommitted)) {
      lake.actors.advance(1);
    }
    dying.actor.kill();
    lake.actors.finish();
    assertThat(parts).filteredOn(Lake.Run::succeeded).hasSize(PARTS - 1);
  }

  private List<Lake.Run> startAll() {
    LoadLine line = LoadLine.of(FILES + " --id h --parts " + PARTS);
    List<Lake.Run> parts = IntStream.range(0, PARTS).mapToObj(i -> lake.start(line, i)).toList();
    for (Lake.Run part : parts) {
      while (!part.hasSurveyed) {
        assertThat(part.actor.step(1)).isTrue();
      }
    }
    return parts;
  }
}
