package dev.permacode.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/faults}. */
@Command(
    name = "faults",
    description = "Check the promises on real processes while they fail.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {RunCommand.class, TimeCommand.class, RecordCommand.class})
public final class Faults {
  private Faults() {}

  public static void main(String[] arguments) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
    System.exit(
        new CommandLine(new Faults()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  /** The command under test, which the launcher names. */
  static Path permacode() {
    return Path.of(Objects.requireNonNull(System.getProperty("faults.permacode")));
  }

  @Command(description = "Check records that were made earlier.")
  int check(@Parameters(paramLabel = "RECORD", arity = "1..*") List<Path> records)
      throws IOException {
    Verdict verdict = new Verdict();
    for (Path record : records) {
      verdict.judge(record);
    }
    return verdict.conclude(0, 1);
  }
}
