package dev.permacode.pipeline.folders.output;

import static dev.permacode.pipeline.folders.output.OutputRequest.Option.SOLE_WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.dataset.Output;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Where a store can't keep two writers apart, a writer must say that it is the only one. */
final class SoleWriterTest extends OneLake {
  @Test
  void aLoadIsRefusedBeforeItCommitsAndItsHourIsMissed() {
    load("a --id one --append");
    store.isSafeToShare = false;
    refuseAndMiss("b --id two --append", "--sole-writer");
    assertThat(lake.runs.getLast().hasCommitted).isFalse();
  }

  @Test
  void aRefusedRerunLeavesTheFolderReadable() throws Exception {
    load("a --command bitmap");
    store.isSafeToShare = false;
    refuse("b --command bitmap", "--sole-writer");
    assertHolds("a");
  }

  @Test
  void theOnlyWriterMayWriteAndForget() throws Exception {
    store.isSafeToShare = false;
    SystemScheduler scheduler = new SystemScheduler();
    OutputRequest request = OutputRequest.of("load", SOLE_WRITER);
    try (FolderOutlet outlet = FolderOutlet.begin(lake.at("out"), request, List.of(), scheduler);
        Output output = outlet.open(LoadLine.of("a").plan(0), new SpareCores(scheduler, 0))) {
      output.write(null, (_, _) -> 0);
    }
    delete("out/a.");
    assertThatThrownBy(() -> forgetting.deleted(lake.at("out")))
        .hasMessageContaining("--sole-writer");
    assertThat(new Forgetting(scheduler, true).deleted(lake.at("out"))).isOne();
  }

  @Test
  void soMustOneWhoAdopts() throws Exception {
    lake.plantEarlier(LoadLine.of("a --id g"));
    store.isSafeToShare = false;
    SystemScheduler scheduler = new SystemScheduler();
    assertThatThrownBy(() -> Adoption.adopt(lake.at("out"), scheduler, false))
        .hasMessageContaining("--sole-writer");
    assertThat(Adoption.adopt(lake.at("out"), scheduler, true).folders()).isOne();
  }
}
