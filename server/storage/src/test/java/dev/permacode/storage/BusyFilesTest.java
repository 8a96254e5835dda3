package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Disk;
import dev.permacode.testkit.InlineScheduler;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Long reads and merges, while small loads go on. */
class BusyFilesTest {
  private final Reference reference = new Reference(1, 64, 1);
  private final TestReplica replica = new TestReplica(reference, 1);
  private int loaded;

  private void load(int versions) {
    for (int version = 0; version < versions; version++) {
      TestReplica.load(numbered(loaded, loaded += 10), replica);
    }
  }

  private Compaction claim() {
    return Compaction.claim(
            replica.disk, replica.holdings, MergePolicy.DEFAULT, Long.MAX_VALUE, false, false)
        .orElseThrow();
  }

  @Test
  void aReaderKeepsItsOwnFilesOpenForAsLongAsItTakes() {
    load(1);
    long checked =
        replica.holdings.readers.over(
            replica.holdings.shard(0)::chain,
            chain -> {
              load(7);
              replica.tidy();
              assertThat(replica.holdings.files()).hasSize(1);
              assertThat(replica.disk.openFiles).as("two handles for each file").isEqualTo(4);
              return replica.holdings.checks().verify(chain, 10);
            });

    replica.sweep();
    assertThat(checked).isEqualTo(10);
    assertThat(replica.disk.openFiles).isEqualTo(2);
  }

  @Test
  void newerFilesAreMergedBesideARunningMerge() {
    load(8);
    Compaction slow = claim();
    assertThat(replica.merge()).isFalse();

    load(8);
    replica.tidy();
    assertThat(replica.disk.list()).hasSize(9);

    slow.run(new InlineScheduler(2), _ -> {});
    replica.sweep();
    assertThat(replica.disk.list()).hasSize(2);
    replica.assertAnswers(reference.head());
  }

  @Test
  void smallFilesBetweenFullOnesAreStrandedAndNoOthers() {
    MergePolicy policy = new MergePolicy(2_000, 640);
    for (int pair = 0; pair < 3; pair++) {
      load(1);
      TestReplica.load(numbered(loaded, loaded += 5_000), replica);
    }
    load(1);
    assertThat(replica.holdings.claimMerge(policy, Long.MAX_VALUE, false, true)).isEmpty();
    assertThat(replica.holdings.strandedSlabs(policy)).isEqualTo(3);

    load(1);
    TestReplica.load(numbered(loaded, loaded += 5_000), replica);
    assertThat(replica.holdings.strandedSlabs(policy)).isEqualTo(3);
    assertThat(replica.holdings.claimMerge(policy, Long.MAX_VALUE, false, true)).isPresent();
  }

  @Test
  void aMergeOutlivesItsShards() {
    load(8);
    Compaction slow = claim();
    replica.holdings.place(new int[0]);
    replica.holdings.release(0);
    replica.sweep();

    slow.run(new InlineScheduler(2), _ -> {});
    replica.sweep();
    assertThat(replica.disk.list()).isEmpty();
    assertThat(replica.disk.openFiles).isZero();
  }

  /** The scheduler waits out a limit on threads, and a bare thread would end the node. */
  @Test
  void aBulkFileTakesItsThreadsFromTheScheduler(@TempDir Path folder) {
    AtomicInteger started = new AtomicInteger();
    InlineScheduler threads =
        new InlineScheduler() {
          @Override
          public void execute(Runnable task) {
            started.incrementAndGet();
            task.run();
          }
        };
    byte[] bytes = new byte[9 << 20];
    try (Disk.File file = new DirectDisk(folder, 64 << 20, threads).createBulk("a")) {
      file.write(0, bytes, 0, bytes.length);
      assertThat(started.getAndSet(0)).as("to store blocks").isPositive();
      file.sync();
    }
  }
}
