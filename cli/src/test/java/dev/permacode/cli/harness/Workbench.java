package dev.permacode.cli.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A folder to work in, and a dictionary with the model that predicts it. */
@ExtendWith(SharedCluster.class)
public abstract class Workbench {
  @TempDir protected Path folder;
  protected Cli cli;
  protected Model model;
  protected String dictionary;
  private int loads;

  /** Makes a new dictionary, for the calls that follow. */
  protected void create(TestCluster cluster, Model predictor, Object... options) throws Exception {
    cli = cluster.cli(folder);
    model = predictor;
    dictionary = "d-" + UUID.randomUUID();
    run("create", model.createOptions(), List.of(options)).succeeded();
  }

  /** Runs a command on the dictionary. */
  protected Result run(String command, Object... args) throws Exception {
    return cli.run(command, dictionary, List.of(args));
  }

  protected Running start(String command, Object... args) throws IOException {
    return cli.start(command, dictionary, List.of(args));
  }

  /** Loads the values, and checks every code and count against the model. */
  protected JsonNode loadAndCheck(List<String> values) throws Exception {
    String name = "load-" + ++loads;
    JsonNode result = run("load", write(name + ".txt", values), "--out", name, "--json").json();
    assertThat(result.get("new").asLong()).isEqualTo(model.load(values));
    assertThat(result.get("size").asLong()).isEqualTo(model.size());
    assertThat(result.get("rows").asLong()).isEqualTo(values.size());
    assertThat(lines(name + "/" + name + ".txt")).isEqualTo(model.codes(values));
    return result;
  }

  protected List<String> committedLoads() throws Exception {
    return run("versions", "--json")
        .json()
        .valueStream()
        .map(v -> v.get("load_id").asString())
        .toList();
  }

  /** Waits until the cluster has heard from a writer of the load. */
  protected void awaitBegun(String id) throws Exception {
    Cli.waitUntil(
        () ->
            cli.run("status", "--json")
                .json()
                .get("loads")
                .valueStream()
                .anyMatch(
                    load ->
                        load.get("dictionary").asString().equals(dictionary)
                            && load.get("load_id").asString().equals(id)));
  }

  /**
   * Rows drawn, with repeats, from users {@code from} to {@code to}, whose ids take many shapes.
   */
  protected static List<String> users(int rows, int from, int to) {
    return new Random(31L * from + to).ints(rows, from, to).mapToObj(Workbench::user).toList();
  }

  protected static String user(int number) {
    Random random = new Random(number);
    return switch (number % 5) {
      case 0 -> Integer.toString(number);
      case 1 -> "user." + number + "@example.com";
      case 2 -> "用户-é-" + number + "x".repeat(random.nextInt(60));
      default -> new UUID(random.nextLong(), random.nextLong()).toString();
    };
  }

  protected String write(String name, List<String> lines) throws IOException {
    return write(name, String.join("\n", lines) + "\n");
  }

  protected String write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), text);
    return name;
  }

  protected List<String> lines(String name) throws IOException {
    return Files.readAllLines(folder.resolve(name));
  }

  /** Every file under the folder, hidden ones too, other than its logs, notes and drafts. */
  protected List<String> filesIn(String name) throws IOException {
    return allFilesIn(name).stream().filter(file -> !file.contains("_permacode/")).toList();
  }

  /** Those of one kind, such as "open" or "drafts", each with the folder's name before it. */
  protected List<String> recordsIn(String name, String kind) throws IOException {
    return allFilesIn(name).stream()
        .filter(file -> file.contains("_permacode/" + kind + "/"))
        .map(file -> name + "/" + file)
        .toList();
  }

  private List<String> allFilesIn(String name) throws IOException {
    Path root = folder.resolve(name);
    try (Stream<Path> paths = Files.exists(root) ? Files.walk(root) : Stream.empty()) {
      return paths
          .filter(Files::isRegularFile)
          .map(path -> root.relativize(path).toString())
          .sorted()
          .toList();
    }
  }

  /** The folder has no file, other than the notes of commands that failed. */
  protected void assertWroteNothing(String name) throws IOException {
    assertThat(filesIn(name)).isEmpty();
    assertThat(recordsIn(name, "drafts")).isEmpty();
  }

  protected List<String> dataFilesIn(String name) throws IOException {
    return filesIn(name).stream().filter(file -> !file.matches("[._].*|.*/_permacode.*")).toList();
  }

  protected List<String> manifestsIn(String name) throws IOException {
    return filesIn(name).stream().filter(file -> file.startsWith("_")).toList();
  }
}
