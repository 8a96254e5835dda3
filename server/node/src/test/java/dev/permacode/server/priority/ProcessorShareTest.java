package dev.permacode.server.priority;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessorShareTest {
  @ParameterizedTest
  @CsvSource({
    // Sessions.
    "7, 1, 1:cpu:/, none, 7, true",
    "7, 1, 0::/a/b, none, 7, true",
    "3, 1, 0::/a/b, none, 7, false",
    "7, 0, 0::/a/b, none, 7, false",
    // A service or a container, alone or not, and one that shares its slice's weight.
    "3, 0, 0::/a/b, a/b, 7, true",
    "3, 0, 0::/, '', 7, true",
    "7, 1, 0::/, '', 7 8, false",
    "7, 1, 0::/a/b, a, 7, false",
    "3, 0, '4:cpu,cpuacct:/a', cpu/a, 7, true",
    "7, 1, '4:cpu,cpuacct:/a', cpu/a, 7 8, false"
  })
  void aShareIsOwnOnlyIfNoOtherProgramIsInIt(
      int session,
      int autogroup,
      String membership,
      String weighted,
      String members,
      boolean own,
      @TempDir Path root)
      throws IOException {
    write(root.resolve("proc/self/stat"), "7 (a) b) S 1 7 " + session + " 0 -1");
    write(root.resolve("proc/self/cgroup"), membership);
    write(root.resolve("proc/sys/kernel/sched_autogroup_enabled"), autogroup + "\n");
    Path group = root.resolve("sys/fs/cgroup").resolve(weighted);
    write(group.resolve("cpu.weight"), "100");
    write(group.resolve("cgroup.procs"), members.replace(' ', '\n'));

    assertThat(ProcessorShare.isOwn(root)).isEqualTo(own);
  }

  @Test
  void anotherSystemHasNone(@TempDir Path root) {
    assertThat(ProcessorShare.isOwn(root)).isFalse();
  }

  private static void write(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }
}
