package dev.permacode.gateway;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Meter;
import dev.permacode.core.env.Recent;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.core.security.Role;
import dev.permacode.gateway.service.Turns;
import dev.permacode.web.HealthRoutes;
import dev.permacode.web.MetricsPage;
import dev.permacode.web.Route;
import dev.permacode.web.WebResponse;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A gateway's health checks and metrics. None of them waits for a turn. */
record Vitals(PortSecurity security, Meter meter, Turns flight, Turns json) {
  private static final Duration READINESS_LIFE = Duration.ofSeconds(2);

  List<Route> routes(Permacode cluster) {
    Recent<String> obstacle =
        new Recent<>(new SystemScheduler(), READINESS_LIFE, () -> obstacle(cluster.status()));
    Recent<String> obstacleToReads =
        new Recent<>(new SystemScheduler(), READINESS_LIFE, () -> obstacleToReads(cluster));
    return List.of(
        HealthRoutes.health(),
        HealthRoutes.ready(obstacle::get),
        HealthRoutes.readable(obstacleToReads::get),
        Route.get("/metrics", Role.READ, _ -> metrics()));
  }

  /** A shard without its majority is none: every gateway would drop out, and reads with them. */
  private static String obstacle(ClusterStatus status) {
    return status.leader().isEmpty() ? String.join(" ", status.problems()) : "";
  }

  /** Pinned reads need only some voter that can say where the shards are. */
  private static String obstacleToReads(Permacode cluster) {
    try {
      cluster.context().catalog().call(new CatalogRequest.DescribeAll(0), READINESS_LIFE);
      return "";
    } catch (PermacodeException e) {
      return "No voter answers. " + e.getMessage();
    }
  }

  private WebResponse metrics() throws IOException {
    MetricsPage page =
        new MetricsPage(meter.read(), security.credential().map(own -> own.identity().expires()));
    page.gauge(
        "permacode_gateway_calls_running", "Calls that have a turn.", byPort(Turns::running));
    page.gauge(
        "permacode_gateway_calls_waiting", "Calls that wait for one.", byPort(Turns::waiting));
    page.counter(
        "permacode_gateway_calls_refused", "Calls that got none in time.", byPort(Turns::refused));
    return page.response();
  }

  private Map<Labels, Number> byPort(Function<Turns, Number> value) {
    return Map.of(
        Labels.of("port", "flight"),
        value.apply(flight),
        Labels.of("port", "http"),
        value.apply(json));
  }
}
