package dev.permacode.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The generator on its own. */
@Command(name = "generate", description = "Write the base dictionary or an hour as files.")
final class Generate implements Callable<Integer> {
  @Option(names = "--out", required = true, description = "The folder to write.")
  private Path out = Path.of("");

  @Mixin private HourOptions options = new HourOptions();

  @Override
  public Integer call() throws IOException {
    options.in(out).write(options.traffic(), options.share);
    return 0;
  }
}
