package dev.permacode.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuickRunTest {
  @Test
  void realNodesKeepThePromisesThroughFaults(@TempDir Path folder) throws Exception {
    Path report = folder.resolve("report");
    Process run =
        new ProcessBuilder("../../bin/faults", "run", "--quick")
            .redirectErrorStream(true)
            .redirectOutput(report.toFile())
            .start();
    try {
      assertThat(run.waitFor(Duration.ofMinutes(20))).as(Files.readString(report)).isTrue();
      assertThat(run.exitValue()).as(Files.readString(report)).isZero();
    } finally {
      run.descendants().forEach(ProcessHandle::destroyForcibly);
    }
  }
}
