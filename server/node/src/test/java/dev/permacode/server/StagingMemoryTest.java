package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Contribution;
import dev.permacode.client.Crew;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Receipt;
import dev.permacode.client.RowStream;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.StoredFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Staging stays within the node's memory (R12), and recovers from a shortage. */
class StagingMemoryTest {
  private static final int HEAP_MIB = 512;
  private static final int SHARDS = 5;
  private static final int WRITERS = 500;
  private static final int ROWS_EACH = 500 * SHARDS;
  private static final String PREFIX = "x".repeat(490);

  @TempDir Path folder;

  /** Unlike a full heap, a lack of direct memory or of threads does not end the process. */
  @Test
  void stagingIsTriedAgainAfterMemoryOutsideTheHeapRanOut() {
    AtomicBoolean failed = new AtomicBoolean();
    Disk disk =
        new LocalDisk(folder) {
          @Override
          public File createBulk(String name) {
            if (!failed.getAndSet(true)) {
              throw new OutOfMemoryError("Cannot reserve direct buffer memory");
            }
            return create(name);
          }
        };
    try (SoloNode node = new SoloNode(folder, 256 << 20, disk, new SystemScheduler())) {
      Dictionary users =
          node.client(ClientOptions.defaults().withTimeout(Duration.ofSeconds(20)))
              .create("users", DictionaryOptions.defaults().withReplicas(1));

      assertThat(users.load(Strings.of(List.of("a", "b"))).result().size()).isEqualTo(2);
      assertThat(failed).isTrue();
    }
  }

  @Test
  void aLoadOfTooManyPiecesIsRefusedAndLeavesRoomForOthers() {
    try (SoloNode node = new SoloNode(folder, 32 << 20)) {
      Dictionary users =
          node.client(ClientOptions.defaults().withMemoryBytes(1 << 20))
              .create("users", DictionaryOptions.defaults().withReplicas(1).withShards(2048));
      Dictionary roomy = node.client(ClientOptions.defaults()).dictionary("users");
      Strings ids = ids(0, 1_500_000);

      assertThatThrownBy(() -> users.load(ids))
          .isInstanceOfSatisfying(
              PermacodeException.class, e -> assertThat(e.kind()).isEqualTo(Kind.INVALID))
          .hasMessageContaining("more pieces than a node has memory for");
      assertThat(roomy.load(ids).result().size()).isEqualTo(ids.count());
    }
  }

  @Test
  void manyLoadsOnASlowDiskMergeAFewShardsAtATime() {
    Scheduler scheduler = new SystemScheduler();
    SlowDisk disk = new SlowDisk(folder, scheduler);
    try (SoloNode node = new SoloNode(folder, 96 << 20, disk, scheduler)) {
      Dictionary users =
          node.client(ClientOptions.defaults())
              .create("users", DictionaryOptions.defaults().withReplicas(1).withShards(2));

      IntStream.range(0, 6)
          .mapToObj(load -> ids(load * 10_000, 10_000))
          .map(ids -> scheduler.fork(() -> users.load(ids)))
          .toList()
          .forEach(scheduler::join);

      assertThat(disk.packs.most.get()).isBetween(1, 2);
      assertThat(disk.indexes.most.get())
          .as("one for each shard's searches, and one for the upkeep")
          .isLessThanOrEqualTo(3);
      assertThat(users.load(ids(0, 1)).result().size()).isEqualTo(60_000);
    }
  }

  @Test
  void aCopyBringsNoMoreThanItAsksFor() {
    List<Reply.Extents> replies = new CopyOnWriteArrayList<>();
    try (SoloNode node = new SoloNode(folder, 96 << 20)) {
      Dictionary users =
          node.client(ClientOptions.defaults())
              .create("users", DictionaryOptions.defaults().withReplicas(1).withShards(1));
      node.listener =
          message -> {
            Envelope sent = Envelope.decode(message);
            if (sent.request() instanceof NodeRequest.Rebase rebase && replies.isEmpty()) {
              replies.add(copy(node, sent, rebase, 1000));
              replies.add(copy(node, sent, rebase, 1 << 20));
            }
          };
      users.load(ids(0, 10_000));
    }
    assertThat(replies).extracting(reply -> reply.extents().size()).containsExactly(0, 1);
    assertThat(replies).extracting(Reply.Extents::withheld).containsExactly(true, false);
  }

