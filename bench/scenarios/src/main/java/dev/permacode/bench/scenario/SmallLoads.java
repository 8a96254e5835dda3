package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.show;
import static dev.permacode.bench.lab.Latencies.P99;

import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Latencies;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Whether a large load holds up small ones. */
@Command(
    name = "small-loads",
    description =
        "Loads of 1,000 rows from a running client, alone, in bursts and beside a backfill.")
public final class SmallLoads extends Scenario {
  @Option(
      names = "--loads",
      description = "Alone, after a fifth as many to warm up. Default: 1000.")
  private int loads = 1000;

  @Option(
      names = "--backfill",
      paramLabel = "<strings>",
      description = "Default: 200 million times the scale.")
  private @Nullable Long backfill;

  @Override
  String run(Lab lab, Report report) throws IOException {
    try (SmallLoader loader = new SmallLoader(lab)) {
      report.add("warming up", loader.loadAndCheck(Math.ceilDiv(loads, 5)));
      Figures alone = report.add("alone", loader.loadAndCheck(loads));
      report.add("alone, of one row", loader.loadAndCheck(loads, 1, 1));
      report.add("in bursts of 12", loader.loadAndCheck(Math.ceilDiv(loads, 24), 1000, 12));

      long strings = backfill == null ? Math.round(200e6 * lab.traffic().scale()) : backfill;
      long first = loader.reserve(strings);
      Input input = lab.write("backfill", lab.traffic().distinct(first, first + strings));
      Latencies latencies = new Latencies();
      Lab.Meanwhile smallLoads =
          loaded -> {
            while (!loaded.getAsBoolean()) {
              loader.load(latencies);
            }
          };
      Measured<JsonNode> large = lab.measure(() -> lab.loadBeside(input, smallLoads));
      loader.checkBefore(large.result().required("version").asLong());
      lab.check(input, large.result());
      loader.checkBefore(Long.MAX_VALUE);
      report.add("backfill", lab.describe(large));
      Figures beside =
          report.add("beside the backfill", latencies.figures().with(loader.takeSlowest()));
      return "p99 %s ms alone, %s ms beside a backfill"
          .formatted(show(alone.get(P99)), show(beside.get(P99)));
    }
  }
}
