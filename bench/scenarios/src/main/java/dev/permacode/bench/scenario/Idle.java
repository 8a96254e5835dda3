package dev.permacode.bench.scenario;

import dev.permacode.bench.lab.Cluster;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import dev.permacode.client.Permacode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What a cluster costs while nobody uses it. */
@Command(
    name = "idle",
    description = "The core-seconds an hour of each process, while nothing is asked of it.")
public final class Idle extends Scenario {
  @Option(names = "--dictionaries", description = "All but one have 1,000 strings. Default: 1.")
  private int dictionaries = 1;

  @Option(names = "--rest", description = "Seconds before the first sample. Default: 60.")
  private int rest = 60;

  @Option(names = "--seconds", description = "Of each of three samples. Default: 120.")
  private int seconds = 120;

  @Override
  String run(Lab lab, Report report) throws IOException {
    Cluster cluster = lab.cluster();
    try (Permacode client = cluster.connect()) {
      SmallDictionaries small = new SmallDictionaries(client, dictionaries - 1);
      Meter.pause(Duration.ofSeconds(rest));
      for (int sample = 1; sample <= 3; sample++) {
        Map<String, Double> before = cluster.coreSeconds();
        Meter.pause(Duration.ofSeconds(seconds));
        Figures used = new Figures();
        cluster
            .coreSeconds()
            .forEach(
                (name, now) ->
                    used.with(name, (now - before.getOrDefault(name, 0.0)) * 3600 / seconds));
        report.add("idle " + sample, used);
      }
      small.loadMore();
      lab.timedHours("hour afterwards", 1, report);
      return "the leader was node-" + cluster.leader();
    }
  }
}
