package dev.permacode.cli.commands;

import dev.permacode.server.NodeOptions;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code node} that {@code cluster start} passes on. */
final class NodeTimings {
  private static final String REPAIR_AFTER = "--repair-after";
  private static final String ABANDON_AFTER = "--abandon-after";
  private static final String SCRUB_EVERY = "--scrub-every";

  @Option(
      names = REPAIR_AFTER,
      paramLabel = "TIME",
      description = "How long a node may be down before its replicas are rebuilt elsewhere.")
  @Nullable Duration repairAfter;

  @Option(
      names = ABANDON_AFTER,
      paramLabel = "TIME",
      description = "How long a load's writers may be silent or idle before it is aborted.")
  @Nullable Duration abandonAfter;

  @Option(
      names = SCRUB_EVERY,
      paramLabel = "TIME",
      description = "How often a node rereads its files to find damage.")
  @Nullable Duration scrubEvery;

  NodeOptions applyTo(NodeOptions options) {
    return options
        .withRepairAfter(Objects.requireNonNullElse(repairAfter, options.repairAfter()))
        .withAbandonAfter(Objects.requireNonNullElse(abandonAfter, options.abandonAfter()))
        .withScrubEvery(Objects.requireNonNullElse(scrubEvery, options.scrubEvery()));
  }

  /** Those that were given, by name. */
  Map<String, String> given() {
    Map<String, String> given = new TreeMap<>();
    put(given, REPAIR_AFTER, repairAfter);
    put(given, ABANDON_AFTER, abandonAfter);
    put(given, SCRUB_EVERY, scrubEvery);
    return given;
  }

  private static void put(Map<String, String> given, String name, @Nullable Duration time) {
    if (time != null) {
      given.put(name, time.toMillis() < 1e9 ? time.toMillis() + "ms" : time.toSeconds() + "s");
    }
  }
}
