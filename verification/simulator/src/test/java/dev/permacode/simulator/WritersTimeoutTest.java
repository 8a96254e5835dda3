package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.RowStream;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A staged load that can't commit yet is staged again and again, which is no progress. */
class WritersTimeoutTest {
  private static CompletableFuture<LoadResult> start(Scene.Client writer, int part, int parts) {
    LoadOptions options = LoadOptions.defaults().withId("hour").withPart(part, parts);
    return writer.start(
        client -> {
          try (Load load = client.dictionary(Cluster.DICTIONARY).begin(options)) {
            RowStream rows = load.newStream();
            rows.add(Strings.of(IntStream.range(0, 40).mapToObj(row -> part + "-" + row).toList()));
            rows.end();
            return load.commit();
          }
        });
  }

  private static void detain(Scene scene, Predicate<Request<?>> which) {
    scene.cluster.network.setDetainer(
        (bytes, _, _) ->
            bytes[0] == Envelope.SERVICE && which.test(Envelope.decode(bytes).request()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aPartGivesUpOnOneThatDiedBetweenItsStringsAndItsTally(long seed) {
    Scene scene = new Scene(seed, 6, 12, 1 << 30);
    detain(
        scene,
        request ->
            request instanceof CatalogRequest.Report report
                && report.writer().part() == 0
                && report.tally().isPresent());
    Scene.Client doomed = scene.new Client();
    var _ = start(doomed, 0, 2);
    CompletableFuture<LoadResult> waiting = start(scene.new Client(), 1, 2);
    scene.world.runFor(Duration.ofSeconds(1));
    doomed.kill();

    assertThat(scene.finish(waiting).exceptionNow())
        .hasMessageContaining("no progress for 20 s. No writer is running for part 0 of 2.");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aLoadGivesUpOnARebaseThatNobodyAnswers(long seed) {
    Scene scene = new Scene(seed, 6, 12, 1 << 30);
    detain(scene, NodeRequest.Rebase.class::isInstance);
    CompletableFuture<LoadResult> load = start(scene.new Client(), 0, 1);

    assertThat(scene.finish(load).exceptionNow()).hasMessageContaining("no progress for 20 s");
  }
}
