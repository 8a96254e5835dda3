package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Snapshot;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Lease;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Three nodes, of which one may be made to miss a change, and a reader that asks that one. */
class StaleNode extends OperatedCluster {
  static final Codes FIRST = new Codes(new long[] {1});

  final Host stale;
  final List<Host> others;
  final Scene.Client reader;
  final Snapshot pinned;

  StaleNode(int seed) {
    super(new Scene(seed, 3, 3, 1, 1 << 30, true));
    load(IDS, "ann");
    scene.world.runFor(A_WHILE);
    stale = cluster.hosts().stream().filter(it -> it.leadingTerm() == 0).findFirst().orElseThrow();
    others = cluster.hosts().stream().filter(it -> !it.equals(stale)).toList();
    reader = scene.new Client(stale.address());
    pinned = reader.call(it -> it.dictionary(IDS).at(1));
  }

  void cutOff(String machine, List<Host> from) {
    for (Host other : from) {
      cluster.network.cut(machine, other.name());
      cluster.network.cut(other.name(), machine);
    }
  }

  void leaveClientsOnly(List<Host> reached) {
    for (String client : Cluster.CLIENT_HOSTS) {
      reached.forEach(it -> cluster.network.mend(client, it.name()));
      cutOff(client, cluster.hosts().stream().filter(it -> !reached.contains(it)).toList());
    }
  }

  CompletableFuture<Strings> decodeAtTheStaleNode() {
    leaveClientsOnly(List.of(stale));
    return scene.finish(reader.start(_ -> pinned.decode(FIRST)));
  }

  /** It has a fresh lease, and then hears nobody. */
  void isolateWithALease() {
    assertThat(decodeAtTheStaleNode().join().text(0)).isEqualTo("ann");
    cutOff(stale.name(), others);
    cluster.witness.unmountOn(stale);
    leaveClientsOnly(others);
  }

  /** The node is paused while a renewal is on its way, and wakes after an erasure. */
  CompletableFuture<Strings> decodeAfterALateRenewal() {
    scene.world.runFor(Lease.LONGEST);
    AtomicBoolean isAsking = new AtomicBoolean();
    cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof CatalogRequest.RenewLease
                && from.equals(stale.process())
                && !isAsking.getAndSet(true)) {
              from.pause();
            }
          }
        });
    leaveClientsOnly(List.of(stale));
    var _ = reader.start(_ -> pinned.decode(FIRST));
    assertThat(scene.world.runUntil(isAsking::get, A_WHILE)).isTrue();
    scene.world.runFor(Duration.ofMillis(200));
    cutOff(stale.name(), others);
    cluster.witness.unmountOn(stale);
    leaveClientsOnly(others);
    call(it -> it.dictionary(IDS).latest().erase(FIRST).awaitHidden());
    others.forEach(Host::losePower);
    stale.process().resume();

    return decodeAtTheStaleNode();
  }
}
