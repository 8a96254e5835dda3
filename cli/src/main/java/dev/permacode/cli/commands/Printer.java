package dev.permacode.cli.commands;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.cli.support.Caller;
import dev.permacode.cli.support.Invocation;
import dev.permacode.cli.support.StandardOutputException;
import dev.permacode.cli.support.Terminal;
import dev.permacode.pipeline.support.Json;
import java.io.IOException;
import java.io.OutputStream;
import picocli.CommandLine.Option;

/** Prints a command's result for people or, with {@code --json}, for programs. */
final class Printer {
  @Option(names = "--json", description = "Print the result as JSON.")
  boolean json;

  private final Caller caller = Invocation.current().caller();
  private OutputStream out = caller.output();

  /** Keeps standard output for the data. */
  void useStandardError() {
    out = caller.error();
  }

  void print(Object result, String text) {
    write((json ? Json.of(result) : Terminal.lines(text)) + "\n");
  }

  /** For part of a long result, whose names are fit for a terminal already. */
  void write(String text) {
    try {
      out.write(text.getBytes(UTF_8));
    } catch (IOException e) {
      // A count that was never written must not look done.
      throw new StandardOutputException(e);
    }
  }
}
