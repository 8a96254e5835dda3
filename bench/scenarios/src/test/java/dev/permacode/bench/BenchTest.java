package dev.permacode.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The benchmarks at a tiny scale, against the real command line and real nodes. */
class BenchTest {
  @TempDir Path folder;
  private StringWriter out = new StringWriter();
  private StringWriter err = new StringWriter();

  @Test
  void buildsKeepsAndGoesOn() {
    JsonNode hourly =
        passes("hourly --workload mixed --scale 0.0005 --hours 1 --duckdb --keep --tls");
    assertThat(hourly.get("rows").propertyNames())
        .contains("build", "hour 1", "duckdb text hour 1");
    assertThat(hourly.at("/rows/hour 1/writer_core_s").asDouble()).isPositive();
    assertThat(hourly.at("/rows/shards/smallest_percent").asDouble()).isBetween(50.0, 100.0);
    assertThat(hourly.at("/rows/shards/largest_percent").asDouble()).isBetween(100.0, 150.0);
    assertThat(hourly.get("summary").asString()).startsWith("median hour ");

    JsonNode history = passes("history --versions 3000 --hours 1 --loads 5");
    assertThat(history.get("rows").has("build")).isFalse();
    assertThat(history.at("/rows/aged small loads/calls").asInt()).isEqualTo(5);

    assertThat(run("hourly --workload standard")).isEqualTo(1);
    assertThat(err.toString()).contains("was built with --workload mixed");
    assertThat(ProcessHandle.allProcesses())
        .noneMatch(process -> process.info().commandLine().orElse("").contains(folder.toString()));
  }

  @ParameterizedTest
  @CsvSource({
    "columns --hours 1 --files 3, one pass median",
    "tables --hours 1 --warm-up 0 --files 3, table median",
    "large-table --table-files 60 --step-size 20k --files 3 --runs 1 --warm-up 0, nothing new median",
    "small-files --most 30 --runs 1, 30 files median",
    "workers --hours 1 --cores 99 --worker-memory 512m, one large median"
  })
  void hoursAsTheyArriveAreTimedAndChecked(String benchmark, String row) {
    assertThat(passes(benchmark + " --scale 0.0002 --nodes 1").get("rows").propertyNames())
        .contains(row);
  }

  @Test
  void otherInputsPassTheChecksOnBothSides() {
    JsonNode inputs =
        passes(
            "inputs --scale 0.0002 --files 2 --nodes 1 --runs 1 --plan UUID --work wide-zstd,few,csv-gz,jsonl,decode,export");
    assertThat(inputs.get("rows").propertyNames())
        .contains("few against duckdb", "duckdb uuid jsonl 1", "export against duckdb");
  }

  /** The benchmark fails if any campaign's count differs. */
  @Test
  void countsOverSeveralDaysEqualDuckDbsOnTheStrings() {
    JsonNode counts = passes("counts --workload mixed --scale 0.001 --nodes 1 --runs 1");
    assertThat(counts.get("rows").propertyNames())
        .contains("bitmap median", "count median", "retention median");
  }

  @ParameterizedTest
  @ValueSource(strings = {"uuid", "integer"})
  void dirtyHoursLoadWithNoStopAndCountAsDuckDbDoes(String kind) {
    JsonNode dirty = passes("dirty-hours --as " + kind + " --hours 3 --rows 5000 --nodes 1");
    assertThat(dirty.get("summary").asString())
        .startsWith("3 hours loaded with no stop, 40 counts");
  }

  @Test
  @EnabledIfEnvironmentVariable(
      named = "PERMACODE_PYTHON",
      matches = ".+",
      disabledReason = "Run bin/install-python")
  void timesTheGateway() {
    JsonNode rows =
        passes(
                "gateway --scale 0.0005 --runs 1 --small-calls 2 --streams 2 --gateway-arg=--memory=1g")
            .get("rows");
    assertThat(rows.at("/flight 1/decode_s").asDouble()).isPositive();
    assertThat(rows.at("/json load of 1,000/calls").asInt()).isEqualTo(2);
  }

  @Test
  void scaleReportsTheBusiestNode() {
    JsonNode scale = passes("scale --nodes 4 --node-memory 96m --scale 0.0005 --hours 1 --kill 0");
    JsonNode node = scale.at("/rows/hour 1, one node");
    assertThat(node.get("median_sockets").asInt()).isPositive();
    assertThat(node.get("leader_threads").asInt()).isBetween(1, node.get("most_threads").asInt());
    assertThat(scale.get("summary").asString()).startsWith("4 nodes ready in ");
  }

  @Test
  void aRestoredDictionaryOutlivesTwoDisks() {
    JsonNode backups =
        passes(
            "backups --nodes 5 --node-memory 256m --scale 0.0005 --runs 1 --worker-cores 99 --keep");
    assertThat(backups.get("rows").propertyNames())
        .contains("restore 1", "restore on workers 1", "restored hour 1");

    JsonNode idle = passes("idle --node-memory 256m --rest 0 --seconds 1 --keep");
    assertThat(idle.at("/rows/idle 3").propertyNames()).contains("node-4", "worker");

    JsonNode outage = passes("outage --node-memory 256m --disks --dictionaries 2");
    assertThat(outage.at("/rows/outage").propertyNames()).contains("seen_s", "loaded_s");
  }

  @Test
  void aDenseShardIsForgedAndLosesItsIndex() {
    JsonNode dense = passes("dense-shard --scale 0.002 --versions 100 --rows lost");
    assertThat(dense.at("/rows/largest index file lost/loaded_s").asDouble()).isPositive();
    assertThat(dense.get("summary").asString()).startsWith("19600 strings");
  }

  @Test
  void leavesOtherPeoplesFilesAlone() throws IOException {
    Path notes = Files.writeString(folder.resolve("notes.txt"), "mine");
    assertThat(run("hourly --scale 0.0005")).isEqualTo(1);
    assertThat(err.toString()).contains("holds other files");
    assertThat(notes).hasContent("mine");
  }

  private JsonNode passes(String command) {
    assertThat(run(command)).withFailMessage(() -> err.toString()).isZero();
    return JsonMapper.shared().readTree(out.toString());
  }

  private int run(String command) {
    out = new StringWriter();
    err = new StringWriter();
    Stream<String> common = Stream.of("--json", "--permacode", "../..", "--dir", folder.toString());
    return Bench.commandLine()
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute(Stream.concat(Stream.of(command.split(" ", -1)), common).toArray(String[]::new));
  }
}
