package dev.permacode.bench.timeline;

import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.PinnedMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Records one machine during one load: samples from /proc, and its processes' logs. */
public final class MachineWatch implements AutoCloseable {
  private static final Duration SAMPLE_EVERY = Duration.ofMillis(20);
  private static final double SECONDS_BEFORE_A_LOAD = 1;
  private static final Pattern LOG_LINE = Pattern.compile("(\\d{4}-\\S+) \\S+ (\\S+): (.*)");
  private static final String PHASE_LOGGER = "dev.permacode.phases";

  private final PinnedMachine machine;
  private final MachineRecord.Host host;
  private final Sampler sampler;
  private final List<Double> times = new ArrayList<>();
  private final List<Map<Counter, Double>> samples = new ArrayList<>();

  /** Takes the first sample, which opens every thread's files, and so is the slow one. */
  public MachineWatch(PinnedMachine machine, MachineRecord.Host host) throws IOException {
    this.machine = machine;
    this.host = host;
    this.sampler = new Sampler(machine);
    sample();
  }

  public static double now() {
    return secondsOf(Instant.now());
  }

  private static double secondsOf(Instant time) {
    return (double) time.getEpochSecond() + time.getNano() / 1e9;
  }

  /** The last sample is taken after the condition has come true. */
  public void sampleUntil(BooleanSupplier done) throws IOException {
    while (!done.getAsBoolean()) {
      sample();
      Meter.pause(SAMPLE_EVERY);
    }
    sample();
  }

  private void sample() throws IOException {
    samples.add(sampler.sample());
    times.add(now());
  }

  /** Has the lines that were logged while it sampled. */
  public MachineRecord toRecord() throws IOException {
    return toRecord(0, times.size());
  }

  /** Samples until so many loads have ended, and returns a record of each. */
  public List<MachineRecord> recordLoads(int loads, double secondsAfter) throws IOException {
    // Reading the logs after each sample would cost more than the samples do.
    while (timesOf(LoadPhase.WRITE).size() < loads) {
      sampleFor(secondsAfter);
    }
    sampleFor(secondsAfter);
    List<Double> begun = timesOf(LoadPhase.BEGIN);
    List<Double> written = timesOf(LoadPhase.WRITE);
    List<MachineRecord> records = new ArrayList<>();
    for (int load = 0; load < loads; load++) {
      double from = begun.get(load) - SECONDS_BEFORE_A_LOAD;
      records.add(toRecord(samplesBefore(from), samplesBefore(written.get(load) + secondsAfter)));
    }
    return records;
  }

  private void sampleFor(double seconds) throws IOException {
    double end = now() + seconds;
    sampleUntil(() -> now() > end);
  }

  private int samplesBefore(double time) {
    return (int) times.stream().filter(it -> it < time).count();
  }

  private List<Double> timesOf(LoadPhase phase) throws IOException {
    return linesBetween(times.getFirst(), times.getLast()).stream()
        .filter(line -> line.isPhase && line.text.startsWith(phase + " "))
        .map(Line::time)
        .toList();
  }

  private record Line(double time, boolean isPhase, String text) {}

  private List<Line> linesBetween(double from, double to) throws IOException {
    List<Line> lines = new ArrayList<>();
    for (Path log : machine.logs()) {
      for (String text : Files.readAllLines(log)) {
        Matcher line = LOG_LINE.matcher(text);
        double time = line.matches() ? secondsOf(Instant.parse(line.group(1) + "Z")) : 0;
        if (time >= from && time <= to) {
          lines.add(new Line(time, line.group(2).equals(PHASE_LOGGER), line.group(3)));
        }
      }
    }
    return lines;
  }

  private MachineRecord toRecord(int from, int to) throws IOException {
    Map<String, MachineRecord.End> ends = new TreeMap<>();
    List<String> notes = new ArrayList<>();
    for (Line line : linesBetween(times.get(from), times.get(to - 1))) {
      if (line.isPhase) {
        String[] words = line.text.split(" ", -1);
        ends.put(words[0], new MachineRecord.End(line.time, Long.parseLong(words[1])));
      } else {
        notes.add(line.text);
      }
    }
    Map<Counter, double[]> columns = new EnumMap<>(Counter.class);
    for (Counter counter : Counter.values()) {
      columns.put(
          counter,
          samples.subList(from, to).stream()
              .mapToDouble(it -> Objects.requireNonNull(it.get(counter)))
              .toArray());
    }
    double[] allTimes = times.subList(from, to).stream().mapToDouble(Double::doubleValue).toArray();
    return new MachineRecord(
        machine.name(), host, machine.cores().size(), ends, notes, allTimes, columns);
  }

  @Override
  public void close() throws IOException {
    sampler.close();
  }
}
