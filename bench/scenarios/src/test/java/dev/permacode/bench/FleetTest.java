package dev.permacode.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.permacode.bench.lab.Proc;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The fleet's hour at a tiny scale, on real nodes. */
class FleetTest {
  @Test
  void passesOverAFrozenNodeAndChecksEveryCode(@TempDir Path folder) throws IOException {
    assumeTrue(Proc.allowedCores().size() >= 3, "Each of three nodes needs a core.");
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String command =
        "fleet --json --permacode ../.. --scale 0.001 --files 8 --nodes 3 --cores 1 --warm-up 0"
            + " --hours 1 --gap 0 --node-memory 256m --mishap frozen --at 0 --repeats 1 --dir "
            + folder;
    int status =
        Bench.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(command.split(" ", -1));

    assertThat(status).withFailMessage(err::toString).isZero();
    JsonNode rows = JsonMapper.shared().readTree(out.toString()).get("rows");
    assertThat(rows.at("/hour 1/node_core_s").asDouble()).isPositive();
    assertThat(rows.at("/frozen 1/strikes").asInt()).isPositive();
  }
}
