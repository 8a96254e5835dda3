package dev.permacode.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.bench.lab.Proc;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The timeline at a tiny scale, on real nodes and workers. */
class TimelineTest {
  @TempDir Path folder;
  private StringWriter out = new StringWriter();
  private StringWriter err = new StringWriter();

  @Test
  void accountsForAnHourAndMergesItsRecordsToTheSameTable() throws IOException {
    int machines = Math.min(2, Proc.allowedCores().size());
    int status =
        run(
            "timeline --json --permacode ../.. --scale 0.001 --files 2 --cores 1 --warm-up 0 --hours 1"
                + " --node-memory 256m --worker-memory 256m --nodes %d --dir %s/lab --records %s"
                    .formatted(machines, folder, folder));
    assertThat(status).withFailMessage(err::toString).isZero();
    JsonNode result = JsonMapper.shared().readTree(out.toString());
    JsonNode hour = result.at("/rows/hour-1");
    assertThat(hour.get("rows_million").asDouble()).isEqualTo(0.083);
    assertThat(hour.get("keys_million").asDouble()).isGreaterThan(0.025);
    assertThat(hour.get("mark_s").asDouble()).isBetween(0.0, hour.get("wall_s").asDouble());
    for (String figure : new String[] {"user", "compilers", "network", "sent_mb", "limit_s"}) {
      assertThat(hour.get(figure).asDouble()).as(figure).isPositive();
    }

    assertThat(run("merge-timelines " + folder.resolve("hour-1"))).isZero();
    assertThat(result.get("summary").asString()).startsWith(out.toString());

    Files.delete(folder.resolve("hour-1/machine-0.json"));
    assertThat(run("merge-timelines " + folder.resolve("hour-1"))).isEqualTo(1);
    assertThat(err.toString()).contains("its load ran on " + machines);
  }

  private int run(String command) {
    out = new StringWriter();
    err = new StringWriter();
    return Bench.commandLine()
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute(command.split(" ", -1));
  }
}
