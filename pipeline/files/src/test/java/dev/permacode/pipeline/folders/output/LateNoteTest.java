package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import dev.permacode.testkit.KnownIssue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LateNoteTest extends OneLake {
  @Test
  void aNoteThatFirstLandsAfterTheRetryStopsNoReaderThoughItsRunCouldWriteNoMore()
      throws Exception {
    List<Location> late = new ArrayList<>();
    lake.actors.fault =
        (method, target, _) -> {
          if (!late.isEmpty() || (method.equals("create") && Note.parse(target.name()) != null)) {
            late.add(target);
            throw new IOException("It timed out.");
          }
        };
    assertThat(lake.alone(LoadLine.of("a b"))).contains("timed out");
    lake.actors.fault = (_, _, _) -> {};
    load("a b");
    assertHolds("a b");

    assertThat(late.getFirst().create(Audience.EVERYONE, new byte[0])).isTrue();

    KnownIssue.expectFailure(
        "late-note-of-a-failed-run",
        () -> assertThatCode(() -> lake.read("out")).doesNotThrowAnyException());
  }
}
