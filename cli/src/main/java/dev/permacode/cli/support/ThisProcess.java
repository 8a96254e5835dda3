package dev.permacode.cli.support;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;

/** The caller of a command that runs in the process that the user started. */
final class ThisProcess implements Caller {
  @Override
  public void copyInput(OutputStream to) throws IOException {
    Pipes.copyInput(to);
  }

  @Override
  public OutputStream output() {
    return Pipes.output(FileDescriptor.out);
  }

  @Override
  public OutputStream error() {
    return new FileOutputStream(FileDescriptor.err);
  }

  @Override
  public PrintStream messages() {
    return System.err;
  }

  @Override
  public boolean hasTerminal() {
    return Boolean.getBoolean("permacode.terminal");
  }

  @Override
  public Path temporaryFolder() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  @Override
  public boolean askedToStop() {
    return Signals.askedToStop();
  }
}
