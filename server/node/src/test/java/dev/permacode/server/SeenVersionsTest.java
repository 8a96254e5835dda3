package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Milestone;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Settlement;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.protocol.Tree;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.Codec;
import dev.permacode.storage.StoredFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that has seen a version keeps a catalog that has lost it from giving its codes again. */
class SeenVersionsTest {
  private static final long SEED = 7;

  private final StoppableClock clock = new StoppableClock();
  private final CompletableFuture<Envelope> firstRebase = new CompletableFuture<>();
  @TempDir Path folder;
  private Disk disk;
  private SoloNode node;
  private Permacode client;

  @BeforeEach
  void start() {
    disk = new CachelessDisk(folder);
    node = new SoloNode(folder, 256 << 20, disk, clock);
    node.listener =
        message -> {
          Envelope envelope = Envelope.decode(message);
          if (envelope.request() instanceof NodeRequest.Rebase) {
            firstRebase.complete(envelope);
          }
        };
    client = node.client(ClientOptions.defaults());
    client.create(
        "users", DictionaryOptions.defaults().withReplicas(1).withShards(1).withSeed(SEED));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aVersionIsWrittenDownWithoutWaitingForATimer() {
    var _ = firstRebase.thenRun(clock::stop);

    client.dictionary("users").load(Strings.of(List.of("first")));

    LocalNodes.await(() -> disk.list().contains("witness"));
  }

  @Test
  void aReplicaThatLacksTheVersionDoesNotAcknowledgeAnotherInItsPlace() throws IOException {
    client.dictionary("users").load(Strings.of(List.of("first")));
    emptyThePack();
    LocalNodes.await(() -> client.status().nodes().getFirst().replicasBehind() == 1);

    // What a leader and a writer would send if the catalog were back at version 0.
    NodeRequest.Rebase first = (NodeRequest.Rebase) firstRebase.join().request();
    long dictionary = first.dictionary();
    long attempt = first.staging().attempt() + 1;
    long[] runs = {7};
    Strings second = Strings.of(List.of("second"));
    int place = (int) KeyedHash.placeInRange(new KeyedHash(SEED, Long.SIZE).of(second, 0), 1);
    NodeRequest.Piece piece = new NodeRequest.Piece(0, 0, true, Packer.pack(second), place);
    send(new NodeRequest.Offer(dictionary, attempt, runs[0], first.parent(), List.of(piece)));
    LocalNodes.await(
        () ->
            send(
                        new NodeRequest.Stage(
                            dictionary, attempt, runs, Strikes.NONE, true, Optional.empty()))
                    instanceof Reply.Staged staged
                && staged.complete());
    StagingId staging = StagingId.of(attempt, runs);

    assertThat(
            send(
                new NodeRequest.Rebase(
                    dictionary, staging, 1, first.epoch(), first.parent(), Optional.empty())))
        .isInstanceOfSatisfying(
            Reply.Failure.class,
            refusal -> assertThat(refusal.message()).contains("has seen version 1"));
  }

  @Test
  void aLatePulseFromALostHistoryDoesNotHoldUpRepairs() throws IOException {
    client.dictionary("users").load(Strings.of(List.of("first")));
    long dictionary = ((NodeRequest.Rebase) firstRebase.join().request()).dictionary();
    Progress lost = new Progress(dictionary, new Head(9, 99, 7), 0, new long[0], false);
    CompletableFuture<Void> heeded = new CompletableFuture<>();
    CompletableFuture<Milestone.Verdict> trusted = new CompletableFuture<>();
    node.listener =
        message -> {
          if (Envelope.decode(message).request() instanceof NodeRequest.Pulse real
              && real.verdict().current().isPresent()) {
            trusted.complete(real.verdict());
          }
          if (Envelope.decode(message).request() instanceof CatalogRequest.History asked
              && LongStream.of(asked.versions()).anyMatch(version -> version == 9)) {
            heeded.complete(null);
          }
        };
    LocalNodes.await(trusted::isDone);
    Tree flat = new Tree(Tree.FAN_OUT, new int[0]);
    LocalNodes.await(
        () -> {
          send(
              new NodeRequest.Pulse(
                  List.of(SoloNode.ADDRESS),
                  List.of(lost),
                  flat,
                  List.of(),
                  trusted.join(),
                  false,
                  new int[0],
                  new int[0],
                  false,
                  false,
                  0,
                  Settlement.NONE));
          return heeded.isDone();
        });

    emptyThePack();

    // The repair gets as far as asking for the strings, of which there is no other copy.
    LocalNodes.await(() -> client.status().toString().contains("no running node has code 1"));
  }

  private void emptyThePack() throws IOException {
    String pack =
        disk.list().stream()
            .filter(name -> name.endsWith(StoredFile.SUFFIX))
            .findAny()
            .orElseThrow();
    Files.write(folder.resolve(pack), new byte[0]);
  }

  private Reply send(NodeRequest<?> request) {
    Envelope real = firstRebase.join();
    byte[] message = new Envelope(real.cluster(), real.node(), real.revision(), request).encode();
    return Codec.decode(Reply.class, node.call(SoloNode.ADDRESS, message).join());
  }

  private static final class StoppableClock implements Scheduler {
    private final Scheduler real = new SystemScheduler();
    private volatile @Nullable Long stoppedAt;

    void stop() {
      stoppedAt = real.nanoTime();
    }

    @Override
    public Instant now() {
      return real.now();
    }

    @Override
    public long nanoTime() {
      Long stopped = stoppedAt;
      return stopped == null ? real.nanoTime() : stopped;
    }

    @Override
    public long randomLong() {
      return real.randomLong();
    }

    @Override
    public int parallelism() {
      return real.parallelism();
    }

    @Override
    public void execute(Runnable task) {
      real.execute(task);
    }

    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
      return real.await(future, timeout);
    }
  }
}
