package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node gives up its copy only for ones that are on other disks, and not just in their caches. */
class OtherCopiesTest {
  private static final Duration A_WHILE = Duration.ofSeconds(20);
  private static final Damage HIDDEN_ROT =
      new Damage(Damage.Shape.BIT_FLIPS_ON_THE_DEVICE, 700, 701);

  private final Scene scene = new Scene(1, 4, 1, 64 << 20);
  private final Scene.Client client = scene.new Client();
  private final String value = longValue();

  private static String longValue() {
    byte[] noise = new byte[1500];
    new Random(1).nextBytes(noise);
    return Base64.getEncoder().encodeToString(noise);
  }

  private List<Host> loadInto(int replicas) {
    DictionaryOptions options = DictionaryOptions.defaults().withShards(1).withReplicas(replicas);
    client.call(it -> it.create("one", options).load(Strings.of(List.of(value))));
    scene.world.runFor(Duration.ofSeconds(2));
    return holders();
  }

  private List<Host> holders() {
    return scene.cluster.hosts().stream().filter(host -> !host.drive().packs().isEmpty()).toList();
  }

  @Test
  void aRuinedFileOnAFullDiskIsKeptWhileTheOthersHaveRotted() {
    List<Host> holders = loadInto(3);
    Host full = holders.getFirst();
    String file = full.drive().packs().getFirst();
    holders.stream()
        .skip(1)
        .forEach(host -> host.drive().damage(host.drive().packs().getFirst(), HIDDEN_ROT));
    // So that the others can't mend theirs, and only their reading the disk would show the rot.
    holders.forEach(host -> host.drive().leaveRoomFor(0));
    full.drive().damage(file, new Damage(Damage.Shape.CUT_SHORT, 10, 11));
    scene.world.runFor(A_WHILE);

    assertThat(full.drive().packs()).contains(file);
  }

  @ParameterizedTest
  @ValueSource(classes = {NodeRequest.Prove.class, NodeRequest.Verify.class})
  void aHolderThatPausesWhenItIsAskedHoldsUpNoRepair(Class<?> question) {
    Host full = loadInto(3).getFirst();
    String file = full.drive().packs().getFirst();
    List<SimProcess> paused = new ArrayList<>();
    scene.cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (paused.isEmpty() && from.equals(full.process()) && question.isInstance(request)) {
              paused.add(to);
              to.pause();
            }
          }
        });
    full.drive().leaveRoomFor(0);
    full.drive().damage(file, new Damage(Damage.Shape.CUT_SHORT, 10, 11));
    assertThat(scene.world.runUntil(() -> !paused.isEmpty(), Scene.LIMIT)).isTrue();
    full.drive().mend();
    scene.world.runFor(Duration.ofSeconds(15));

    assertThat(full.drive().packs()).anyMatch(pack -> full.drive().size(pack) > 1500);
  }

  @Test
  void aRestartAfterAMoveHasNoOtherNodeReadItsDisk() {
    Strings ids = Strings.of(IntStream.range(0, 2000).mapToObj(i -> "id-" + i).toList());
    client.call(it -> it.create("many", DictionaryOptions.defaults().withShards(20)).load(ids));
    List<Host> first = holders();
    Host added = scene.cluster.addHost();
    scene.world.runFor(A_WHILE.multipliedBy(6));
    assertThat(added.drive().packs()).isNotEmpty();
    List<Request<?>> requests = new ArrayList<>();
    scene.cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            requests.add(request);
          }
        });

    first.forEach(Host::losePower);
    first.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE.multipliedBy(2));

    assertThat(requests)
        .hasAtLeastOneElementOfType(NodeRequest.Prove.class)
        .doesNotHaveAnyElementsOfTypes(NodeRequest.Verify.class);
  }

  @Test
  void aShardThatHasLeftMendsItsOnlyHolder() {
    Host old = loadInto(1).getFirst();
    scene.cluster.observe(
        new Observer() {
          private boolean rotted;

          // Once the new holder has checked its file, and before it takes the old one's place.
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            for (Host host : holders()) {
              if (!rotted
                  && !host.equals(old)
                  && to.equals(host.process())
                  && request instanceof NodeRequest.Prove) {
                rotted = true;
                host.drive().damage(host.drive().packs().getFirst(), HIDDEN_ROT);
              }
            }
          }
        });
    client.call(
        it -> {
          it.drain(old.address());
          return true;
        });
    scene.world.runFor(A_WHILE.multipliedBy(2));
    assertThat(holders()).hasSize(1).doesNotContain(old);
    Host holder = holders().getFirst();
    holder.stopWith(holder.drive().durableImage());
    holder.startIfDown();
    scene.world.runFor(A_WHILE);

    Strings read =
        client.call(it -> it.dictionary("one").latest().decode(new Codes(new long[] {1})));
    assertThat(read.text(0)).isEqualTo(value);
  }
}
