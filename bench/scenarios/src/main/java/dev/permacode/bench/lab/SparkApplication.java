package dev.permacode.bench.lab;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.lab.Meter.Measured;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The bench-spark module's application, in Spark's local mode on all cores. */
public final class SparkApplication implements Closeable {
  public static final Path CHECKOUT = Path.of(System.getProperty("bench.checkout", "."));

  /** For both ways of loading. The first three make each input file one partition. */
  private static final List<String> SETTINGS =
      List.of(
          "spark.sql.files.maxPartitionBytes=4g",
          "spark.sql.files.openCostInBytes=4g",
          "spark.sql.files.minPartitionNum=1",
          "spark.sql.shuffle.partitions=" + 2 * Runtime.getRuntime().availableProcessors(),
          "spark.sql.adaptive.enabled=false",
          "spark.sql.inMemoryColumnarStorage.compressed=false",
          "spark.sql.parquet.compression.codec=uncompressed",
          "spark.hadoop.parquet.enable.dictionary=false",
          "spark.driver.host=127.0.0.1",
          "spark.ui.enabled=false",
          "spark.log.level=WARN");

  private final Lab lab;
  private final Path folder;
  private final Process process;
  private final BufferedWriter commands;
  private final BufferedReader answers;

  /** {@code submitArguments} are for spark-submit, and override the settings here. */
  public SparkApplication(
      Lab lab, String spark, String scala, Path javaHome, List<String> submitArguments)
      throws IOException {
    this.lab = lab;
    this.folder = lab.subfolder("spark");
    FileUtils.deleteDirectory(folder.toFile());
    Files.createDirectories(folder);
    List<String> command = new ArrayList<>();
    command.addAll(List.of(CHECKOUT.resolve("bin/spark-class").toString(), spark, scala));
    command.addAll(List.of("org.apache.spark.deploy.SparkSubmit", "--master", "local[*]"));
    SETTINGS.forEach(setting -> command.addAll(List.of("--conf", setting)));
    command.addAll(List.of("--conf", "spark.local.dir=" + folder));
    command.addAll(List.of("--conf", "spark.permacode.cluster=" + lab.cluster().address()));
    lab.cluster()
        .credential()
        .ifPresent(file -> command.addAll(List.of("--conf", "spark.permacode.credential=" + file)));
    command.addAll(submitArguments);
    command.addAll(List.of("--jars", CHECKOUT + "/connectors/spark/target/permacode-spark-*.jar"));
    command.addAll(List.of("--class", "dev.permacode.bench.spark.Application"));
    command.add(CHECKOUT.resolve("bench/spark/target/bench-spark.jar").toString());
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(folder.toFile()).redirectError(file("log").toFile());
    builder.environment().put("JAVA_HOME", javaHome.toString());
    process = builder.start();
    commands = process.outputWriter();
    answers = process.inputReader();
  }

  /** In a folder that goes when the application does. */
  public Path file(String name) {
    return folder.resolve(name);
  }

  public JsonNode ask(Object... words) throws IOException {
    commands.write(
        Stream.of(words).map(Object::toString).collect(Collectors.joining("\t", "", "\n")));
    commands.flush();
    String answer = answers.readLine();
    if (answer == null) {
      throw new BenchException("Spark has ended:\n" + Files.readString(file("log")));
    }
    return JsonMapper.shared().readTree(answer);
  }

  /** Times a command, after Spark has thrown away what the last one left. */
  public Measured<JsonNode> time(Object... words) throws IOException {
    ask("settle");
    double before = Proc.coreSeconds(process.toHandle());
    Measured<JsonNode> run = lab.measure(() -> ask(words));
    double spark = Proc.coreSeconds(process.toHandle()) - before;
    Figures all = run.figures();
    Figures figures =
        new Figures()
            .with(Figures.WALL, all.get(Figures.WALL))
            .with(Figures.CORE, spark + all.get("nodes_core_s"))
            .with("spark_core_s", spark)
            .with("others_core_s", Math.max(0, all.get("others_core_s") - spark));
    run.result().forEachEntry((name, value) -> figures.with(name, value.asDouble()));
    return new Measured<>(run.result(), figures);
  }

  @Override
  public void close() throws IOException {
    process.destroy();
    process.onExit().join();
    FileUtils.deleteDirectory(folder.toFile());
  }
}
