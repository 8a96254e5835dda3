package dev.permacode.bench;

import dev.permacode.bench.timeline.HourRecord;
import dev.permacode.bench.timeline.TimeTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The timeline's analysis alone, of records that may come from many hosts. */
@Command(name = "merge-timelines", description = "Print timeline's table from its --records.")
final class MergeTimelines implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(arity = "1..*", paramLabel = "<hour>", description = "A folder for each hour.")
  private List<Path> folders = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    List<HourRecord> hours = new ArrayList<>();
    for (Path folder : folders) {
      hours.add(HourRecord.read(folder));
    }
    spec.commandLine().getOut().println(new TimeTable(hours));
    return 0;
  }
}
