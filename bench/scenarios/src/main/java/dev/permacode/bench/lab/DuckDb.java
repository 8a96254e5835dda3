package dev.permacode.bench.lab;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.check.Outputs;
import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.data.Workload;
import dev.permacode.bench.lab.Meter.Measured;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.apache.commons.io.FileUtils;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The same job in DuckDB, a process for each step, held to the same checks. */
public final class DuckDb implements Closeable {
  /** How DuckDB stores the ids. Which is faster depends on the size, so each that fits is run. */
  public enum Plan {
    TEXT(""),
    UUID("uuid-");

    private final String scriptPrefix;

    Plan(String scriptPrefix) {
      this.scriptPrefix = scriptPrefix;
    }

    public static List<Plan> fitting(Workload workload) {
      boolean onlyUuids =
          List.of(Workload.STANDARD, Workload.HOT_ID, Workload.FEW).contains(workload);
      return onlyUuids ? List.of(TEXT, UUID) : List.of(TEXT);
    }

    @Override
    public String toString() {
      return "duckdb " + name().toLowerCase(Locale.ROOT);
    }
  }

  private final Plan plan;
  private final Path database;
  private final Path out;
  private final Ledger ledger;

  DuckDb(Plan plan, Path folder, long size) throws IOException {
    this.plan = plan;
    Files.createDirectories(folder);
    this.database = folder.resolve("dictionary.duckdb");
    this.out = folder.resolve("out");
    this.ledger = new Ledger(folder.resolve("ledger"), size);
  }

  private long size() {
    return ledger.size();
  }

  public Figures build(Input base) throws IOException {
    if (base.format() != Format.PARQUET) {
      throw new BenchException("DuckDB's first load needs --format parquet.");
    }
    Figures figures = run("build", base);
    run("encode", base);
    return check(base, figures);
  }

  public Figures load(Input hour) throws IOException {
    return check(hour, run("hour", hour));
  }

  /** For an hour that has few distinct ids. */
  public Figures loadFew(Input hour) throws IOException {
    return check(hour, run("few-hour", database.toString(), hour.folder(), out));
  }

  public Figures decode(Rows rows, Traffic traffic) throws IOException {
    Input codes = new Input(rows, Format.PARQUET, out.resolveSibling("codes"));
    codes.writeCodes(ledger::code);
    Figures figures = run("decode", database.toString(), codes.folder(), out);
    Outputs.valuesInAnyOrder(rows, out, traffic);
    FileUtils.deleteDirectory(codes.folder().toFile());
    FileUtils.deleteDirectory(out.toFile());
    return figures;
  }

  public Figures export(Traffic traffic) throws IOException {
    Figures figures = run("export", database.toString(), out, out);
    Outputs.export(out, ledger, traffic);
    FileUtils.deleteDirectory(out.toFile());
    return figures;
  }

  private Figures check(Input input, Figures figures) throws IOException {
    Ledger.Version version = ledger.nextVersion(input.rows().idLimit(), input.rows().idLimit());
    Outputs.codesInAnyOrder(input.rows(), out, version::record);
    version.finish();
    FileUtils.deleteDirectory(out.toFile());
    return figures.with("bytes_a_string", (double) Files.size(database) / (double) size());
  }

  private Figures run(String script, Input input) throws IOException {
    return run(
        plan.scriptPrefix + script, database.toString(), input.folder(), input.format(), out);
  }

  /** Leaves out the JVM's start and the unpacking of the library, which DuckDB's shell has not. */
  public static Figures run(String script, String database, Path input, Path out)
      throws IOException {
    return run(script, database, input, Format.PARQUET, out);
  }

  private static Figures run(String script, String database, Path input, Format format, Path out)
      throws IOException {
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-XX:+UseSerialGC",
            "-Djava.io.tmpdir=" + out.getParent(),
            "-cp",
            System.getProperty("java.class.path"),
            DuckDbScript.class.getName(),
            script,
            database,
            input.toString(),
            out.toString(),
            format.name());
    Measured<String> process = Meter.alone(() -> Child.run(command));
    Figures figures = process.figures();
    JsonNode inside = JsonMapper.shared().readTree(process.result());
    inside.forEachEntry((name, value) -> figures.with(name, value.asDouble()));
    return figures;
  }

  @Override
  public void close() throws IOException {
    ledger.close();
  }
}
