package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Three voters and a dictionary in calm weather, for a test that scripts its own faults. */
final class Scene {
  static final Duration LIMIT = Duration.ofMinutes(1);
  private static final Duration NEVER = Duration.ofDays(1);

  final World world;
  final Cluster cluster;
  private int loads;

  /** A client that lasts. */
  final class Client {
    final SimProcess process = cluster.newClient("client");
    private final Permacode permacode;

    Client() {
      this(ClientOptions.defaults());
    }

    Client(ClientOptions options) {
      permacode = cluster.connect(process, options.withTimeout(LIMIT.dividedBy(3)));
    }

    Client(Address address) {
      this(List.of(address));
    }

    Client(List<Address> addresses) {
      ClientOptions options = ClientOptions.defaults().withTimeout(LIMIT.dividedBy(3));
      permacode = cluster.connect(process, options, addresses);
    }

    <T> CompletableFuture<T> start(Function<Permacode, T> work) {
      CompletableFuture<T> result = new CompletableFuture<>();
      process.execute(
          () -> {
            try {
              result.complete(work.apply(permacode));
            } catch (PermacodeException e) {
              result.completeExceptionally(e);
            }
          });
      return result;
    }

    <T> T call(Function<Permacode, T> work) {
      CompletableFuture<T> result = finish(start(work));
      assertThat(result).isCompleted();
      return result.resultNow();
    }

    void allowResumeWithout(Host... voters) {
      call(
          it -> {
            it.allowResumeWithout(Arrays.stream(voters).map(Host::address).toArray(Address[]::new));
            return true;
          });
    }

    void pauseFor(Duration time) {
      process.pause();
      world.runFor(time);
      process.resume();
    }

    void kill() {
      process.kill();
    }

    Dictionary open() {
      return call(it -> it.dictionary(Cluster.DICTIONARY));
    }
  }

  Scene(long seed, int nodes, int shards, long memoryBytes) {
    this(seed, nodes, 3, shards, memoryBytes);
  }

  Scene(long seed, int nodes, int voters, int shards, long memoryBytes) {
    this(seed, nodes, voters, shards, memoryBytes, false);
  }

  Scene(long seed, int nodes, int voters, int shards, long memoryBytes, boolean witnessLasts) {
    this(seed, nodes, voters, shards, memoryBytes, witnessLasts, NEVER);
  }

  Scene(
      long seed,
      int nodes,
      int voters,
      int shards,
      long memoryBytes,
      boolean witnessLasts,
      Duration repairAfter) {
    this(
        seed,
        new Settings(
            nodes,
            voters,
            shards,
            3,
            1,
            64,
            1,
            memoryBytes,
            repairAfter,
            LIMIT,
            NEVER,
            witnessLasts));
  }

  Scene(long seed, Settings settings) {
    world = new World(seed, Boolean.getBoolean("scene.trace") ? System.out::println : null);
    cluster = Cluster.unwatched(world, settings);

    awaitStatus(
        status -> status.nodes().stream().filter(node -> node.up()).count() == settings.nodes());
    new Client()
        .call(
            it ->
                it.create(
                    Cluster.DICTIONARY,
                    DictionaryOptions.defaults().withShards(settings.shards()).withReplicas(3)));
  }

  private Scene(Cluster cluster) {
    this.world = cluster.world;
    this.cluster = cluster;
  }

  /** Snapshots of every disk, started on a network of their own, with the same witness. */
  Scene twin() {
    Scene twin = new Scene(cluster.twin());
    twin.awaitStatus(ClusterStatus::ready);
    return twin;
  }

  <T> CompletableFuture<T> finish(CompletableFuture<T> work) {
    assertThat(world.runUntil(work::isDone, LIMIT)).as("the call returns").isTrue();
    return work;
  }

  void awaitStatus(Predicate<ClusterStatus> wanted) {
    Client operator = new Client();
    long end = world.nanos() + LIMIT.toNanos();
    for (ClusterStatus status = operator.call(Permacode::status);
        !wanted.test(status);
        status = operator.call(Permacode::status)) {
      assertThat(world.nanos()).as("%s", status).isLessThan(end);
      world.runFor(Duration.ofMillis(200));
    }
  }

  /** Commits new strings in nearly every shard, and returns the version. Runs in a client. */
  long load(Dictionary dictionary) {
    int load = ++loads;
    List<String> rows = IntStream.range(0, 40).mapToObj(row -> load + "-" + row).toList();
    return dictionary.load(Strings.of(rows)).result().version();
  }

  Host host(int index) {
    return cluster.hosts().get(index);
  }

  List<Drive.Image> copyDisks() {
    return cluster.hosts().stream().map(host -> host.drive().imageAfterPowerLoss()).toList();
  }

  Duration since(long nanos) {
    return Duration.ofNanos(world.nanos() - nanos);
  }
}
