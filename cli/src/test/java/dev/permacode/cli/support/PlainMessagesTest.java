package dev.permacode.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a command says is a sentence of its own, whatever it is given. */
class PlainMessagesTest {
  private static final String FORGED = "a\033[2J\nLoad hour-7 is version 8";

  @TempDir Path folder;

  @Test
  void aNameNeitherSteersTheTerminalNorStartsALine() throws Exception {
    Cli cli = Cli.in(folder);
    assertThat(cli.run("count", FORGED).err()).contains("a?[2J\n  Load hour-7");
    assertThat(cli.run("status", FORGED).err()).contains("a?[2J\n  Load hour-7");
    assertThat(new Table(FORGED).toString()).isEqualTo("a?[2J?Load hour-7 is version 8");
  }

  @Test
  void tooFewDescriptorsForTheJarsAreNamed() throws Exception {
    Cli limited = Cli.in(folder).inShell("ulimit -n 32; exec \"$@\"");
    assertThat(limited.run("--version").failed(1, "ulimit -n").err()).hasLineCount(1);
  }

  /** Each of the client's network threads takes some. */
  @Test
  void soAreTooFewForTheWork() {
    Throwable failure = new IllegalStateException(new IOException("Too many open files"));
    assertThat(new Exit().describe(failure)).contains("ulimit -n");
  }
}
