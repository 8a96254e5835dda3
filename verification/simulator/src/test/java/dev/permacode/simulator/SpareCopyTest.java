package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load that is so large for its nodes that each shard's third copy follows the commit. */
class SpareCopyTest {
  private static final Strings ROWS =
      Strings.of(IntStream.range(0, 100_000).mapToObj(i -> "id-" + i * 7919L).toList());

  private final Scene scene = new Scene(1, 3, 48, 2 << 20);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private final List<Request<?>> requests = new ArrayList<>();

  SpareCopyTest() {
    scene.cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            requests.add(request);
          }
        });
  }

  private CompletableFuture<long[]> startLoad() {
    return client.start(_ -> ids.load(ROWS).codes().array());
  }

  /** Returns while every node's spare copies are still to come. */
  private long[] load() {
    long[] codes = scene.finish(startLoad()).resultNow();
    assertThat(scene.cluster.hosts()).allMatch(host -> host.drive().packs().size() == 1);
    requests.clear();
    return codes;
  }

  private void wipeStrings(Host host) {
    host.losePower();
    host.drive().packs().forEach(host.drive()::loseFile);
    host.startIfDown();
  }

  private void assertWhole(long[] codes) {
    scene.world.runFor(Duration.ofSeconds(15));
    Scene.Client reader = scene.new Client();
    Dictionary reopened = reader.open();
    assertThat(reader.call(_ -> reopened.at(1).encode(ROWS)).array()).isEqualTo(codes);
    assertThat(reader.call(_ -> reopened.verify(1)).problems()).isEmpty();
  }

  @Test
  void theyArriveWithNoRepairAfterTheWriterHasGone() {
    long[] codes = load();
    client.kill();

    scene.world.runFor(Duration.ofSeconds(2));

    assertThat(requests).anyMatch(NodeRequest.Copy.class::isInstance);
    assertWhole(codes);
    assertThat(requests).noneMatch(NodeRequest.Salvage.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aConfirmedLoadOutlivesAPowerCutAndALostDisk(int lost) {
    long[] codes = load();

    scene.cluster.hosts().forEach(Host::losePower);
    wipeStrings(scene.host(lost));
    scene.cluster.hosts().forEach(Host::startIfDown);

    assertWhole(codes);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theyComeFromTheOtherHolderIfTheServerDies(int dead) {
    long[] codes = load();

    scene.host(dead).losePower();

    // This needs both of the others to have every shard.
    long next = client.call(_ -> scene.load(ids));
    assertThat(next).isEqualTo(2);
    scene.host(dead).startIfDown();
    assertWhole(codes);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theLoadCommitsIfAHolderDiesAsTheRebaseBegins(int dead) {
    CompletableFuture<long[]> codes = startLoad();
    scene.world.runUntil(
        () -> requests.stream().anyMatch(NodeRequest.Rebase.class::isInstance), Scene.LIMIT);

    scene.host(dead).losePower();

    assertThat(scene.finish(codes)).isCompleted();
    wipeStrings(scene.host(dead));
    assertWhole(codes.resultNow());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theyMakeTheMajorityIfAHolderCannotSync(int slow) {
    Drive drive = scene.host(slow).drive();
    drive.beforeOperation(
        (operation, file) -> {
          if (operation.equals("sync") && file.contains(StoredFile.SUFFIX)) {
            scene.host(slow).process().sleep(Duration.ofSeconds(10));
          }
        });

    long[] codes = scene.finish(startLoad()).resultNow();

    assertThat(drive.packs()).isEmpty();
    drive.beforeOperation((_, _) -> {});
    assertWhole(codes);
  }
}
