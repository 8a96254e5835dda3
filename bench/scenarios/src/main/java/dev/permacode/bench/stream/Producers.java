package dev.permacode.bench.stream;

import dev.permacode.bench.Bench;
import dev.permacode.bench.BenchException;
import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.data.Zipf;
import dev.permacode.bench.lab.Latencies;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** The processes that make one timetable's calls, and their answers. */
public final class Producers implements Closeable {
  private final Timetable timetable;
  private final List<Process> processes = new ArrayList<>();
  private final List<Produce.Job> jobs = new ArrayList<>();

  /** Returns once they have all connected. */
  public Producers(
      Timetable timetable, CodeService.Place place, Traffic traffic, int count, Path folder)
      throws IOException {
    this.timetable = timetable;
    Files.createDirectories(folder);
    for (int each = 0; each < count; each++) {
      String answers = folder.resolve(place.kind() + "-" + each).toString();
      jobs.add(
          new Produce.Job(
              timetable, place, traffic.workload(), traffic.seed(), each, count, answers));
      processes.add(
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "--enable-native-access=ALL-UNNAMED",
                  "--sun-misc-unsafe-memory-access=allow",
                  "-XX:+UseSerialGC",
                  "-XX:TieredStopAtLevel=1",
                  "-Xmx1g",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Bench.class.getName(),
                  "produce",
                  JsonMapper.shared().writeValueAsString(jobs.getLast()))
              .redirectError(Redirect.INHERIT)
              .start());
    }
    for (Process each : processes) {
      if (each.inputReader().readLine() == null) {
        close();
        throw new BenchException("The producers could not connect.");
      }
    }
  }

  public void start() throws IOException {
    for (Process each : processes) {
      each.outputWriter().append("go\n").flush();
    }
  }

  /** Fails if any call has. */
  public void awaitEnd() {
    if (!processes.stream().allMatch(each -> each.onExit().join().exitValue() == 0)) {
      throw new BenchException("A producer's call failed.");
    }
  }

  /** Checks every code, and returns the times of the calls that were due after the warm-up. */
  public Latencies check(Ledger.Version version, double warmUpSeconds) throws IOException {
    Latencies latencies = new Latencies();
    Zipf returning = timetable.returning();
    int answered = 0;
    for (Produce.Job job : jobs) {
      try (DataInputStream in =
          new DataInputStream(
              new BufferedInputStream(Files.newInputStream(Path.of(job.answers()))))) {
        for (; in.available() > 0; answered++) {
          int call = in.readInt();
          long nanos = in.readLong();
          if (timetable.dueNanos(call) >= 1e9 * warmUpSeconds) {
            latencies.add(nanos / 1e6);
          }
          for (long id : timetable.ids(call, returning)) {
            version.record(id, in.readLong());
          }
        }
      }
    }
    if (answered != timetable.calls()) {
      throw new BenchException(answered + " of " + timetable.calls() + " calls were answered.");
    }
    return latencies;
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
  }
}
