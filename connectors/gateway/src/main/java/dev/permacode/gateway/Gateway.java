package dev.permacode.gateway;

import static java.util.Objects.requireNonNullElse;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Meter;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.security.Credential;
import dev.permacode.gateway.flight.BulkCalls;
import dev.permacode.gateway.flight.FlightPort;
import dev.permacode.gateway.json.JsonCalls;
import dev.permacode.gateway.service.Assigners;
import dev.permacode.gateway.service.CallBudget;
import dev.permacode.gateway.service.Dictionaries;
import dev.permacode.gateway.service.Turns;
import dev.permacode.web.Route;
import dev.permacode.web.WebServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** A client of one cluster that serves others, over Arrow Flight and HTTP. It stores nothing. */
public final class Gateway {
  private static final Duration TIME_TO_FINISH = Duration.ofSeconds(20);

  /** Each may fill its window. */
  private static final int MOST_WAITING_FLIGHT_CALLS = 128;

  /** Each holds one of the server's 2,048 connections, and health checks need some too. */
  private static final int MOST_WAITING_JSON_CALLS = 1024;

  /** The HTTP server hangs up on a request whose body is unread after 30 s. */
  private static final Duration LONGEST_JSON_WAIT = Duration.ofSeconds(20);

  private Gateway() {}

  /** Says where it listens, and serves until {@code awaitStop} returns. */
  public static void run(Settings settings, Consumer<String> announce, Runnable awaitStop)
      throws InterruptedException {
    long heap = Runtime.getRuntime().maxMemory();
    CallBudget budget =
        CallBudget.of(heap, requireNonNullElse(settings.calls(), CallBudget.usualCalls(heap)));
    ClientOptions options =
        settings
            .client()
            .withMemoryBytes(budget.keptBytes())
            .withCredential(settings.security().credential().orElse(null));
    Scheduler clock = new SystemScheduler();
    Meter meter = new Meter(clock);
    Turns flightTurns = new Turns(budget, MOST_WAITING_FLIGHT_CALLS, options.timeout());
    Turns jsonTurns =
        new Turns(
            budget,
            MOST_WAITING_JSON_CALLS,
            Collections.min(List.of(options.timeout(), LONGEST_JSON_WAIT)));
    try (Permacode cluster = Permacode.connect(settings.cluster(), options)) {
      Dictionaries dictionaries = new Dictionaries(cluster);
      Assigners assigners = new Assigners(dictionaries);
      BulkCalls bulkCalls = new BulkCalls(dictionaries, assigners, budget, options, meter);
      List<Route> routes =
          new ArrayList<>(new JsonCalls(dictionaries, assigners, meter).routes(jsonTurns));
      routes.addAll(new Vitals(settings.security(), meter, flightTurns, jsonTurns).routes(cluster));
      try (WebServer web =
              WebServer.start(settings.http(), settings.httpNames(), settings.security(), routes);
          FlightPort flight = new FlightPort(settings, budget, bulkCalls, flightTurns)) {
        announce.accept(
            "Serving Flight at %s and JSON at %s, %d calls at once, in batches of up to %d MiB."
                .formatted(flight.url(), web.url(), budget.calls(), budget.messageBytes() >> 20));
        settings
            .security()
            .credential()
            .ifPresent(own -> clock.execute(() -> logExpiry(own, clock)));
        awaitStop.run();
        Deadline end = new Deadline(clock, TIME_TO_FINISH);
        flight.refuseNewCalls();
        web.finish(end.left());
        flight.awaitRunningCalls(end.left());
      }
    }
  }

  /** Callers then fail in their handshakes, of which the gateway hears nothing. */
  private static void logExpiry(Credential own, Scheduler clock) {
    try {
      while (true) {
        own.checkUsable();
        clock.sleep(Duration.ofSeconds(1));
      }
    } catch (PermacodeException expired) {
      System.getLogger(Gateway.class.getName())
          .log(
              System.Logger.Level.ERROR,
              expired.getMessage()
                  + " Nobody can use this gateway until it is restarted with that.");
    }
  }
}
