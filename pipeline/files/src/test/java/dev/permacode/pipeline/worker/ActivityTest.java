package dev.permacode.pipeline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ActivityTest {
  @Test
  void anotherJobsBytesHideNoStall(@TempDir Path folder) throws Exception {
    Activity idle = new Activity((_, _) -> new CompletableFuture<>());
    long before = idle.count();
    Files.write(folder.resolve("another-jobs"), new byte[2 << 20]);
    KnownIssue.expectFailure(
        "hung-worker-holds-the-only-batch", () -> assertThat(idle.count()).isEqualTo(before));
  }
}
