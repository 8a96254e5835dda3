package dev.permacode.pipeline.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Limits;
import dev.permacode.formats.Framing;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Hidden;
import dev.permacode.pipeline.tasks.LoadTask;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OwnPartTest {
  @Test
  @Timeout(120)
  void aRestartedWorkerRefusesToFinishWhatItNeverRead() {
    assertThatThrownBy(new OwnPart()::finish)
        .isInstanceOfSatisfying(
            PermacodeException.class,
            e -> assertThat(e.kind()).isEqualTo(PermacodeException.Kind.UNAVAILABLE));
  }

  @Test
  void aFailureBeforeTheCommandsWordDoesNotSayThatItMayHaveCommitted() throws Exception {
    var request =
        new WorkerRequest.ReadOwn(
            List.of(),
            null,
            Hidden.REFUSE,
            false,
            List.of(new Batch.Subject("d", 1, null, null)),
            null,
            Framing.USUAL,
            false,
            null,
            "hour",
            Part.WHOLE,
            LoadTask.Terms.USUAL,
            null);
    Guard guard = new Roots(List.of(), List.of(), List.of()).guardFor(Limits.NONE, 0);
    var advised =
        new PermacodeException(
            PermacodeException.Kind.OUTCOME_UNKNOWN,
            "No leader. It may have committed.",
            PermacodeException.unavailable("No leader."));
    assertThatThrownBy(
            () ->
                new OwnPart()
                    .read(
                        request,
                        _ -> {
                          throw advised;
                        },
                        null,
                        guard))
        .hasMessage("No leader.");
  }
}
