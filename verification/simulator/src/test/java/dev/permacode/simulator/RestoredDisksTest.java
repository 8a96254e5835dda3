package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Disks go back in ways that leave every running node with a legal start. With a witness, loads
 * stop. With none the loss is silent, which shows that nothing else in the story gives it away.
 */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class RestoredDisksTest {
  private static final Duration A_WHILE = Duration.ofSeconds(10);

  @Parameter boolean witnessLasts;

  /** Each step goes by the nodes' numbers, and each command by a client that remembers nothing. */
  private final class Story {
    final Scene scene;
    final List<Drive.Image> old;
    long confirmed;

    Story(int nodes, int voters) {
      scene = new Scene(1, nodes, voters, 1, 1 << 30, witnessLasts);
      scene.world.allowLoggedErrors(true);
      load();
      scene.world.runFor(A_WHILE);
      old = scene.copyDisks();
    }

    Host node(int number) {
      return scene.cluster.host("n" + number).orElseThrow();
    }

    Scene.Client client() {
      return scene.new Client(scene.cluster.hosts().stream().map(Host::address).toList());
    }

    void load() {
      confirmed = client().call(it -> scene.load(it.dictionary(Cluster.DICTIONARY)));
    }

    void stop(int... nodes) {
      Arrays.stream(nodes).forEach(each -> node(each).losePower());
    }

    void start(int... nodes) {
      Arrays.stream(nodes).forEach(each -> node(each).startIfDown());
      scene.world.runFor(A_WHILE);
    }

    void restore(int... nodes) {
      Arrays.stream(nodes).forEach(each -> node(each).stopWith(old.get(each)));
    }

    void restartWith(int number, Drive.Image disk, int seeds) {
      Address address = node(number).address();
      List<Address> list = IntStream.range(0, seeds).mapToObj(n -> node(n).address()).toList();
      node(number).retire();
      scene.cluster.addHost(address, disk, list);
      scene.world.runFor(A_WHILE);
    }

    void growToThreeVoters() {
      for (int each = 0; each < old.size(); each++) {
        restartWith(each, node(each).drive().imageAfterPowerLoss(), 3);
      }
      assertThat(client().call(Permacode::status).nodes())
          .filteredOn(ClusterStatus.NodeStatus::voter)
          .hasSize(3);
    }

    void drain(int number) {
      client()
          .call(
              it -> {
                it.drain(node(number).address());
                return true;
              });
      scene.world.runFor(A_WHILE);
    }

    void doWithout(int... nodes) {
      client().allowResumeWithout(Arrays.stream(nodes).mapToObj(this::node).toArray(Host[]::new));
    }

    /** Returns the only one of the first voters that goes on. It has the shard. */
    int resumeOnOneAlone(int voters) {
      int survivor =
          IntStream.range(0, voters)
              .filter(each -> !node(each).drive().packs().isEmpty())
              .findFirst()
              .orElseThrow();
      stop(IntStream.range(0, old.size()).toArray());
      start(survivor);
      doWithout(IntStream.range(0, voters).filter(each -> each != survivor).toArray());
      confirmed = client().call(it -> it.resume(Cluster.DICTIONARY, 1_000)).version();
      return survivor;
    }

    void judgeAt(int number) {
      Scene.Client stranger = scene.new Client(node(number).address());
      Dictionary dictionary = stranger.open();
      CompletableFuture<Long> latest =
          scene.finish(stranger.start(_ -> dictionary.latest().version()));
      if (witnessLasts) {
        assertThat(latest.exceptionNow())
            .isInstanceOfSatisfying(
                PermacodeException.class,
                it -> assertThat(it.kind()).isEqualTo(PermacodeException.Kind.HALTED))
            .hasMessageContaining("the witness /witness has seen a version " + confirmed);
      } else {
        assertThat(latest.resultNow()).isLessThan(confirmed);
      }
    }
  }

  @Test
  void everyFolderIsRestored() {
    Story story = new Story(3, 3);
    story.load();
    story.restore(0, 1, 2);
    story.start(0, 1, 2);
    story.judgeAt(0);
  }

  /** The three see just what they saw at a cold start before the drains. */
  @Test
  void mostOfAnEarlierRosterIsRestoredThoughOnlyOneOfThemStillVotes() {
    Story story = new Story(5, 3);
    for (int leaver : List.of(0, 1)) {
      story.stop(leaver);
      story.drain(leaver);
    }
    story.load();
    story.stop(3, 4);
    story.restore(1, 2);
    story.start(0, 1, 2);
    story.judgeAt(0);
  }

  /** Only the witness tells the two from a cluster whose silent voter died before the commit. */
  @Test
  void theOnlyOtherHolderIsSilentWhileADiskIsOld() {
    Story story = new Story(3, 3);
    story.stop(2);
    story.load();
    story.stop(0);
    story.restore(1);
    story.start(1, 2);
    story.doWithout(0);

    assertThat(story.scene.cluster.leader()).isEmpty();
    Scene.Client operator = story.scene.new Client(story.node(1).address());
    assertThat(story.scene.finish(operator.start(Permacode::resumeWithNothingLost)).exceptionNow())
        .hasMessageContaining("Something is lost");
  }

  /** It sees just what it saw before the cluster grew. The others run on. */
  @Test
  void aFormerOnlyVoterIsRestoredTogetherWithItsOneSeed() {
    Story story = new Story(3, 1);
    story.growToThreeVoters();
    story.load();
    for (String other : List.of("n1", "n2")) {
      story.scene.cluster.network.cut("n0", other);
      story.scene.cluster.network.cut(other, "n0");
    }
    story.restartWith(0, story.old.getFirst(), 1);
    story.judgeAt(0);
  }

  /** It sees just what it saw when the cluster was about to grow. */
  @Test
  void aFormerOnlyVoterIsRestoredWhileItsSeedsAreEmpty() {
    Story story = new Story(5, 1);
    story.growToThreeVoters();
    for (int seed : List.of(1, 2)) {
      story.drain(seed);
      story.node(seed).stopWith(Drive.Image.EMPTY);
    }
    story.load();
    story.stop(3, 4);
    story.restore(0);
    story.start(0, 1, 2);
    story.judgeAt(0);
  }

  /**
   * The three see just what they saw before the outage, and the two that never heard of its end are
   * no copies.
   */
  @Test
  void votersThatAResumeWentOnWithoutReturnBesideAnOldDisk() {
    Story story = new Story(5, 3);
    int survivor = story.resumeOnOneAlone(3);
    story.start(3, 4);
    IntStream.range(0, 3).filter(each -> each != survivor).forEach(story::drain);
    story.load();
    story.stop(3, 4);
    story.node(survivor).stopWith(story.old.get(survivor).copied());
    story.start(0, 1, 2);
    story.judgeAt(survivor);
  }

  /** The seeds see just what new ones do. */
  @Test
  void initFoundsNoClusterOnDrainedAndEmptiedSeedsWhileTheirsIsDown() {
    Story story = new Story(6, 3);
    List.of(0, 1, 2).forEach(story::drain);
    story.stop(3, 4, 5);
    List.of(0, 1, 2).forEach(seed -> story.node(seed).stopWith(Drive.Image.EMPTY));
    story.start(0, 1, 2);
    assertThat(story.scene.new Client().call(Permacode::initUnlessKnown).isPresent())
        .isEqualTo(witnessLasts);
    story.scene.world.runFor(A_WHILE);
    assertThat(story.scene.cluster.leader().isEmpty()).isEqualTo(witnessLasts);
  }

  /** The four see just what they would if the fifth had lost its disk before the outage ended. */
  @Test
  void votersThatAResumeWentOnWithoutReturnBesideAnEmptyDisk() {
    Story story = new Story(5, 5);
    int survivor = story.resumeOnOneAlone(5);
    story.node(survivor).stopWith(Drive.Image.EMPTY);
    story.start(0, 1, 2, 3, 4);

    Scene.Client stranger = story.scene.new Client(story.node((survivor + 1) % 5).address());
    assertThat(
            story
                .scene
                .finish(stranger.start(it -> it.dictionary(Cluster.DICTIONARY).latest()))
                .exceptionNow())
        .hasMessageContaining("may have lost its newest versions");
  }
}
