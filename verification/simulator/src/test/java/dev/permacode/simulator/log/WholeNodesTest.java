package dev.permacode.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.simulator.checks.Checks;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.workload.Workload;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** What no node may guess, shown with whole nodes and the client library. */
class WholeNodesTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final World world = new World(1, null);
  private final Cluster cluster =
      new Cluster(
          world, new Settings(6, 3, 1, 3, 1, 64, 1, 1 << 30, MINUTE, MINUTE, Settings.SELDOM));
  private final List<Host> hosts = cluster.hosts();

  WholeNodesTest() {
    world.runFor(Stories.A_WHILE);
  }

  private <T> T ask(Function<Permacode, T> question) {
    return ask(cluster, question);
  }

  private static <T> T ask(Cluster cluster, Function<Permacode, T> question) {
    SimProcess operator = cluster.newClient("admin");
    CompletableFuture<T> answer =
        operator.fork(() -> question.apply(cluster.connect(operator, ClientOptions.defaults())));
    assertThat(cluster.world.runUntil(answer::isDone, MINUTE.multipliedBy(2))).isTrue();
    operator.kill();
    return answer.join();
  }

  private void tell(Consumer<Permacode> command) {
    ask(
        client -> {
          command.accept(client);
          return true;
        });
    world.runFor(Stories.A_WHILE);
  }

  @Test
  void aWordFromAnEarlierOutageLetsNoResumeGoOnWithoutAVoter() {
    Address[] gone = {hosts.get(1).address(), hosts.get(2).address()};
    Runnable restartWithoutIt =
        () -> {
          hosts.subList(0, 3).forEach(Host::losePower);
          hosts.getFirst().startIfDown();
          world.runFor(Stories.A_WHILE);
        };
    List<Runnable> copies = new ArrayList<>();
    cluster.network.setDetainer(
        (request, isReply, delivery) -> {
          if (!isReply && Wiretap.kindOf(request).equals("DoWithout")) {
            copies.add(delivery);
          }
          return false;
        });
    restartWithoutIt.run();
    ask(
        (Permacode client) -> {
          client.allowResumeWithout(gone);
          return true;
        });
    assertThat(ask(Permacode::status).problems()).anyMatch(it -> it.contains("may have lost"));
    hosts.forEach(Host::startIfDown);
    world.runFor(Stories.A_WHILE);

    restartWithoutIt.run();
    assertThat(copies).isNotEmpty();
    List.copyOf(copies).forEach(Runnable::run);
    world.runFor(Stories.A_WHILE);
    assertThat(ask(Permacode::status).problems())
        .anyMatch(it -> it.contains("It needs 2 of its 3"));
  }

  @Test
  void aDrainedMachineThatHasOtherSeedsIsNotDrawnBack() {
    Host drained = hosts.getLast();
    tell(client -> client.drain(drained.address()));
    drained.retire();
    List<Address> others = List.of(drained.address(), new Address("x", 1), new Address("y", 1));
    Host scratch = cluster.addHost(drained.address(), Drive.Image.EMPTY, others);
    world.runFor(MINUTE);
    assertThat(scratch.drive().names()).doesNotContain("identity");
  }

  @Test
  void emptiedSeedsFoundNoClusterWhileAMemberLooksForItsOwn() {
    hosts.subList(0, 3).forEach(Host::losePower);
    world.runFor(MINUTE);
    hosts.subList(0, 3).forEach(seed -> seed.stopWith(Drive.Image.EMPTY));
    hosts.forEach(Host::startIfDown);
    assertThatThrownBy(() -> tell(Permacode::init)).hasMessageContaining("is part of one");
    assertThat(cluster.leader()).isEmpty();
  }

  @Test
  void statusSaysWhenNoSeedIsLeft() {
    for (Host seed : hosts.subList(0, 3)) {
      tell(client -> client.drain(seed.address()));
    }
    ClusterStatus status =
        ask(
            client -> {
              assertThat(client.status().problems()).isEmpty();
              hosts.subList(0, 3).forEach(Host::retire);
              while (client.status().nodes().size() > 3) {}
              return client.status();
            });
    assertThat(status.problems())
        .anyMatch(problem -> problem.contains("No node is left at the seeds"));
  }

  @Test
  void aFolderThatHasLostItsIdentityKeepsItsIdAtAnotherMembersAddress() {
    Host place = moveAFolderWithout("identity");
    assertThat(ask(Permacode::status).nodes())
        .anyMatch(
            it -> it.address().equals(place.address().toString()) && it.up() && it.replicas() == 1);
  }

  @Test
  void aFolderThatHasLostItsLabelTooIsRefusedAndKeepsItsStrings() {
    assertThat(moveAFolderWithout("identity|member-.*").drive().names()).doesNotContain("identity");
  }

  /** Starts the folder of a replica where a member that has none was, and returns that machine. */
  private Host moveAFolderWithout(String files) {
    Workload workload = new Workload(cluster, Checks.watch(cluster));
    workload.createDictionary();
    while (hosts.stream().allMatch(host -> host.drive().packs().isEmpty())) {
      workload.loadWithin(MINUTE);
    }
    world.runFor(Stories.A_WHILE);
    List<Host> latestFirst = hosts.reversed();
    Host holder =
        latestFirst.stream().filter(it -> !it.drive().packs().isEmpty()).findFirst().orElseThrow();
    Host place =
        latestFirst.stream().filter(it -> it.drive().packs().isEmpty()).findFirst().orElseThrow();
    Drive.Image folder = holder.drive().imageAfterPowerLoss();
    folder.files().keySet().removeIf(name -> name.matches(files));
    List<String> packs = holder.drive().packs();
    holder.retire();
    place.stopWith(folder);
    place.startIfDown();
    world.runFor(Duration.ofSeconds(30));
    assertThat(place.drive().packs()).isEqualTo(packs);
    return place;
  }

  @Test
  void aVoterThatRestartsBesideALeaderDoesWithoutADeadOne() {
    Cluster five =
        new Cluster(
            new World(1, null),
            new Settings(5, 5, 1, 3, 1, 64, 1, 1 << 30, MINUTE, MINUTE, Settings.SELDOM));
    five.world.runFor(Stories.A_WHILE);
    Host dead = five.hosts().get(3);
    Host restarted = five.hosts().get(4);
    dead.losePower();
    restarted.losePower();
    restarted.startIfDown();
    five.world.runFor(Stories.A_WHILE);

    assertThat(ask(five, Permacode::status).problems())
        .singleElement()
        .asString()
        .contains(dead.address() + " is down");
  }
}
