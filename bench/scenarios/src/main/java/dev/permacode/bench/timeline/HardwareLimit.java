package dev.permacode.bench.timeline;

import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.lab.Figures;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The least time in which this hardware could move a load's bytes and do its arithmetic: that of
 * the busiest disk, of the busiest network, or of the cores, if all three overlapped perfectly.
 */
final class HardwareLimit {
  /** The writer's roofline, from journal/writer.md. */
  private static final int FLOOR_NANOS_A_ROW = 16;

  /** The nodes' roofline, from journal/node-hour.md. */
  private static final int FLOOR_NANOS_A_KEY = 31;

  private record Flow(double bytes, double bytesASecond) {
    double seconds() {
      return bytes / bytesASecond;
    }
  }

  private HardwareLimit() {}

  static Figures of(HourRecord hour) {
    List<MachineRecord> all = hour.machines();
    Collection<List<MachineRecord>> hosts =
        all.stream().collect(Collectors.groupingBy(it -> it.host().name())).values();
    Flow disk =
        slowest(
            hosts,
            machines ->
                new Flow(
                    machines.stream()
                        .mapToDouble(it -> bytes(hour, it, Counter.WRITTEN_BYTES))
                        .sum(),
                    machines.getFirst().host().diskBytesASecond()));
    Flow network =
        slowest(
            hosts,
            machines ->
                new Flow(
                    bytes(hour, machines.getFirst(), Counter.HOST_SENT_BYTES),
                    machines.getFirst().host().networkBytesASecond()));
    double rows = (double) all.stream().mapToLong(it -> it.work(LoadPhase.READ)).sum();
    double keys = (double) all.stream().mapToLong(it -> it.work(LoadPhase.SEARCH)).sum();
    int cores = all.stream().mapToInt(MachineRecord::cores).sum();
    double computing = (rows * FLOOR_NANOS_A_ROW + keys * FLOOR_NANOS_A_KEY) / 1e9 / cores;
    return new Figures()
        .with("limit_s", Math.max(computing, Math.max(disk.seconds(), network.seconds())))
        .with("written_mb", disk.bytes() / 1e6)
        .with("disk_mb_s", disk.bytesASecond() / 1e6)
        .with("disk_s", disk.seconds())
        .with("sent_mb", network.bytes() / 1e6)
        .with("network_mb_s", network.bytesASecond() / 1e6)
        .with("network_s", network.seconds())
        .with("rows_million", rows / 1e6)
        .with("keys_million", keys / 1e6)
        .with("cores", cores)
        .with("cores_s", computing);
  }

  private static double bytes(HourRecord hour, MachineRecord machine, Counter counter) {
    return machine.rise(hour.command().start(), hour.command().exit(), counter);
  }

  private static Flow slowest(
      Collection<List<MachineRecord>> hosts, Function<List<MachineRecord>, Flow> flow) {
    return hosts.stream().map(flow).max(Comparator.comparingDouble(Flow::seconds)).orElseThrow();
  }

  /** Shows how the figures of {@link #of} make the limit. */
  static String arithmetic(Figures limit) {
    Function<String, String> of = name -> show(limit.get(name));
    return "disk %s MB / %s MB/s (dd) = %s s; network %s MB / %s MB/s = %s s; cores (%sM rows x %d ns + %sM keys x %d ns) / %s = %s s"
        .formatted(
            of.apply("written_mb"),
            of.apply("disk_mb_s"),
            of.apply("disk_s"),
            of.apply("sent_mb"),
            of.apply("network_mb_s"),
            of.apply("network_s"),
            of.apply("rows_million"),
            FLOOR_NANOS_A_ROW,
            of.apply("keys_million"),
            FLOOR_NANOS_A_KEY,
            of.apply("cores"),
            of.apply("cores_s"));
  }
}
