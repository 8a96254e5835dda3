package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Contribution;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Loaded;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.Codec;
import dev.permacode.net.NettyTransport;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only a writer that is sure that it committed nothing may fail with another kind than unknown. */
class OutcomeTest {
  @TempDir Path folder;
  private LocalNodes nodes;
  private final NettyTransport network = new NettyTransport(1);

  @BeforeEach
  void start() {
    nodes = new LocalNodes(folder, 3);
    nodes.client().create("users");
  }

  @AfterEach
  void stop() {
    network.close();
    nodes.close();
  }

  private Dictionary users(Transport transport, Disk spill, ClientOptions options) {
    return Permacode.over(
            new SystemScheduler(), transport, spill, List.of(nodes.address(0)), options)
        .dictionary("users");
  }

  @Test
  void aWriterThatIsInterruptedWhileItRejoinsCannotWithdraw() {
    AtomicBoolean begun = new AtomicBoolean();
    CompletableFuture<Boolean> rejoining = new CompletableFuture<>();
    Transport abortedAndThenSilent =
        (to, bytes) ->
            switch (Envelope.decode(bytes).request()) {
              case CatalogRequest.Report _ ->
                  CompletableFuture.completedFuture(
                      Codec.encode(Reply.class, new LoadState.Stopped(false, 0)));
              case CatalogRequest.Begin _ when begun.get() -> {
                rejoining.complete(true);
                yield new CompletableFuture<>();
              }
              default -> network.call(to, bytes);
            };
    Dictionary users = users(abortedAndThenSilent, new LocalDisk(folder), ClientOptions.defaults());

    try (Load load = users.begin(LoadOptions.defaults())) {
      begun.set(true);
      rejoining.join();
      Thread.currentThread().interrupt();
      PermacodeException failure = catchThrowableOfType(PermacodeException.class, load::commit);

      assertThat(Thread.interrupted()).isTrue();
      assertThat(failure.kind()).isEqualTo(Kind.OUTCOME_UNKNOWN);
    }
  }

  @Test
  void threadsThatOutliveAnInterruptedCommitCannotCommitPartOfIt() {
    nodes.client().create("three", DictionaryOptions.defaults().withShards(3));
    Strings values =
        Strings.of(IntStream.range(0, 1_200_000).mapToObj(id -> "user-" + id).toList());
    Interrupting transport = new Interrupting(Thread.currentThread());
    Dictionary three =
        Permacode.over(
                new SystemScheduler(2),
                transport,
                new LocalDisk(folder),
                List.of(nodes.address(0)),
                ClientOptions.defaults().withMemoryBytes(128 << 20))
            .dictionary("three");

    try (Load load = three.begin(LoadOptions.defaults().withId("hour"))) {
      RowStream stream = load.newStream();
      stream.add(values);
      stream.end();
      assertThat(transport.ownNode)
          .as("the rows fit in one wave, which the commit sends")
          .isNotDone();
      PermacodeException failure = catchThrowableOfType(PermacodeException.class, load::commit);

      assertThat(Thread.interrupted()).isTrue();
      assertThat(failure.kind()).isEqualTo(Kind.OUTCOME_UNKNOWN);
    }

    Loaded again = nodes.client().dictionary("three").load("hour", values);
    assertThat(again.result().size()).isEqualTo(1_200_000);
  }

  /**
   * Interrupts a writer that has served one node itself and waits for its threads for the others.
   * Those nodes get nothing until it withdraws, and the withdrawal is lost.
   */
  private final class Interrupting implements Transport {
    private final Thread writer;
    private final CompletableFuture<Address> ownNode = new CompletableFuture<>();
    private final CompletableFuture<Address> withdrawn = new CompletableFuture<>();
    private final AtomicBoolean interrupted = new AtomicBoolean();

    Interrupting(Thread writer) {
      this.writer = writer;
    }

