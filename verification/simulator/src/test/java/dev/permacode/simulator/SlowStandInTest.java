package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SlowStandInTest extends SlowHours {
  private final Map<String, Integer> piecesByHost = new TreeMap<>();

  SlowStandInTest() {
    super(1);
    scene.cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof NodeRequest.Offer offer) {
              piecesByHost.merge(to.name(), offer.pieces().size(), Integer::sum);
            }
          }
        });
  }

  @Test
  void aStandInThatIsTenTimesSlowerLosesItsWork() throws Exception {
    scene.host(NODES - 1).process().kill();
    scene.world.runFor(Duration.ofSeconds(10));
    Hour usual = hour();
    var busiest = Collections.max(piecesByHost.entrySet(), Map.Entry.comparingByValue());
    assertThat(busiest.getValue())
        .as("it stands in")
        .isGreaterThan(Collections.min(piecesByHost.values()));
    scene.cluster.host(busiest.getKey()).orElseThrow().drive().slowBy(10);

    Hour hour = hour();

    KnownIssue.expectFailure(
        "two-slow-nodes-keep-their-work",
        () -> assertThat(hour.time()).isLessThan(usual.time().multipliedBy(3)));
  }
}
