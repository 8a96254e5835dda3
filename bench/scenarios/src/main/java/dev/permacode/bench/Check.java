package dev.permacode.bench;

import dev.permacode.bench.check.ShareCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** One machine's part of a check that {@link Tally} completes. */
@Command(
    name = "check",
    description = "Check one share's codes, and print a line for tally. Only tally can say pass.")
final class Check implements Callable<Integer> {
  @Option(names = "--codes", required = true, description = "The load's --out, with --codes-only.")
  private Path codes = Path.of("");

  @Option(names = "--ledger", required = true, description = "This share's folder, for all hours.")
  private Path ledger = Path.of("");

  @Mixin private HourOptions options = new HourOptions();
  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    long residue =
        new ShareCheck(
                options.traffic(),
                options.baseSize(),
                options.hour,
                options.rival,
                options.share,
                ledger)
            .residue(options.in(codes));
    spec.commandLine()
        .getOut()
        .printf(
            "hour %s rival %s part %s residue %016x%n",
            options.hour, options.rival, options.share, residue);
    return 0;
  }
}
