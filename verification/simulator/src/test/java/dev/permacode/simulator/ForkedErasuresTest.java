package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two histories number their erasures alike. */
class ForkedErasuresTest extends OperatedCluster {
  ForkedErasuresTest() {
    super(new Scene(1, 3, 1, 16, 1 << 30, true));
  }

  @Test
  void aNodeOfAnAbandonedHistoryDoesNotTakeItsOwnErasureForTheReaders() {
    Strings people = Strings.of(IntStream.range(0, 200).mapToObj(row -> "id-" + row).toList());
    Codes codes = call(it -> it.dictionary(IDS).load(people)).codes();
    scene.world.runFor(A_WHILE);
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "id-200");
    erase("id-200");
    Host stale = scene.host(2);
    for (Host other : cluster.hosts().subList(0, 2)) {
      cluster.network.cut(stale.name(), other.name());
      cluster.network.cut(other.name(), stale.name());
    }
    Cluster.CLIENT_HOSTS.forEach(client -> cluster.network.cut(client, stale.name()));
    restore(old.subList(0, 2));
    call(it -> it.resume(IDS, 201));
    call(it -> it.dictionary(IDS).latest().erase(codes).awaitHidden());
    Cluster.CLIENT_HOSTS.forEach(client -> cluster.network.mend(client, stale.name()));

    for (int reader = 0; reader < 10; reader++) {
      assertThat(call(it -> it.dictionary(IDS).at(1).decode(codes)).nullCount()).isEqualTo(200);
    }
  }
}
