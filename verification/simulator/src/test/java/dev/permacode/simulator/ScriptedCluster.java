package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** What tests of restored disks share. No client remembers anything. */
abstract class ScriptedCluster {
  static final String IDS = Cluster.DICTIONARY;
  static final Duration A_WHILE = Duration.ofSeconds(10);

  final Scene scene;
  final Cluster cluster;

  ScriptedCluster(Scene scene) {
    this.scene = scene;
    this.cluster = scene.cluster;
    scene.world.allowLoggedErrors(true);
  }

  <T> T call(Function<Permacode, T> work) {
    return scene.new Client().call(work);
  }

  static long load(Permacode client, String dictionary, String value) {
    return client.dictionary(dictionary).load(Strings.of(List.of(value))).codes().get(0);
  }

  long load(String dictionary, String value) {
    return call(it -> load(it, dictionary, value));
  }

  void create(String name) {
    call(it -> it.create(name, DictionaryOptions.defaults().withShards(1)));
  }

  String failure(Kind kind, Function<Permacode, ?> work) {
    CompletableFuture<?> outcome = scene.finish(scene.new Client().start(work));
    assertThat(outcome).isCompletedExceptionally();
    Throwable thrown = outcome.exceptionNow();
    assertThat(thrown)
        .isInstanceOfSatisfying(
            PermacodeException.class, it -> assertThat(it.kind()).as("%s", it).isEqualTo(kind));
    return String.valueOf(thrown.getMessage());
  }

  void restore(List<Drive.Image> disks) {
    IntStream.range(0, disks.size()).forEach(each -> scene.host(each).stopWith(disks.get(each)));
    cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
  }

  /** Every node keeps its data. */
  void restoreCatalogs(List<Drive.Image> disks) {
    List<Drive.Image> data = scene.copyDisks();
    restore(
        IntStream.range(0, data.size())
            .mapToObj(each -> OldCatalogTest.mix(disks.get(each), data.get(each)))
            .toList());
  }

  /** Starts the disks at the addresses of these names, and returns a client of theirs. */
  Scene.Client startAt(String prefix, List<Drive.Image> disks) {
    List<Address> at = IntStream.range(0, 4).mapToObj(n -> new Address(prefix + n, 7000)).toList();
    IntStream.range(0, 4).forEach(n -> cluster.addHost(at.get(n), disks.get(n), at.subList(0, 3)));
    scene.world.runFor(A_WHILE);
    return scene.new Client(at);
  }
}
