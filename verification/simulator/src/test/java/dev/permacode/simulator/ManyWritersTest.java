package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Callers that wait at the leader never take the threads that their answers need. */
class ManyWritersTest extends ScriptedCluster {
  private static final int WRITERS = 500;

  ManyWritersTest() {
    // With more voters, one that is up to date may answer in the leader's place.
    super(new Scene(1, 3, 1, 3, 1 << 30, true));
  }

  private static LoadResult write(Dictionary ids, int part) {
    try (Load load = ids.begin(new LoadOptions("hour", part, WRITERS, true))) {
      RowStream rows = load.newStream();
      rows.add(Strings.of(List.of("id-" + part)));
      rows.end();
      return load.commit();
    }
  }

  /** Nodes write a version down only once they have fetched it from the catalog. */
  @Test
  void writersThatWaitForTheNodesLetThemFetchTheVersion() {
    Duration late = Duration.ofMillis(1200);
    cluster.network.setDetainer(
        (request, isReply, delivery) -> {
          boolean fetches = !isReply && Wiretap.kindOf(request).equals("History");
          if (fetches) {
            scene.world.after(late, delivery);
          }
          return fetches;
        });
    Set<String> refusals = new TreeSet<>();
    cluster.observe(
        new Observer() {
          @Override
          public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
            if (reply instanceof Reply.Failure failure) {
              refusals.add(failure.message());
            }
          }
        });

    List<CompletableFuture<LoadResult>> parts =
        IntStream.range(0, WRITERS)
            .mapToObj(part -> scene.new Client().start(it -> write(it.dictionary(IDS), part)))
            .toList();

    assertThat(parts).allSatisfy(part -> assertThat(scene.finish(part)).isCompleted());
    assertThat(refusals).noneMatch(it -> it.contains("too few nodes have written"));
  }

  @Test
  void loadsThatBeginTogetherOpenNoMoreThanTheLimit() {
    Scene.Client writer = scene.new Client();
    Dictionary ids = writer.open();
    for (int burst = 0; burst < 11; burst++) {
      for (int load = 0; load < 100; load++) {
        var _ = writer.start(_ -> ids.begin(LoadOptions.defaults()));
      }
      scene.world.runFor(Duration.ofMillis(300));
    }

    int open = call(Permacode::status).loads().size();
    assertThat(open).isEqualTo(1024);
  }
}
