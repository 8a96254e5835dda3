package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Contribution;
import dev.permacode.client.Crew;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Receipt;
import dev.permacode.client.RowStream;
import dev.permacode.client.Ticket;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sixteen runs send small pieces at once, so that their misses are kept in shared slices. */
class SharedSlicesTest {
  private static final int RUNS = 16;
  private static final int OWN_ROWS = 20;

  private final Scene scene = new Scene(1, 3, 2, 1 << 30);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();

  private record Listed(List<Receipt> receipts) implements Crew {
    @Override
    public void deliver(List<Receipt> astray, Ticket ticket) {
      throw new AssertionError("No node fails.");
    }
  }

  /** Each run has strings of its own, and shares as many with its neighbour. */
  private static Strings rowsOf(int run) {
    List<String> rows = new ArrayList<>();
    for (int row = 0; row < OWN_ROWS; row++) {
      rows.addAll(List.of("own-" + run + "-" + row, "pair-" + run / 2 + "-" + row));
    }
    return Strings.of(rows);
  }

  @Test
  void runsOutsideTheCrewAddNothingAndTheOthersGetTheirOwnCodes() {
    loadAndCheck(IntStream.range(0, RUNS).filter(run -> run % 4 != 3).toArray());
  }

  /** With no string left out of a slice, no run falls back on looking its strings up. */
  @Test
  void aWholeCrewGetsItsOwnCodes() {
    loadAndCheck(IntStream.range(0, RUNS).toArray());
  }

  private void loadAndCheck(int[] crew) {
    Load load = client.call(_ -> ids.begin(LoadOptions.defaults()));
    List<Contribution> runs = new ArrayList<>();
    List<RowStream> streams = new ArrayList<>();
    for (int run = 0; run < RUNS; run++) {
      Strings rows = rowsOf(run);
      runs.add(client.call(_ -> ids.contribute(load.ticket(), true)));
      streams.add(
          client.call(
              _ -> {
                RowStream stream = runs.getLast().newStream();
                stream.add(rows);
                stream.end();
                return stream;
              }));
    }
    List<CompletableFuture<Receipt>> sent =
        runs.stream().map(run -> client.start(_ -> run.deliver(load.ticket()))).toList();
    sent.forEach(each -> assertThat(scene.finish(each)).isCompleted());

    LoadResult result =
        client.call(
            _ ->
                load.commit(
                    new Listed(
                        IntStream.of(crew).mapToObj(i -> sent.get(i).resultNow()).toList())));

    assertThat(result.added()).isEqualTo((long) OWN_ROWS * (crew.length + RUNS / 2));
    for (int run : crew) {
      assertThat(client.<Boolean>call(_ -> runs.get(run).fetchCodes(load.ticket()))).isTrue();
      assertThat(client.<long[]>call(_ -> streams.get(run).nextCodes(2 * OWN_ROWS).array()))
          .isEqualTo(client.<long[]>call(_ -> ids.latest().encode(rowsOf(run)).array()));
    }
  }
}
