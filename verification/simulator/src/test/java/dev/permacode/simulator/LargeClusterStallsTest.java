package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.LoadOptions;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.Drive;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs that take more nodes or voters than the other scripted tests have. */
class LargeClusterStallsTest {
  private static final Duration A_WHILE = Duration.ofSeconds(10);
  private static final Duration NEVER = Duration.ofDays(1);

  private static Scene scene(
      long seed, int nodes, int voters, int shards, long hashSeed, Duration repair) {
    Scene scene =
        new Scene(
            seed,
            new Settings(
                nodes,
                voters,
                shards,
                3,
                hashSeed,
                64,
                1,
                1 << 30,
                repair,
                Scene.LIMIT,
                NEVER,
                true));
    scene.world.allowLoggedErrors(true);
    return scene;
  }

  private static Set<String> replicas(Scene scene) {
    Dictionary ids = scene.new Client().open();
    Topology topology = ids.topology();
    return IntStream.range(0, ids.shards())
        .boxed()
        .flatMap(
            shard ->
                Arrays.stream(topology.layout(ids.id()).holdersOf(shard))
                    .mapToObj(node -> topology.member(node).address().host() + "/" + shard))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static double copiesForEachReplicaOfADeadNode(long hashSeed) {
    Scene scene = scene(1, 30, 3, 512, hashSeed, Duration.ofSeconds(5));
    Set<String> before = replicas(scene);
    Host dead = scene.host(29);
    long lost = before.stream().filter(it -> it.startsWith(dead.name() + "/")).count();
    dead.losePower();
    scene.world.runFor(A_WHILE);
    scene.awaitStatus(
        it ->
            it.dictionaries().stream()
                .allMatch(each -> each.shardsDegraded() + each.replicasToMove() == 0));
    long copied = replicas(scene).stream().filter(it -> !before.contains(it)).count();
    return (double) copied / lost;
  }

  @Test
  void withNoRacksARepairCopiesAboutWhatWasLost() {
    assertThat(copiesForEachReplicaOfADeadNode(1)).isBetween(1.0, 3.0);
  }

  @Test
  void andWithThreeRacks() throws Exception {
    double copies = copiesForEachReplicaOfADeadNode(Settings.SEED_WITH_ZONES);

    KnownIssue.expectFailure("repairs-copy-too-much", () -> assertThat(copies).isBetween(1.0, 3.0));
  }

  private static boolean loadsGoOnOnceOneOfFourFullishNodesDies(Duration repairAfter) {
    Scene scene = scene(1, 4, 3, 32, 1, repairAfter);
    Scene.Client client = scene.new Client();
    Dictionary ids = client.open();
    SplittableRandom random = new SplittableRandom(1);
    IntFunction<CompletableFuture<?>> loadKilobytes =
        count -> {
          Strings rows = new Strings();
          byte[] value = new byte[1000];
          for (int row = 0; row < count; row++) {
            random.nextBytes(value);
            rows.add(value, 0, value.length);
          }
          LoadOptions exactly = LoadOptions.defaults().withReading(Reading.EXACT);
          return scene.finish(client.start(_ -> ids.load(exactly, rows)));
        };
    assertThat(loadKilobytes.apply(16_000)).isCompleted();
    scene.world.runFor(A_WHILE);
    // Each node has 12 MB, and would get 4 more.
    scene.cluster.hosts().forEach(it -> it.drive().leaveRoomFor(4_500_000));
    scene.world.runFor(A_WHILE);
    scene.host(3).losePower();
    scene.world.runFor(Scene.LIMIT);
    return IntStream.range(0, 10)
        .noneMatch(_ -> loadKilobytes.apply(200).isCompletedExceptionally());
  }

  @Test
  void loadsGoOnBesideADeadNodeThatIsNotRepaired() {
    assertThat(loadsGoOnOnceOneOfFourFullishNodesDies(NEVER)).isTrue();
  }

  @Test
  void andBesideOneWhoseReplicasDoNotFit() throws Exception {
    boolean goOn = loadsGoOnOnceOneOfFourFullishNodesDies(Duration.ofSeconds(5));

    KnownIssue.expectFailure("repairs-copy-too-much", () -> assertThat(goOn).isTrue());
  }

  private static boolean fiveCopiedVotersElectALeader(int emptied) {
    Scene scene = scene(1, 5, 5, 1, 1, NEVER);
    scene.world.runFor(A_WHILE);
    List<Drive.Image> disks = scene.copyDisks();
    scene.cluster.hosts().forEach(Host::retire);
    List<Address> at = IntStream.range(0, 5).mapToObj(n -> new Address("m" + n, 7000)).toList();
    for (int n = 0; n < 5; n++) {
      scene.cluster.addHost(at.get(n), n < emptied ? Drive.Image.EMPTY : disks.get(n).copied(), at);
    }
    return scene.world.runUntil(() -> scene.cluster.leader().isPresent(), Scene.LIMIT);
  }

  @Test
  void fiveVotersOnCopiedFoldersElectALeader() {
    assertThat(fiveCopiedVotersElectALeader(0)).isTrue();
  }

  @Test
  void alsoIfOneOfThemIsEmptied() throws Exception {
    boolean isLed = fiveCopiedVotersElectALeader(1);

    KnownIssue.expectFailure("voters-wait-with-a-sound-majority", () -> assertThat(isLed).isTrue());
  }

  private static boolean aRestartedVoterFencesSoon(long seed, int streams) {
    Scene scene = scene(seed, 5, 5, 1, 1, NEVER);
    for (int stream = 0; stream < streams; stream++) {
      String name = "d" + stream;
      Scene.Client client = scene.new Client();
      Dictionary its =
          client.call(
              it -> it.create(name, DictionaryOptions.defaults().withShards(1).withReplicas(5)));
      Duration pause = Duration.ofMillis(10L * stream);
      var _ =
          client.start(
              _ -> {
                for (int call = 0; call < 10_000; call++) {
                  its.load(Strings.of(List.of("id-" + call)));
                  client.process.sleep(pause);
                }
                return true;
              });
    }
    scene.cluster.witness.slowDown(Duration.ofMillis(100));
    List<Host> followers =
        scene.cluster.hosts().stream().filter(it -> it.leadingTerm() == 0).toList();
    followers.getFirst().losePower();
    scene.world.runFor(Duration.ofSeconds(3));
    followers.getLast().process().kill();
    followers.getLast().startIfDown();
    int before = scene.cluster.witness.fences();
    return scene.world.runUntil(() -> scene.cluster.witness.fences() > before, A_WHILE);
  }

  @Test
  void aRestartedVoterGetsInWithAFarWitness() {
    assertThat(aRestartedVoterFencesSoon(1, 0)).isTrue();
  }

  @Test
  void alsoBesideABusyLeader() throws Exception {
    // It is a race, which a fence may win.
    boolean always = IntStream.range(1, 6).allMatch(seed -> aRestartedVoterFencesSoon(seed, 10));

    KnownIssue.expectFailure("busy-leader-starves-a-fence", () -> assertThat(always).isTrue());
  }
}
