package dev.permacode.pipeline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus.WorkerStatus;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.net.NettyTransport;
import dev.permacode.pipeline.support.IdleHeap;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.worker.Team.Member;
import dev.permacode.store.LocalFile;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A worker leaves its jobs while its disk hangs, however busy its process is. */
@Timeout(60)
final class HungDiskTest {
  @TempDir Path folder;

  @Test
  void aWorkerLeavesWhileItsProbeHangsThoughAnotherJobMovesBytes() throws Exception {
    Semaphore disk = new Semaphore(1);
    DiskProbe probe =
        new DiskProbe(
            "spill folder",
            Duration.ofSeconds(1),
            () -> {
              disk.acquireUninterruptibly();
              disk.release();
            });
    Worker.Settings settings =
        new Worker.Settings(
            "w",
            new Address("127.0.0.1", 0),
            PortSecurity.LOOPBACK_ONLY,
            List.of(),
            ClientOptions.defaults().withSpillFolder(folder),
            new Roots(List.of(new LocalFile(folder)), List.of(), List.of()),
            256 << 20);
    try (Worker worker = new Worker(settings, new IdleHeap(), probe, System.Logger.Level.INFO);
        NettyTransport ports = new NettyTransport(1);
        Permacode client = Permacode.connect(ports, List.of(), ClientOptions.defaults());
        Team team =
            Team.ofAny(
                List.of(
                    new WorkerStatus("w", worker.address().toString(), true, List.of(), List.of())),
                client.context(),
                List::of)) {
      Member member = team.members.getFirst();
      while (!member.isReady()) {
        team.awaitNews();
      }

      disk.acquire();
      while (member.trouble() == null) {
        Files.write(folder.resolve("another-jobs"), new byte[2 << 20]);
        team.awaitNews();
      }
      assertThat(member.isReady()).isFalse();
      assertThat(member.whyNotReady()).hasMessageContaining("spill folder hangs");

      disk.release();
      while (!member.isReady()) {
        team.awaitNews();
      }
    }
  }

  /** Opening a pipe that has no writer hangs, as opening a file on a dead disk does. */
  @Test
  void aJobThatWaitsForItsRootStandsStillThoughAnotherJobMovesBytes() throws Exception {
    Path hung = folder.resolve("hung");
    assertThat(new ProcessBuilder("mkfifo", hung.toString()).start().waitFor()).isZero();
    Guard guard =
        new Roots(List.of(new LocalFile(folder)), List.of(), List.of()).guardFor(Limits.NONE, 0);
    WatchedTransport job = new WatchedTransport((_, _) -> new CompletableFuture<>(), guard.waits);
    Parallel.Pending<SeekableByteChannel> opening =
        Parallel.start(guard.locate(hung.toString())::open);

    while (movesWithAnotherJob(job)) {
      Thread.sleep(10);
    }
    assertThat(movesWithAnotherJob(job)).isFalse();

    Files.newOutputStream(hung).close();
    opening.get().close();
    assertThat(movesWithAnotherJob(job)).isTrue();
  }

  private boolean movesWithAnotherJob(WatchedTransport job) throws IOException {
    long before = job.count();
    Files.write(folder.resolve("another-jobs"), new byte[2 << 20]);
    return job.count() != before;
  }

  @Test
  void aJobIsHeldOnlyToTheRootsThatItHasUsed() throws Exception {
    Path used = Files.createDirectory(folder.resolve("used")).toRealPath();
    Path other = Files.createDirectory(folder.resolve("other"));
    Roots roots =
        new Roots(List.of(new LocalFile(used), new LocalFile(other)), List.of(), List.of());
    Guard guard = roots.guardFor(Limits.NONE, 0);

    guard.locate(used.resolve("hour=7").toString());

    assertThat(guard.usedRoots).containsExactly(used.toString());
  }
}
