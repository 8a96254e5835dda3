package dev.permacode.cli.commands;

import dev.permacode.cli.support.Caller;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.OwnUserAndRoot;
import dev.permacode.cli.support.StandardOutputException;
import dev.permacode.cli.support.Terminal;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.core.security.Role;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.web.HealthRoutes;
import dev.permacode.web.MetricsPage;
import dev.permacode.web.Route;
import dev.permacode.web.WebResponse;
import dev.permacode.web.WebServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;

/**
 * Repeats a command's round until a signal comes. It outlasts outages of the cluster, the catalog
 * and the store, and ends at a refusal, which a person must look at.
 */
final class Follower {
  private static final Duration USUAL_PAUSE = Duration.ofSeconds(10);
  private static final Duration LONGEST_PAUSE_AFTER_FAILURES = Duration.ofMinutes(1);

  /**
   * What a round that ended well has done, and the time of the snapshot that the table then
   * matches.
   */
  record Progress(int filesMade, Optional<Instant> sourceTime) {}

  private final TableOptions options;
  private final Caller caller;
  private final LongAdder rounds = new LongAdder();
  private final LongAdder failures = new LongAdder();
  private final LongAdder files = new LongAdder();
  private volatile Instant lastSuccess = Instant.EPOCH;
  private volatile Instant sourceTime = Instant.EPOCH;
  private volatile boolean isUpToDate;

  Follower(TableOptions options, Caller caller) {
    this.options = options;
    this.caller = caller;
  }

  void follow(Parallel.Pending<Progress> round) throws IOException, InterruptedException {
    Duration usual = Objects.requireNonNullElse(options.every, USUAL_PAUSE);
    Duration longest = Collections.max(List.of(usual, LONGEST_PAUSE_AFTER_FAILURES));
    try (WebServer _ = options.metrics == null ? null : serve(options.metrics)) {
      for (Duration pause = usual; !caller.askedToStop(); Thread.sleep(pause)) {
        pause = attempt(round) ? usual : Collections.min(List.of(pause.multipliedBy(2), longest));
      }
    } catch (IOException | InterruptedException | RuntimeException failure) {
      // A round that is cut short has changed nothing that readers see.
      if (!caller.askedToStop()) {
        throw failure;
      }
    }
  }

  /** Returns false after a failure that may pass. */
  private boolean attempt(Parallel.Pending<Progress> round)
      throws IOException, InterruptedException {
    rounds.increment();
    try {
      Progress done = round.get();
      files.add(done.filesMade);
      done.sourceTime.ifPresent(time -> sourceTime = time);
      lastSuccess = Instant.now();
      isUpToDate = true;
    } catch (IOException | UncheckedIOException | PermacodeException failure) {
      if (caller.askedToStop() || !mayPass(failure)) {
        throw failure;
      }
      failures.increment();
      isUpToDate = false;
      caller
          .messages()
          .println(
              "permacode: "
                  + Terminal.message(new Exit(caller).describe(failure))
                  + " Trying again.");
    }
    return isUpToDate;
  }

  private static boolean mayPass(Exception failure) {
    return switch (failure) {
      case StandardOutputException _ -> false;
      case PermacodeException refusal ->
          switch (refusal.kind()) {
            case UNAVAILABLE, OUTCOME_UNKNOWN, DISK_FULL, DAMAGED, HALTED -> true;
            default -> refusal.getCause() instanceof IOException;
          };
      default -> true;
    };
  }

  private WebServer serve(Address address) {
    return WebServer.startFrugal(
        address,
        List.of(),
        options.insecure
            ? PortSecurity.INSECURE
            : PortSecurity.loopbackFor(OwnUserAndRoot.onThisMachine()),
        List.of(
            Route.get("/metrics", Role.READ, _ -> metrics()),
            HealthRoutes.health(),
            HealthRoutes.ready(
                () -> isUpToDate ? "" : "Its last round failed, or its first has not ended.")));
  }

  private WebResponse metrics() throws IOException {
    MetricsPage page = new MetricsPage(List.of(), Optional.empty());
    page.counter(
        "permacode_follow_rounds", "Rounds that have begun.", MetricsPage.one(rounds.sum()));
    page.counter(
        "permacode_follow_failures",
        "Rounds that failed, and were tried again.",
        MetricsPage.one(failures.sum()));
    page.counter(
        "permacode_follow_files",
        "Files that have been added to the table.",
        MetricsPage.one(files.sum()));
    page.gauge(
        "permacode_follow_success_timestamp_seconds",
        "When the table was last found or made up to date.",
        MetricsPage.one(lastSuccess.getEpochSecond()));
    page.gauge(
        "permacode_follow_source_timestamp_seconds",
        "When the snapshot of the events was committed that the table matches.",
        MetricsPage.one(sourceTime.getEpochSecond()));
    return page.response();
  }
}
