package dev.permacode.cli.commands;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.cli.support.StandardOutputException;
import dev.permacode.cli.support.Terminal;
import dev.permacode.pipeline.support.Json;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import picocli.CommandLine.Option;

/** Prints a command's result for people or, with {@code --json}, for programs. */
final class Printer {
  @Option(names = "--json", description = "Print the result as JSON.")
  boolean json;

  private FileDescriptor out = FileDescriptor.out;

  /** Keeps standard output for the data. */
  void useStandardError() {
    out = FileDescriptor.err;
  }

  void print(Object result, String text) {
    String line = (json ? Json.of(result) : Terminal.lines(text)) + "\n";
    try {
      // Not System.out, which hides errors: a count that was never written must not look done.
      new FileOutputStream(out).write(line.getBytes(UTF_8));
    } catch (IOException e) {
      throw new StandardOutputException(e);
    }
  }
}
