package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** For tests that give commands to one object store, and say where each fails or stalls. */
abstract class OneLake {
  ObjectStore store = new ObjectStore();
  Lake lake = new Lake(store.at("/lake"), 0);
  final Forgetting forgetting = new Forgetting(new SystemScheduler(), false);

  void load(String line) {
    assertThat(lake.alone(LoadLine.of(line))).isEmpty();
  }

  void refuse(String line, String... words) throws IOException {
    assertThat(lake.alone(LoadLine.of(line))).contains(words);
    assertThat(lake.records("open")).isEmpty();
  }

  void assertHolds(String files) throws IOException {
    assertThat(lake.read("out")).containsExactlyElementsOf(LoadLine.of(files).rows());
  }

  void assertUnreadable(String top, String... words) {
    assertThatThrownBy(() -> lake.read(top)).hasMessageContainingAll(words);
  }

  void delete(String prefix) {
    store.uploads.keySet().removeIf(key -> key.startsWith("/lake/" + prefix));
    assertThat(store.objects.keySet().removeIf(key -> key.startsWith("/lake/" + prefix))).isTrue();
  }

  /** The run is refused, and readers wait for its rows. */
  void refuseAndMiss(String line, String... words) {
    assertThat(lake.alone(LoadLine.of(line))).contains(words).contains("Readers will wait");
    assertUnreadable("out", "failed");
  }

  void forgetNotes() throws IOException {
    assertThat(forgetting.run(lake.records("open").getFirst())).isTrue();
  }

  void failAtCommit(String line) {
    lake.outageRate = 1;
    assertThat(lake.alone(LoadLine.of(line))).contains("cluster is down");
    lake.outageRate = 0;
  }

  /** Pauses a new run just after its first request that matches, such as {@code create .*_2}. */
  Lake.Run stallAfter(String line, String request) {
    Lake.Run run = lake.start(LoadLine.of(line), 0);
    stallAfter(run.actor, request);
    return run;
  }

  void stallAfter(Actors.Actor actor, String request) {
    List<String> made = new ArrayList<>(List.of(""));
    lake.actors.fault = (method, target, _) -> made.add(method + " " + target);
    while (!made.getLast().matches(request)) {
      assertThat(actor.step(1)).isTrue();
    }
    actor.pause();
  }

  static String finish(Lake.Run run) {
    assertThat(run.actor.stepThroughSleeps(100_000)).isFalse();
    return run.error;
  }

  /**
   * Tries each number of requests in a new lake, for as long as the trial says that more follow.
   */
  void atEveryStep(Trial trial) {
    OverlappingRunsTest.onVirtualThread(
        () -> {
          boolean hasMore = true;
          for (int requests = 0; hasMore; requests++) {
            store = new ObjectStore();
            lake = new Lake(store.at("/lake"), requests);
            hasMore = trial.stopsAfter(requests);
          }
        });
  }

  @FunctionalInterface
  interface Trial {
    boolean stopsAfter(int requests) throws Exception;
  }
}
