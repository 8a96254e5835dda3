package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Contribution;
import dev.permacode.client.Crew;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Receipt;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.CatalogClient;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Spelling;
import dev.permacode.core.values.Spelling.Family;
import dev.permacode.core.values.Spelling.Style;
import dev.permacode.core.values.Spellings;
import dev.permacode.core.values.ValueKind;
import dev.permacode.net.NettyTransport;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client sends and keeps, with something done just before one of its requests. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WatchedClientTest {
  private final NettyTransport network = new NettyTransport(1, null);
  private final AtomicLong bytesReceived = new AtomicLong();
  private LocalNodes nodes;
  private Permacode client;
  private Path spill;

  @BeforeAll
  void start(@TempDir Path folder, @TempDir Path spillFolder) {
    nodes = new LocalNodes(folder, 1);
    client = nodes.client();
    spill = spillFolder;
  }

  @AfterAll
  void stop() {
    network.close();
    nodes.close();
  }

  private Dictionary create(int shards) {
    Rule bytes = Rule.DEFAULT.withKind(ValueKind.BYTES);
    return client.create(
        LoadOptions.defaults().id(),
        DictionaryOptions.defaults().withReplicas(1).withShards(shards).withRule(bytes));
  }

  private Dictionary watched(
      Dictionary dictionary, ClientOptions options, Consumer<Request<?>> before) {
    Transport tapped =
        (to, request) -> {
          before.accept(Envelope.decode(request).request());
          return network
              .call(to, request)
              .thenApply(
                  reply -> {
                    bytesReceived.addAndGet(reply.length);
                    return reply;
                  });
        };
    return over(tapped, dictionary, options);
  }

  private Dictionary over(Transport transport, Dictionary dictionary, ClientOptions options) {
    return Permacode.over(
            new SystemScheduler(2),
            transport,
            new LocalDisk(spill),
            List.of(nodes.address(0)),
            options)
        .dictionary(dictionary.name());
  }

  private static String lower(int number) {
    return "%08x-aaaa-4bbb-8ccc-dddddddddddd".formatted(number * 0x9E3779B1);
  }

  private static String upper(int number) {
    return lower(number).toUpperCase(Locale.ROOT);
  }

  private static Strings ids(int from, int to, IntFunction<String> id) {
    return Strings.of(IntStream.range(from, to).mapToObj(id).toList());
  }

  @Test
  void anAlterEndsThoughALoadComesBeforeEachOfItsTries() {
    Dictionary users = create(2);
    AtomicInteger tries = new AtomicInteger();
    Consumer<Request<?>> loadFirst =
        request -> {
          if (request instanceof CatalogRequest.Alter) {
            int next = tries.incrementAndGet();
            assertThat(next).as("tries").isLessThan(30);
            CompletableFuture.runAsync(
                    () -> users.load(ids(next, next + 1, WatchedClientTest::lower)),
                    Thread::startVirtualThread)
                .completeOnTimeout(null, 500, TimeUnit.MILLISECONDS)
                .join();
          }
        };
    watched(users, ClientOptions.defaults(), loadFirst).alter(ValueKind.UUID);
    assertThat(users.kind()).isEqualTo(ValueKind.UUID);
  }

  /** Two spellings, and then a load of this id between the check and the alter. */
  private void alterOvertakenBy(String id, AtomicLong bytesOfFirstCheck) {
    Dictionary users = create(2);
    users.load(ids(0, 6_000, n -> n % 3 == 0 ? upper(n) : lower(n)));
    bytesReceived.set(0);
    watched(
            users,
            ClientOptions.defaults(),
            request -> {
              if (request instanceof CatalogRequest.Alter && bytesOfFirstCheck.get() == 0) {
                bytesOfFirstCheck.set(bytesReceived.getAndSet(0));
                users.load(Strings.of(List.of(id)));
              }
            })
        .alter(ValueKind.UUID);
  }

  @Test
  void anOvertakenAlterReadsOnlyWhatIsNewAndStillFindsTwins() {
    AtomicLong first = new AtomicLong();
    alterOvertakenBy(upper(6_000), first);
    assertThat(bytesReceived.get()).isLessThan(first.get() / 10);

    for (String twin : List.of(upper(1), lower(3))) {
      assertThatThrownBy(() -> alterOvertakenBy(twin, new AtomicLong()))
          .hasMessageContainingAll(twin, "unchanged");
    }
  }

  /**
   * Leaves the dictionary with no kind, and with these for all that is known of its new strings.
   */
  private void addAsAnEarlierRelease(Dictionary users, String value, Spelling... spellings) {
    users.alterExactly(rule -> rule.withKind(ValueKind.BYTES));
    users.load(Strings.of(List.of(value)));
    CatalogClient catalog =
        new CatalogClient(new SystemScheduler(), network, List.of(nodes.address(0)));
    Duration timeout = Duration.ofMinutes(1);
    long id =
        catalog
            .call(new CatalogRequest.Describe(users.name(), 0), timeout)
            .layouts()
            .getFirst()
            .spec()
            .id();
    Head head = catalog.call(new CatalogRequest.Latest(id, false, 0, ""), timeout).lineage().head();
    catalog.call(
        new CatalogRequest.Survey(id, head, 0, new Spellings(List.of(spellings))), timeout);
    users.alterExactly(_ -> Rule.DEFAULT);
  }

  private static void encodeInBulk(Snapshot version, String value) {
    encodeInBulk(version, Strings.of(List.of(value)));
  }

  private static void encodeInBulk(Snapshot version, Strings values) {
    try (BulkEncoder encoder = version.reading(Reading.DEFAULT).bulkEncoder()) {
      RowStream stream = encoder.newStream();
      stream.add(values);
      stream.end();
      encoder.finish();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "a load", "a pinned encode"})
  void stringsThatAnEarlierReleaseSurveyedAreReadAgain(String ofThisRelease) {
    Dictionary users = create(2);
    users.load(Strings.of(List.of("guest_1")));
    long first = users.latest().version();
    users.alterExactly(_ -> Rule.DEFAULT);
    if (ofThisRelease.equals("a load")) {
      users.load(Strings.of(List.of("guest_2")));
    }
    addAsAnEarlierRelease(
        users, "user_17", new Spelling(Family.NUMBERED, Style.PREFIX, 0, "user_"));
    if (ofThisRelease.equals("a pinned encode")) {
      encodeInBulk(users.at(first).under(Rule.DEFAULT), "guest_3");
    }

    assertThatThrownBy(() -> users.load(Strings.of(List.of("user_0017"))))
        .hasMessageContaining("leading zeros");
  }

  @Test
  void stringsThatThisReleaseLoadedAreNotReadAgain() {
    Dictionary users = create(2);
    users.alterExactly(_ -> Rule.DEFAULT);
    AtomicInteger surveys = new AtomicInteger();
    Dictionary counted =
        watched(
            users,
            ClientOptions.defaults(),
            request -> surveys.addAndGet(request instanceof CatalogRequest.Survey ? 1 : 0));
    for (int hour = 0; hour < 3; hour++) {
      counted.load(Strings.of(List.of(lower(hour), lower(hour + 1))));
    }
    assertThat(surveys).hasValue(0);
  }

  @Test
  void anEncodeIsNotRefusedForWantOfASurvey() {
    Dictionary users = create(2);
    users.load(Strings.of(IntStream.range(0, 1_000).mapToObj("a1Zz%04d"::formatted).toList()));
    users.load(Strings.of(List.of("1A2B3C4D")));
    addAsAnEarlierRelease(
        users,
        "1a2b3c4d",
        new Spelling(Family.TEXT, Style.CODE, 8, ""),
        new Spelling(Family.HEX, Style.LOWER, 8, ""));
    assertThatCode(() -> encodeInBulk(users.latest(), "1A2B3C4D")).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"encode", "load"})
  void heldUuidsOfBothByteOrdersAreNotRefusedForWantOfASurvey(String use) {
    IntFunction<String> standard = n -> "%08x-aaaa-4bbb-8ccc-dddddddddddd".formatted(n);
    IntFunction<String> microsofts = n -> "%08x-aaaa-bb4b-8ccc-eeeeeeeeeeee".formatted(n);
    Dictionary users = create(2);
    users.load(ids(0, 200, microsofts));
    users.alter(ValueKind.UUID);
    users.load(ids(0, 200, standard));

    if (use.equals("load")) {
      assertThatThrownBy(() -> users.load(ids(0, 201, microsofts)))
          .hasMessageContaining("byte order");
      users.load(ids(0, 200, microsofts));
    } else {
      encodeInBulk(users.latest(), ids(0, 200, microsofts));
    }
  }

  @Test
  void framesThatQueueOnASlowLinkOutlastTheTimeoutWhileOthersAreAnswered() {
    Dictionary users = create(16);
    AtomicInteger queued = new AtomicInteger();
    Transport slow =
        (to, request) -> {
          boolean isFrame = Envelope.decode(request).request() instanceof NodeRequest.Offer;
          int place = isFrame ? queued.getAndIncrement() : 0;
          return new CompletableFuture<byte[]>()
              .completeOnTimeout(request, place < 16 ? 500L * place : 0, TimeUnit.MILLISECONDS)
              .thenCompose(arrived -> network.call(to, arrived));
        };
    ClientOptions options =
        ClientOptions.defaults().withMemoryBytes(4 << 20).withTimeout(Duration.ofSeconds(6));
    try (Load load = users.begin(LoadOptions.defaults());
        Contribution task = over(slow, users, options).contribute(load.ticket(), false)) {
      RowStream stream = task.newStream();
      stream.add(ids(0, 16_000, WatchedClientTest::lower));
      stream.end();
      task.deliver(load.ticket());
    }
    assertThat(queued.get()).isGreaterThanOrEqualTo(16);
  }

  @Test
  void theTimeThatADeliveryTakesAgainIsNoWaitWithoutProgress() {
    Duration timeout = Duration.ofSeconds(5);
    Dictionary users = create(2);
    Dictionary impatient =
        nodes.client(ClientOptions.defaults().withTimeout(timeout)).dictionary(users.name());
    try (Load load = impatient.begin(LoadOptions.defaults());
        Contribution task = users.contribute(load.ticket(), false)) {
      RowStream stream = task.newStream();
      stream.add(Strings.of(List.of("ann")));
      stream.end();
      Crew slowTheSecondTime =
          new Crew() {
            private Receipt receipt = task.promise();
            private int deliveries;

            @Override
            public List<Receipt> receipts() {
              return List.of(receipt);
            }

            @Override
            public void deliver(List<Receipt> astray, Ticket ticket) {
              if (++deliveries == 2) {
                new SystemScheduler().sleep(timeout.multipliedBy(2));
              }
              receipt = deliveries == 1 ? receipt : task.deliver(ticket);
            }
          };
      assertThat(load.commit(slowTheSecondTime).added()).isOne();
    }
  }

  @Test
  @Timeout(300)
  void aLoadThatNamesARunWhichNeverArrivesEnds() {
    Dictionary users = create(2);
    Transport withAStranger =
        (to, request) -> {
          Envelope sent = Envelope.decode(request);
          if (!(sent.request() instanceof CatalogRequest.Report it)) {
            return network.call(to, request);
          }
          Request<?> report =
              new CatalogRequest.Report(
                  it.writer(),
                  new long[] {7},
                  it.sequence(),
                  it.phase(),
                  it.strikes(),
                  it.routing(),
                  it.hold(),
                  it.listing(),
                  it.rule(),
                  it.tally(),
                  it.work(),
                  it.bases(),
                  it.terms(),
                  it.sparse());
          return network.call(
              to, new Envelope(sent.cluster(), sent.node(), sent.revision(), report).encode());
        };
    Dictionary impatient =
        over(withAStranger, users, ClientOptions.defaults().withTimeout(Duration.ofSeconds(3)));
    assertThatThrownBy(() -> impatient.load(Strings.of(List.of("ann"))))
        .hasMessageContaining("no progress");
    assertThat(users.versions()).isEmpty();
  }

  @Test
  void oneVersionIsReadAlikeAfterAnAlterThatWasCutShort() throws Exception {
    Dictionary numbers = create(2);
    numbers.load(Strings.of(List.of("7")));
    Dictionary cutShort =
        watched(
            numbers,
            ClientOptions.defaults(),
            request -> {
              if (request instanceof CatalogRequest.Begin) {
                throw new PermacodeException(PermacodeException.Kind.DENIED, "Not now.");
              }
            });
    assertThatThrownBy(() -> cutShort.alter(ValueKind.INTEGER))
        .hasMessageContaining("same alter again");
    Strings padded = Strings.of(List.of("007"));
    assertThat(numbers.latest().find(padded).array()).isEqualTo(numbers.at(1).find(padded).array());
    assertThat(numbers.kind()).as("for loads").isEqualTo(ValueKind.INTEGER);
    numbers.alter(ValueKind.INTEGER);
    assertThat(numbers.at(2).encode(padded).get(0)).isOne();
    assertThat(numbers.latest().encode(padded).get(0)).isOne();

    assertThatThrownBy(() -> cutShort.alterExactly(rule -> rule.withKind(ValueKind.BYTES)))
        .hasMessageContaining("again");
    assertThat(numbers.latest().encode(padded).get(0)).isOne();
  }

  @Test
  void anAlterThatARivalHasBuiltOnIsNotSaidToHaveFailed() {
    Dictionary users = create(2);
    Transport overtaken =
        (to, request) -> {
          if (Envelope.decode(request).request() instanceof CatalogRequest.Alter) {
            // Its first answer is lost.
            network.call(to, request).join();
            users.alter(rule -> rule.withMaxNew(5));
          }
          return network.call(to, request);
        };
    Dictionary late = over(overtaken, users, ClientOptions.defaults());
    assertThatThrownBy(() -> late.alter(rule -> rule.withNulls(List.of("-"))))
        .hasFieldOrPropertyWithValue("kind", PermacodeException.Kind.OUTCOME_UNKNOWN);
    assertThat(users.rule().nulls()).containsExactly("-");
  }

  @Test
  void aDeliveryAfterAFailedOneSaysWhatToDo() {
    Dictionary users = create(2);
    Dictionary cutOff =
        watched(
            users,
            ClientOptions.defaults(),
            request -> {
              if (request instanceof NodeRequest.Offer) {
                throw new PermacodeException(PermacodeException.Kind.DENIED, "Not now.");
              }
            });
    try (Load load = users.begin(LoadOptions.defaults());
        Contribution task = cutOff.contribute(load.ticket(), true)) {
      RowStream stream = task.newStream();
      stream.add(Strings.of(List.of("ann")));
      stream.end();
      assertThatThrownBy(() -> task.deliver(load.ticket())).hasMessageContaining("Not now");
      assertThatThrownBy(() -> task.deliver(load.ticket()))
          .isInstanceOf(PermacodeException.class)
          .hasMessageContaining("Make a new one");
    }
  }

  private static long instancesOf(String name) throws JMException {
    Object histogram =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()});
    return histogram
        .toString()
        .lines()
        .map(line -> List.of(line.strip().split(" +", -1)))
        .filter(cells -> cells.contains("dev.permacode.client.load." + name))
        .mapToLong(cells -> Long.parseLong(cells.get(1)))
        .sum();
  }

  @Test
  void manyStreamsAndWavesKeepFewLanesAndPiecesInMemory() throws JMException {
    int rows = 1_500;
    Dictionary users =
        watched(create(512), ClientOptions.defaults().withMemoryBytes(1 << 20), _ -> {});
    try (Load load = users.begin(LoadOptions.defaults())) {
      List<RowStream> streams = Stream.generate(load::newStream).limit(200).toList();
      long lanes = 0;
      for (int i = 0; i < streams.size(); i++) {
        streams.get(i).add(ids(i * rows, (i + 1) * rows, WatchedClientTest::lower));
        // There are none just after a wave.
        lanes = Math.max(lanes, i < streams.size() - 2 ? 0 : instancesOf("Lane"));
      }
      streams.forEach(RowStream::end);
      assertThat(List.of(lanes, instancesOf("Piece")))
          .satisfiesExactly(
              few -> assertThat(few).isBetween(1L, 100L), few -> assertThat(few).isLessThan(2_000));
      assertThat(load.commit().added()).isEqualTo(200L * rows);
      for (int i = 0; i < streams.size(); i += 19) {
        assertThat(streams.get(i).nextCodes(rows).array())
            .isEqualTo(
                users
                    .latest()
                    .encode(ids(i * rows, (i + 1) * rows, WatchedClientTest::lower))
                    .array());
      }
    }
  }
}
