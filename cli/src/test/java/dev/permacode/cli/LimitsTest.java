package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.support.Exit;
import dev.permacode.testkit.Cli;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command keeps to the cores and the memory that it may use, and ends if it runs out. */
final class LimitsTest {
  @TempDir Path folder;

  @Test
  void aBudgetLimitsTheCoresWhateverOpenMpIsTold() throws Exception {
    String log =
        Cli.in(folder)
            .with("OMP_NUM_THREADS", 1)
            .with("PERMACODE_JAVA_OPTS", "-Xlog:gc+init:stdout")
            .run("count", "--memory", "64m", "--help")
            .succeeded()
            .out();
    assertThat(log).contains("total, 1 available");
  }

  @Test
  void aContainersLimitsCountInsteadOfTheHosts() throws Exception {
    // Both versions of control groups, since the machine decides which is read.
    write("cpu.max", "150000 100000");
    write("cpu/cpu.cfs_quota_us", "150000");
    write("cpu/cpu.cfs_period_us", "100000");
    write("memory.max", "1073741824");
    write("memory/memory.limit_in_bytes", "1073741824");
    String script =
        """
        source "$0/bin/lib/limits.sh"; source "$0/bin/lib/jvm-flags.sh"
        CONTROL_GROUPS=$PWD; nproc() { echo 64; }
        choose_jvm_flags "$@"; echo "$usable_cores cores ${jvm_flags[*]}"
        """;
    Cli flags = Cli.in(folder).launchedBy("bash", "-euc", script, Cli.CHECKOUT);
    assertThat(flags.run("load", "--memory", "3g").succeeded().out())
        .startsWith("2 cores")
        .doesNotContain("ActiveProcessorCount");
    write("cpu.max", "max 100000");
    write("cpu/cpu.cfs_quota_us", "-1");
    assertThat(flags.run("decode").succeeded().out())
        .startsWith("64 cores")
        .contains("-XX:MaxNewSize=256m");
  }

  private void write(String name, String line) throws Exception {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), line + "\n");
  }

  @ParameterizedTest
  @CsvSource({"open, 1", "committed, 3"})
  void aThreadThatRunsOutOfMemoryEndsTheCommand(String load, int status) throws Exception {
    Cli.in(folder)
        .launchedBy(
            Path.of(System.getProperty("java.home"), "bin/java"),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            WaitsForADeadThread.class.getName())
        .run(load)
        .failed(status, "Out of memory");
  }

  static final class WaitsForADeadThread {
    public static void main(String[] args) {
      Exit exit = new Exit();
      exit.after(
          () -> {
            if (args[0].equals("committed")) {
              exit.loadCommitted("hour", "version 1");
            }
            CompletableFuture<Integer> length = new CompletableFuture<>();
            new Thread(() -> length.complete(new long[Integer.MAX_VALUE].length)).start();
            return length.join();
          });
    }
  }
}
