package dev.permacode.bench;

import dev.permacode.bench.lab.DiskTrial;
import dev.permacode.bench.lab.LoopbackTrial;
import dev.permacode.bench.lab.PinnedMachine;
import dev.permacode.bench.lab.Proc;
import dev.permacode.bench.timeline.HourRecord;
import dev.permacode.bench.timeline.MachineRecord;
import dev.permacode.bench.timeline.MachineWatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The timeline's recorder alone, for one of many real machines. */
@Command(
    name = "record-timeline",
    description = "Record this machine's next loads, for merge-timelines.")
final class RecordTimeline implements Callable<Integer> {
  private static final long TRIAL_BYTES = 64 << 20;

  /** Longer than any machine waits for the last one, and shorter than the time between loads. */
  private static final double SECONDS_AFTER_A_LOAD = 2;

  @Option(names = "--name", required = true, description = "This machine's, in the table.")
  private String name = "";

  @Option(names = "--pid", split = ",", required = true, description = "Its node's and worker's.")
  private List<Long> pids = new ArrayList<>();

  @Option(names = "--log", split = ",", required = true, description = "Theirs, with phases.")
  private List<Path> logs = new ArrayList<>();

  @Option(names = "--dir", required = true, description = "A folder on its node's disk.")
  private Path folder = Path.of("");

  @Option(names = "--records", required = true, description = "Gets a folder hour-N for each.")
  private Path records = Path.of("");

  @Option(names = "--first-hour", required = true, description = "The next load's number.")
  private int firstHour;

  @Option(names = "--last-hour", required = true, description = "It ends after that one.")
  private int lastHour;

  @Override
  public Integer call() throws IOException {
    List<ProcessHandle> processes =
        pids.stream()
            .map(
                pid ->
                    ProcessHandle.of(pid)
                        .orElseThrow(() -> new BenchException("No process " + pid + ".")))
            .toList();
    PinnedMachine machine = new PinnedMachine(name, Proc.allowedCores(), processes, logs);
    MachineRecord.Host host =
        new MachineRecord.Host(
            name,
            1e6 * DiskTrial.run(folder.resolve("trial"), TRIAL_BYTES).get(DiskTrial.WRITING),
            LoopbackTrial.bytesASecond(1, TRIAL_BYTES));
    List<MachineRecord> loads;
    try (MachineWatch watch = new MachineWatch(machine, host)) {
      loads = watch.recordLoads(lastHour - firstHour + 1, SECONDS_AFTER_A_LOAD);
    }
    for (int i = 0; i < loads.size(); i++) {
      HourRecord.write(loads.get(i), records.resolve("hour-" + (firstHour + i)));
    }
    return 0;
  }
}