  private static Reply.Extents copy(
      SoloNode node, Envelope sent, NodeRequest.Rebase rebase, int maxBytes) {
    NodeRequest.Copy copy =
        new NodeRequest.Copy(
            rebase.dictionary(), rebase.staging(), new int[] {0}, new int[] {0}, maxBytes);
    byte[] message = new Envelope(sent.cluster(), sent.node(), sent.revision(), copy).encode();
    return Call.resultOf(node.call(SoloNode.ADDRESS, message).join());
  }

  private static Strings ids(int first, int count) {
    return Strings.of(IntStream.range(first, first + count).mapToObj(id -> "id-" + id).toList());
  }

  private static final class Waiting {
    final AtomicInteger now = new AtomicInteger();
    final AtomicInteger most = new AtomicInteger();
  }

  /** Counts the extents that wait for it, each of which has a merge's memory behind it. */
  private static final class SlowDisk extends LocalDisk {
    private static final int LEAST_EXTENT_BYTES = 8 << 10;

    final Waiting packs = new Waiting();
    final Waiting indexes = new Waiting();
    private final Scheduler scheduler;

    SlowDisk(Path folder, Scheduler scheduler) {
      super(folder);
      this.scheduler = scheduler;
    }

    @Override
    public File createBulk(String name) {
      return new ForwardingFile(create(name)) {
        @Override
        public void write(long position, byte[] from, int offset, int length) {
          if (length >= LEAST_EXTENT_BYTES) {
            Waiting waiting = name.contains(StoredFile.SUFFIX) ? packs : indexes;
            waiting.most.accumulateAndGet(waiting.now.incrementAndGet(), Math::max);
            scheduler.sleep(Duration.ofMillis(200));
            waiting.now.decrementAndGet();
          }
          super.write(position, from, offset, length);
        }
      };
    }
  }

  @Test
  void manyWritersWhoseStringsExceedTheHeapAreMergedOnManyCores()
      throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + HEAP_MIB + "m",
                "-XX:ActiveProcessorCount=8",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                StagingMemoryTest.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(child.waitFor()).as(output).isZero();
    assertThat(output).contains("Added " + WRITERS * ROWS_EACH + ".");
  }

  static void main(String[] args) {
    try (SoloNode node = new SoloNode(Path.of(args[0]), HEAP_MIB << 20)) {
      Dictionary users =
          node.client(ClientOptions.defaults())
              .create("users", DictionaryOptions.defaults().withReplicas(1).withShards(SHARDS));
      try (Load load = users.begin(LoadOptions.defaults())) {
        Writers writers = new Writers(users, load.ticket());
        System.out.println("Added " + load.commit(writers).added() + ".");
      }
    }
  }

  /** They keep nothing once they have delivered, so the heap is the node's. */
  private static final class Writers implements Crew {
    private final Dictionary users;
    private List<Receipt> receipts;

    Writers(Dictionary users, Ticket ticket) {
      this.users = users;
      this.receipts = contributeAll(ticket);
    }

    private List<Receipt> contributeAll(Ticket ticket) {
      List<Receipt> made = new ArrayList<>();
      for (int writer = 0; writer < WRITERS; writer++) {
        try (Contribution contribution = users.contribute(ticket, false)) {
          RowStream stream = contribution.newStream();
          IntStream ids = IntStream.range(writer * ROWS_EACH, (writer + 1) * ROWS_EACH);
          stream.add(Strings.of(ids.mapToObj(id -> PREFIX + (10_000_000 + id)).toList()));
          stream.end();
          made.add(contribution.deliver(ticket));
        }
      }
      return made;
    }

    @Override
    public List<Receipt> receipts() {
      return receipts;
    }

    @Override
    public void deliver(List<Receipt> astray, Ticket ticket) {
      receipts = contributeAll(ticket);
    }
  }
}