    @Override
    public CompletableFuture<byte[]> call(Address to, byte[] bytes) {
      Request<?> request = Envelope.decode(bytes).request();
      if (request instanceof CatalogRequest.Withdraw) {
        withdrawn.complete(to);
        return new CompletableFuture<>();
      }
      if (!(request instanceof NodeRequest.Offer offer)) {
        return network.call(to, bytes);
      }
      if (Thread.currentThread().equals(writer)) {
        ownNode.complete(to);
      }
      if (offer.pieces().getLast().last() && !interrupted.getAndSet(true)) {
        CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS).execute(writer::interrupt);
      }
      return ownNode
          .thenCompose(own -> own.equals(to) ? ownNode : withdrawn)
          .thenCompose(_ -> network.call(to, bytes));
    }
  }

  @Test
  void aWaveThatRanOutOfMemoryKeepsTheLoadFromCommitting() {
    AtomicBoolean failed = new AtomicBoolean();
    Transport failingOnce =
        (to, bytes) -> {
          if (Envelope.decode(bytes).request() instanceof NodeRequest.Offer
              && !failed.getAndSet(true)) {
            throw new OutOfMemoryError();
          }
          return network.call(to, bytes);
        };
    Dictionary users =
        users(
            failingOnce, new LocalDisk(folder), ClientOptions.defaults().withMemoryBytes(1 << 20));

    try (Load load = users.begin(LoadOptions.defaults())) {
      RowStream stream = load.newStream();
      Strings rows = Strings.of(IntStream.range(0, 50_000).mapToObj(id -> "u" + id).toList());
      assertThatThrownBy(() -> stream.add(rows)).isInstanceOf(OutOfMemoryError.class);
      stream.end();

      assertThatThrownBy(load::commit).hasMessageContaining("rows were lost");
    }
    assertThat(users.latest().version()).isZero();
  }

  @Test
  void rowsThatAnInterruptDroppedKeepTheLoadFromCommitting() {
    CompletableFuture<Boolean> sending = new CompletableFuture<>();
    CompletableFuture<Boolean> mayGoOn = new CompletableFuture<>();
    Transport holdingOffers =
        (to, bytes) -> {
          if (Envelope.decode(bytes).request() instanceof NodeRequest.Offer) {
            sending.complete(true);
            mayGoOn.join();
          }
          return network.call(to, bytes);
        };
    Dictionary users =
        users(
            holdingOffers,
            new LocalDisk(folder),
            ClientOptions.defaults().withMemoryBytes(1 << 20));

    try (Load load = users.begin(LoadOptions.defaults())) {
      RowStream large = load.newStream();
      CompletableFuture<?> filled =
          CompletableFuture.runAsync(
              () -> {
                large.add(Strings.of(IntStream.range(0, 50_000).mapToObj(id -> "u" + id).toList()));
                large.end();
              });
      sending.join();
      RowStream small = load.newStream();
      small.add(Strings.of(List.of("waits for the other stream's wave")));
      Thread.currentThread().interrupt();
      assertThatThrownBy(small::end).hasMessageContaining("interrupted");
      assertThat(Thread.interrupted()).isTrue();
      mayGoOn.complete(true);
      filled.exceptionally(_ -> null).join();

      assertThatThrownBy(
              () -> {
                small.end();
                large.end();
                load.commit();
              })
          .hasMessageContaining("interrupted");
    }
    assertThat(users.latest().version()).isZero();
  }

  @Test
  void codesThatCannotBeReadBackAreNoRefusal() {
    assertUnreadCodesAreNoRefusal((users, values) -> users.load("hour", values));
  }

  @Test
  void norAreThoseOfAStream() {
    assertUnreadCodesAreNoRefusal(
        (users, values) -> {
          try (Load load = users.begin(new LoadOptions("hour", 0, 1, true))) {
            RowStream stream = load.newStream();
            stream.add(values);
            stream.end();
            load.commit();
            assertThatThrownBy(() -> stream.nextCodes(1)).isInstanceOf(PermacodeException.class);
            stream.nextCodes(values.count());
          }
        });
  }

  @Test
  void norAreThoseOfAContribution() {
    assertUnreadCodesAreNoRefusal(
        (users, values) -> {
          try (Load load = users.begin(new LoadOptions("hour", 0, 1, true));
              Contribution task = users.contribute(load.ticket(), true)) {
            RowStream stream = task.newStream();
            stream.add(values);
            stream.end();
            load.commit(new CrewTest.Members(new CrewTest.Member(task, stream)));
            task.fetchCodes(load.ticket());
            stream.nextCodes(values.count());
          }
        });
  }

  private void assertUnreadCodesAreNoRefusal(BiConsumer<Dictionary, Strings> load) {
    Disk failingAfterTheCommit =
        new LocalDisk(folder) {
          @Override
          public File create(String name) {
            return new UnreadableForCodes(super.create(name));
          }
        };
    Dictionary users =
        users(network, failingAfterTheCommit, ClientOptions.defaults().withMemoryBytes(1 << 20));
    Strings values = Strings.of(IntStream.range(0, 200_000).mapToObj(id -> "user-" + id).toList());

    PermacodeException failure =
        catchThrowableOfType(PermacodeException.class, () -> load.accept(users, values));

    assertThat(users.latest().size()).isEqualTo(200_000);
    assertThat(failure.kind()).isEqualTo(Kind.OUTCOME_UNKNOWN);
    assertThat(failure).message().containsOnlyOnce("did commit, as version 1");
  }

  private static final class UnreadableForCodes extends ForwardingFile {
    UnreadableForCodes(Disk.File file) {
      super(file);
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      if (StackWalker.getInstance()
          .walk(all -> all.anyMatch(at -> at.getMethodName().equals("nextCodes")))) {
        throw PermacodeException.damaged("The disk failed.");
      }
      super.read(position, into, offset, length);
    }
  }
}
