package dev.permacode.cli.commands;

import dev.permacode.cli.support.Invocation;
import dev.permacode.cli.support.Size;
import dev.permacode.pipeline.tasks.Pipeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How much memory a command may use, and where the rest goes. */
final class MemoryOptions {
  /** Only checked here: the launcher has sized the JVM by it. */
  @Option(names = "--memory", paramLabel = "SIZE", description = "This process's whole budget.")
  @Nullable Size size;

  @Option(
      names = "--spill-dir",
      paramLabel = "DIR",
      description = "For what doesn't fit in memory. Default: the temporary folder.")
  @Nullable Path spillFolder;

  private final Invocation invocation = Invocation.current();
  private @Nullable Pipeline pipeline;

  /** For this process's one task. */
  Pipeline pipeline() throws IOException {
    if (pipeline == null) {
      pipeline = new Pipeline(Runtime.getRuntime().maxMemory(), spillFolder());
    }
    return pipeline;
  }

  Path spillFolder() throws IOException {
    return spillFolder == null
        ? invocation.caller().temporaryFolder()
        : Files.createDirectories(spillFolder);
  }
}
