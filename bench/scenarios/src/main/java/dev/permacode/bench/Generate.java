package dev.permacode.bench;

import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The generator on its own. */
@Command(name = "generate", description = "Write the base dictionary or an hour as files.")
final class Generate implements Callable<Integer> {
  @Option(names = "--out", required = true, description = "The folder to write.")
  private Path out = Path.of("");

  @Option(names = "--count", description = "Print how many distinct ids are new and returning.")
  private boolean count;

  @Option(
      names = "--returned-earlier",
      arity = "2",
      paramLabel = "HOURS",
      description =
          "In place of a steady hour: the ids that came back from so many hours before it, until so many.")
  private int[] hoursAgo = {};

  @Spec private CommandSpec spec = CommandSpec.create();

  @Mixin private HourOptions options = new HourOptions();

  @Override
  public Integer call() throws IOException {
    Traffic traffic = options.traffic();
    Traffic.Arrivals hour = traffic.numberedHour(options.baseSize(), options.hour, options.rival);
    Rows rows =
        hoursAgo.length == 0
            ? hour.rows()
            : traffic.returnedEarlier(hour.firstId(), hoursAgo[0], hoursAgo[1]);
    new Input(rows, options.format, out).write(traffic, options.share);
    if (count) {
      long fresh = hour.rows().idLimit() - hour.firstId();
      long all = LongStream.range(0, hour.rows().count()).map(hour.unshuffled()).distinct().count();
      spec.commandLine().getOut().printf("{\"new\":%d,\"returning\":%d}%n", fresh, all - fresh);
    }
    return 0;
  }
}
