package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's recipes for a standby and for more shards, word for word, while a writer runs. */
final class CopiesRecipeTest {
  private static final String NAME = "user_id";
  private static final Duration PAUSE = Duration.ofMillis(50);

  @TempDir Path folder;

  /** Gives new values and old ones their codes in whichever cluster takes loads. */
  private static final class Writer implements AutoCloseable {
    final Map<String, Long> codes = new ConcurrentHashMap<>();
    private final List<Permacode> clients;
    private final AtomicBoolean isStopped = new AtomicBoolean();
    private final AtomicLong highest = new AtomicLong();
    private final CompletableFuture<Void> work;

    Writer(String... clusters) {
      clients = Stream.of(clusters).map(Permacode::connect).toList();
      work = CompletableFuture.runAsync(this::run, task -> new Thread(task).start());
    }

    private void run() {
      Map<Long, String> values = new HashMap<>();
      for (int batch = 0; !isStopped.get(); batch++) {
        int first = 100 * batch;
        List<String> rows =
            IntStream.range(first, first + 150).mapToObj(it -> "user-" + it).toList();
        try {
          Codes given =
              clients.get(batch % clients.size()).dictionary(NAME).load(Strings.of(rows)).codes();
          for (int row = 0; row < rows.size(); row++) {
            assertThat(values.putIfAbsent(given.get(row), rows.get(row))).isIn(null, rows.get(row));
            codes.put(rows.get(row), given.get(row));
            highest.accumulateAndGet(given.get(row), Math::max);
          }
        } catch (PermacodeException heldOrStopped) {
          assertThat(heldOrStopped.kind()).isNotIn(Kind.INTERNAL, Kind.DAMAGED);
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }

    /** Returns the highest code so far, once it has risen. */
    long awaitCodesAbove(long code) {
      for (int tries = 0; highest.get() <= code; tries++) {
        assertThat(work).isNotDone();
        assertThat(tries).as("Some cluster takes loads").isLessThan(1200);
        LockSupport.parkNanos(PAUSE.toNanos());
      }
      return highest.get();
    }

    void awaitNewCodes() {
      var _ = awaitCodesAbove(highest.get() + 150);
    }

    @Override
    public void close() {
      isStopped.set(true);
      work.join();
      clients.forEach(Permacode::close);
    }
  }

  private static void follow(String heading, Cli cli) throws Exception {
    Page.read("docs/copies.md").section(heading).runShell(cli);
  }

  /** Every code that was given is there, but for retired ones, and no other value has it. */
  private static void assertHas(String cluster, Map<String, Long> codes, boolean mayHaveRetired) {
    try (Permacode client = Permacode.connect(cluster)) {
      Snapshot latest = client.dictionary(NAME).latest();
      List<String> values =
          codes.keySet().stream()
              .filter(it -> !mayHaveRetired || latest.holds(codes.get(it)))
              .toList();
      Codes given = new Codes(values.stream().mapToLong(codes::get).toArray());
      assertThat(values).isNotEmpty();
      assertThat(latest.encode(Strings.of(values)).array()).isEqualTo(given.array());
      Strings decoded = latest.decode(given);
      assertThat(IntStream.range(0, values.size()).mapToObj(decoded::text)).isEqualTo(values);
    }
  }

  @Test
  void aDictionaryGrowsMovesToItsStandbyAndComesBackWhenThatIsLost() throws Exception {
    Path witness = Files.createDirectory(folder.resolve("witness"));
    try (TestCluster east = TestCluster.of(3, "--witness", witness);
        TestCluster west = new TestCluster()) {
      west.start(
              "--nodes",
              1,
              "--base-port",
              TestCluster.ports(),
              "--node-memory",
              "512m",
              "--witness",
              witness)
          .failed(1, "The nodes are running");
      try (Permacode client = Permacode.connect(west.address())) {
        client.init(client.initUnlessKnown().orElseThrow());
      }
      Cli fromEast = Cli.in(folder).with("MAIN", east.address()).with("STANDBY", west.address());
      Cli fromWest = Cli.in(folder).with("MAIN", west.address()).with("STANDBY", east.address());
      east.cli(folder).run("create", NAME, "--as", "bytes").succeeded();
      Map<String, Long> codes;
      try (Writer writer = new Writer(east.address(), west.address())) {
        codes = writer.codes;
        writer.awaitNewCodes();
        follow("Growing", fromEast);
        writer.awaitNewCodes();
        assertThat(east.cli(folder).run("list", "--json").json().get(0).get("shards").asInt())
            .isEqualTo(1024);

        Files.move(folder.resolve("backups"), folder.resolve("earlier-backups"));
        follow("Keeping a standby", fromEast);
        writer.awaitNewCodes();
        follow("Switching over", fromEast);
        writer.awaitNewCodes();
        assertHas(west.address(), Map.copyOf(codes), false);

        east.cli(folder).run("drop", NAME, "--confirm", NAME).succeeded();
        follow("Keeping a standby", fromWest);
        writer.awaitNewCodes();
        // The lost region is only out of the operator's reach, and still takes loads.
        long highest = writer.awaitCodesAbove(0) + 1_000_000;
        follow("If the main region is lost", fromWest.with("HIGHEST", highest));
        var _ = writer.awaitCodesAbove(highest);
      }
      assertHas(east.address(), codes, true);
      try (Permacode cutOff = Permacode.connect(west.address())) {
        assertThatThrownBy(() -> cutOff.dictionary(NAME).load(Strings.of(List.of("late"))))
            .hasMessageContaining("Another cluster has gone on");
      }
    }
  }
}
