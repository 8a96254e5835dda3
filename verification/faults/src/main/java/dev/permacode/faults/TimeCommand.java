package dev.permacode.faults;

import dev.permacode.faults.check.RecordFormat;
import dev.permacode.faults.check.Timings;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.trials.Plan;
import dev.permacode.faults.trials.TimedZones;
import dev.permacode.faults.trials.Trial;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "time", description = "Time clients while a zone fails, and check their answers.")
final class TimeCommand implements Callable<Integer> {
  @Option(names = "--nodes", description = "In three zones. The first three or five vote.")
  int nodes = 3;

  @Option(
      names = "--only",
      paramLabel = "STORY",
      split = ",",
      description = "Just these, of ${COMPLETION-CANDIDATES}.")
  List<TimedZones> stories = List.of(TimedZones.values());

  @Option(names = "--seed", description = "Chooses the strings.")
  long seed = 1;

  @Option(names = "--keep", description = "Keep the files of a clean trial too.")
  boolean keep;

  @Override
  public Integer call() throws IOException {
    Path folder = Files.createTempDirectory("permacode-faults-").toRealPath();
    Trial.run(Plan.timed(nodes, stories), Faults.permacode(), folder, seed);
    Path record = folder.resolve(Trial.RECORD);
    boolean clean = new Verdict().judge(record);
    System.out.print(new Timings(RecordFormat.read(record)).table());
    if (clean && !keep) {
      Folders.delete(folder);
    }
    return clean ? 0 : 1;
  }
}
