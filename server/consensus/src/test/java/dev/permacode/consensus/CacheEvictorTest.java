package dev.permacode.consensus;

import static dev.permacode.consensus.CacheEvictor.read;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AwaitToRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheEvictorTest {
  @Test
  void theLogClosesWhileItsEvictorWaitsForTheLock(@TempDir Path root) {
    assertTimeoutPreemptively(Duration.ofSeconds(60), () -> closeUnderTheEvictor(root));
  }

  private static void closeUnderTheEvictor(Path root) throws Exception {
    try (TestCluster cluster = TestCluster.started(root, 1, TestCluster.SMALL)) {
      while (cluster.node(0).leadingTerm() == 0) {
        Thread.sleep(10);
      }
      Object voter = read(cluster.node(0), "voter");
      var log = (RaftLogBase) ((RaftServer.Division) read(voter, "division")).getRaftLog();
      var evictor = (Thread) read(read(voter, "evictor"), "thread");
      var field = RaftLogBase.class.getDeclaredField("lock");
      field.setAccessible(true);
      var lock = (ReentrantReadWriteLock) field.get(log);
      // The evictor asks for the lock only when the cache is over its limit.
      Object cache = read(log, "cache");
      var limit = cache.getClass().getDeclaredField("maxCachedSegments");
      limit.setAccessible(true);
      limit.setInt(cache, -1);
      try (var _ = log.writeLock()) {
        while (!lock.hasQueuedThread(evictor)) {
          ((AwaitToRun) read(log, "cacheEviction")).signal();
          Thread.sleep(10);
        }
        log.close();
      }
    }
  }
}
