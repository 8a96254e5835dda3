package dev.permacode.faults.trials;

import dev.permacode.faults.cluster.Cluster;
import dev.permacode.faults.cluster.Daemon;
import dev.permacode.faults.cluster.Feature;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.cluster.Network;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The faults that can be done to a cluster, with how often each is to be drawn. */
final class Arsenal {
  interface Action {
    void hit(Node victim) throws IOException;
  }

  record Fault(String kind, int weight, Action action) {}

  private final Cluster cluster;
  private final Network network;
  private final SplittableRandom random;

  final List<Fault> outagesOfOne =
      List.of(
          new Fault("kill", 5, this::killAndCopy),
          new Fault("pause", 5, Node::pause),
          new Fault("cut off", 3, this::cutOff),
          new Fault("split, with clients on each side", 3, this::split),
          new Fault("cut one way: it can't send", 3, this::mute),
          new Fault("cut one way: it can't hear", 3, this::deafen),
          new Fault("cut one link", 2, this::cutLink),
          new Fault("cut its replies to clients", 3, this::loseReplies),
          new Fault("reset connections", 3, this::resetConnections),
          new Fault("slow down", 3, this::slowDown),
          new Fault("full disk", 3, this::fillDisk));

  final List<Fault> outages = new ArrayList<>(outagesOfOne);

  final List<Fault> losses =
      List.of(
          new Fault("wipe", 3, victim -> wipe(victim, victim.folder)),
          new Fault("wipe only the catalog", 1, victim -> wipe(victim, victim.catalog())),
          new Fault("wipe only the data", 1, victim -> wipe(victim, victim.data())),
          new Fault("roll back", 5, this::rollBack),
          new Fault("flip bits in data, while running", 3, victim -> flip(victim.data())),
          new Fault("flip bits in data, while down", 2, victim -> flipDown(victim, victim.data())),
          new Fault("flip bits in the catalog", 2, victim -> flipDown(victim, victim.catalog())));

  private SplittableRandom detail;

  /** Set where loads must go on, which two nodes that are cut off together may prevent. */
  private boolean onlyOneNode;

  Arsenal(Cluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.network = cluster.network;
    this.random = random;
    this.detail = random.split();
    outages.add(new Fault("kill every node", 1, _ -> cluster.killAll()));
    outages.add(new Fault("pause every node", 1, _ -> cluster.nodes.forEach(Node::pause)));
    if (cluster.has(Feature.STOPS)) {
      outages.add(new Fault("SIGTERM", 6, Node::askToStop));
      outages.add(new Fault("SIGTERM every node", 1, _ -> cluster.nodes.forEach(Node::askToStop)));
    }
    for (Daemon worker : cluster.workers) {
      outages.add(new Fault(worker + ": kill", 3, _ -> worker.kill()));
      outages.add(new Fault(worker + ": pause", 3, _ -> worker.pause()));
      outages.add(new Fault(worker + ": SIGTERM", 1, _ -> worker.askToStop()));
    }
    cluster.store.ifPresent(
        store -> {
          outages.add(new Fault("store: kill", 5, _ -> store.server.kill()));
          outages.add(new Fault("store: pause", 5, _ -> store.server.pause()));
          outages.add(new Fault("store: cut off", 5, _ -> store.cutOff()));
          outages.add(
              new Fault(
                  "store: lose answers", 20, _ -> store.loseAnswers(detail.nextInt(50, 500))));
        });
    if (cluster.has(Feature.GATEWAY)) {
      outages.add(new Fault("gateway: kill", 2, _ -> cluster.gateway().kill()));
      outages.add(new Fault("gateway: pause", 2, _ -> cluster.gateway().pause()));
      outages.add(new Fault("gateway: SIGTERM", 2, _ -> cluster.gateway().askToStop()));
    }
  }

  void keepToOneNode() {
    onlyOneNode = true;
  }

  /**
   * Gives the next fault its own generator, so that what the files hold doesn't change later ones.
   */
  void reload() {
    detail = random.split();
  }

  void killAndCopy(Node victim) throws IOException {
    victim.kill();
    if (!Files.exists(victim.sibling(".old")) || detail.nextBoolean()) {
      Folders.copy(victim.folder, victim.sibling(".old"));
    }
  }

  private void cutOff(Node victim) {
    network.isolate(List.of(victim.index));
  }

  /** A minority keeps a client, which must not be given an old "latest". */
  private void split(Node victim) {
    List<Integer> side = new ArrayList<>(List.of(victim.index, anyClient()));
    if (cluster.nodes.size() > 3 && !onlyOneNode) {
      side.add(detail.nextInt(cluster.nodes.size()));
    }
    network.isolate(side);
  }

  private int anyClient() {
    return cluster.clientParty(detail.nextInt(Trial.PROBE));
  }

  private void mute(Node victim) {
    network.cut(List.of(victim.index), network.parties());
  }

  private void deafen(Node victim) {
    network.cut(network.parties(), List.of(victim.index));
  }

  private void cutLink(Node victim) {
    int size = cluster.nodes.size();
    List<Integer> pair = List.of(victim.index, (victim.index + detail.nextInt(1, size)) % size);
    network.cut(pair, pair);
  }

  private void loseReplies(Node victim) {
    network.cut(List.of(victim.index), List.of(cluster.clientParty(0), cluster.clientParty(1)));
  }

  private void resetConnections(Node victim) {
    network.resetConnections(victim.index);
  }

  private void slowDown(Node victim) {
    network.slowDown(victim.index, detail.nextInt(10, 400));
  }

  private void fillDisk(Node victim) {
    victim.fillDisk(detail.nextBoolean() ? 0 : detail.nextInt(20_000));
  }

  private void wipe(Node victim, Path folder) throws IOException {
    victim.kill();
    Folders.delete(folder);
  }

  private void rollBack(Node victim) throws IOException {
    victim.kill();
    Folders.copy(victim.sibling(".old"), victim.folder);
  }

  private void flip(Path folder) throws IOException {
    Folders.flipBits(folder, detail);
  }

  private void flipDown(Node victim, Path folder) throws IOException {
    victim.kill();
    flip(folder);
  }
}
