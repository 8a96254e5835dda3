package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Footprint;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import picocli.CommandLine.Command;

/** What the nodes keep in memory. Two dictionary sizes tell the fixed part from the rest. */
@Command(name = "memory", description = "The nodes' memory after a restart, and after an hour.")
public final class Memory extends Scenario {
  @Override
  String run(Lab lab, Report report) throws IOException {
    lab.cluster().stop();
    lab.cluster().start();
    lab.cluster().awaitHealthy();
    report.add("after a restart", footprint(lab));
    lab.timedHours("hour", 1, report);
    Figures after = report.add("after an hour", footprint(lab));
    return "%s bytes of live heap and %s of anonymous memory a string a replica, fixed costs included"
        .formatted(
            show(after.get("live_heap_bytes_a_string")),
            show(after.get("anonymous_bytes_a_string")));
  }

  private static Figures footprint(Lab lab) throws IOException {
    return Footprint.of(lab.cluster(), lab.ledger().size() * lab.replicas());
  }
}
