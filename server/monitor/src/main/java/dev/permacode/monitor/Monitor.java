package dev.permacode.monitor;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Recent;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.core.security.Role;
import dev.permacode.server.Node;
import dev.permacode.web.HealthRoutes;
import dev.permacode.web.RequestGate;
import dev.permacode.web.Route;
import dev.permacode.web.WebResponse;
import dev.permacode.web.WebServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * A node's HTTP port. What machines poll on every node is answered from the node's own memory, so
 * that it costs the leader nothing, and works without one.
 */
public final class Monitor {
  private static final int COSTLY_AT_ONCE = 4;

  private static final Duration PAGE_LIFE = Duration.ofSeconds(2);

  private Monitor() {}

  public static WebServer start(
      Address address, List<String> names, PortSecurity security, Node node) {
    Recent<WebResponse> page =
        new Recent<>(
            new SystemScheduler(),
            PAGE_LIFE,
            () -> WebResponse.html(StatusPage.render(node.clusterStatus(false))));
    Semaphore turns = new Semaphore(COSTLY_AT_ONCE, true);
    RequestGate costly =
        () -> {
          try {
            turns.acquire();
          } catch (InterruptedException madeWay) {
            Thread.currentThread().interrupt();
            throw PermacodeException.unavailable("Too many requests are open.");
          }
          return turns::release;
        };
    return WebServer.startFrugal(
        address,
        names,
        security,
        List.of(
            Route.get("/", Role.READ, _ -> page.get()),
            Route.get("/metrics", Role.READ, _ -> metrics(node, security)),
            HealthRoutes.health(),
            HealthRoutes.ready(node::unready),
            HealthRoutes.readable(node::unreadable),
            HealthRoutes.of(
                    "/restartable", () -> obstacleToRestart(node), "One node may be restarted.")
                .behind(costly)));
  }

  private static WebResponse metrics(Node node, PortSecurity security) throws IOException {
    return Metrics.of(node.state(), security.credential().map(own -> own.identity().expires()));
  }

  private static String obstacleToRestart(Node node) {
    String obstacle = node.unready();
    return obstacle.isEmpty() ? obstacleToRestart(node.clusterStatus(true)) : obstacle;
  }

  /** The catalog and every shard must keep a majority without the node. */
  static String obstacleToRestart(ClusterStatus status) {
    if (!status.ready()) {
      return String.join(" ", "Loads can't commit.", String.join(" ", status.problems())).strip();
    }
    for (ClusterStatus.NodeStatus node : status.nodes()) {
      if (node.voter() && !node.up()) {
        return "The voter " + node.address() + " is down.";
      } else if ((node.voter() || node.replicas() > 0) && !node.trouble().isEmpty()) {
        return "Node " + node.address() + ": " + node.trouble();
      }
    }
    if (!status.absentVoters().isEmpty()) {
      return "The voter " + status.absentVoters().getFirst() + " takes no part in the catalog.";
    }
    int degraded =
        status.dictionaries().stream()
            .mapToInt(ClusterStatus.DictionaryStatus::shardsDegraded)
            .sum();
    return degraded == 0 ? "" : degraded + " shards lack a replica.";
  }
}
