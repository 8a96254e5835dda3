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
    Map<String, MachineRecord.End> ends = new TreeMap<>();
    List<String> notes = new ArrayList<>();
    for (Path log : machine.logs()) {
      for (String text : Files.readAllLines(log)) {
        Matcher line = LOG_LINE.matcher(text);
        double time = line.matches() ? secondsOf(Instant.parse(line.group(1) + "Z")) : 0;
        if (time < times.getFirst() || time > times.getLast()) {
          continue;
        }
        if (line.group(2).equals(PHASE_LOGGER)) {
          String[] words = line.group(3).split(" ", -1);
          ends.put(words[0], new MachineRecord.End(time, Long.parseLong(words[1])));
        } else {
          notes.add(line.group(3));
        }
      }
    }
    Map<Counter, double[]> columns = new EnumMap<>(Counter.class);
    for (Counter counter : Counter.values()) {
      columns.put(
          counter,
          samples.stream().mapToDouble(it -> Objects.requireNonNull(it.get(counter))).toArray());
    }
    double[] allTimes = times.stream().mapToDouble(Double::doubleValue).toArray();
    return new MachineRecord(
        machine.name(), host, machine.cores().size(), ends, notes, allTimes, columns);
  }

  @Override
  public void close() throws IOException {
    sampler.close();
  }
}
