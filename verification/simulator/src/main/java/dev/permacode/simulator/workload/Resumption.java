package dev.permacode.simulator.workload;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.client.Verification;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What must hold once a dictionary has stopped for lost versions, and after it is resumed. */
final class Resumption {
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final Workload workload;
  private final Cluster cluster;
  private final int kept;
  private final long highest;
  private final SimProcess operator;

  /** Every string that has ever had a code, in the order of those. */
  private final List<String> strings;

  private @Nullable Snapshot lost;
  private String trouble = "";

  /** For just before the versions after {@code kept} are lost. It opens the first of them. */
  Resumption(Workload workload, int kept) {
    this.workload = workload;
    this.cluster = workload.cluster;
    this.kept = kept;
    this.highest = cluster.ledger.size(cluster.ledger.latest());
    this.operator = cluster.newClient("admin");
    this.strings =
        cluster.ledger.entries().stream().flatMap(entry -> entry.added().stream()).toList();
    operate(client -> lost = patiently(() -> client.dictionary(Cluster.DICTIONARY).at(kept + 1)));
  }

  /** The client stays open, as a snapshot of it may be read later. */
  private void operate(Consumer<Permacode> step) {
    AtomicBoolean done = new AtomicBoolean();
    operator.execute(
        () -> {
          step.accept(cluster.connect(operator, ClientOptions.defaults()));
          done.set(true);
        });
    workload
        .checks
        .recovery()
        .await(() -> done.get() ? List.of() : List.of("a resumption: " + trouble));
  }

  /** For when the nodes have seen every code. */
  void tryTooLow() {
    if (highest > cluster.ledger.size(kept)) {
      operate(
          client ->
              require(
                  isRefused(Kind.INVALID, () -> client.resume(Cluster.DICTIONARY, highest - 1)),
                  "a code that a node has seen can be given out again"));
    }
  }

  /** For when no node has the strings of the versions that are kept. */
  void tryWithoutStrings() {
    operate(
        client ->
            require(
                patiently(() -> lacksAShard(client)), "a dictionary goes on without its strings"));
  }

  private boolean lacksAShard(Permacode client) {
    try {
      client.resume(Cluster.DICTIONARY, highest);
      return false;
    } catch (PermacodeException failure) {
      if (!failure.getMessage().contains("No running node has version")) {
        throw failure;
      }
      return true;
    }
  }

  /** That word is refused, and must not open this dictionary. */
  void tryAnotherDictionary() {
    operate(
        client ->
            require(
                isRefused(Kind.NOT_FOUND, () -> client.resume("another", 0)),
                "there is another dictionary"));
  }

  /**
   * A survivor that has restarted, and lacks the witness's position, answers no read before that.
   */
  void doWithout(List<Host> voters) {
    Address[] addresses = voters.stream().map(Host::address).toArray(Address[]::new);
    operate(
        client ->
            patiently(
                () -> {
                  client.allowResumeWithout(addresses);
                  return true;
                }));
    require(cluster.leader().isEmpty(), "a minority has a leader");
  }

  void run(Runnable echo) {
    operate(client -> goOn(client, echo));
    operator.kill();
  }

  private void goOn(Permacode client, Runnable echo) {
    Dictionary dictionary = patiently(() -> client.dictionary(Cluster.DICTIONARY));
    Codes pinned = patiently(() -> dictionary.at(kept).find(Strings.of(strings)));
    workload.checks.codes().checkRows(operator, kept, new ArrayList<>(strings), pinned);

    cluster.stopObserving();
    cluster.world.log("FAULT", () -> "the operator resumes after " + highest);
    patiently(() -> client.resume(Cluster.DICTIONARY, highest));
    echo.run();

    List<String> rows =
        Stream.concat(strings.stream(), Stream.of("new after the resumption")).toList();
    Codes given = patiently(() -> dictionary.load(Strings.of(rows)).codes());
    long[] fresh =
        IntStream.range(0, rows.size())
            .filter(row -> !checkKept(rows.get(row), given.get(row)))
            .mapToLong(given::get)
            .sorted()
            .toArray();
    require(
        Arrays.equals(fresh, LongStream.rangeClosed(highest + 1, highest + fresh.length).toArray()),
        "new codes don't follow " + highest);

    operator.sleep(Duration.ofSeconds(2));
    Codes again = patiently(() -> dictionary.load(Strings.of(rows)).codes());
    require(Arrays.equals(again.array(), given.array()), "a string got a second code");
    patiently(() -> verified(dictionary));
    require(
        isRefused(Kind.HALTED, () -> Objects.requireNonNull(lost).find(Strings.of(rows))),
        "a lost version is answered from the new history");
  }

  private boolean isRefused(Kind kind, Runnable request) {
    return patiently(
        () -> {
          try {
            request.run();
            return false;
          } catch (PermacodeException failure) {
            failure.rethrowUnless(kind);
            return true;
          }
        });
  }

  /** Returns whether the string is in a surviving version. It must then have its old code. */
  private boolean checkKept(String value, long code) {
    long old = cluster.ledger.code(value, kept);
    require(old == Codes.NONE || old == code, "code " + old + " became " + code);
    return old != Codes.NONE;
  }

  private static Verification verified(Dictionary dictionary) {
    Verification found = dictionary.verify(dictionary.latest().version());
    if (!found.problems().isEmpty()) {
      throw PermacodeException.unavailable("verify says " + found);
    }
    return found;
  }

  private <T> T patiently(Supplier<T> request) {
    while (true) {
      try {
        return request.get();
      } catch (PermacodeException failure) {
        workload.tolerate(operator, failure);
        trouble = failure.getMessage();
        operator.sleep(PAUSE);
      }
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation("OneCodeEach", "after a resumption, " + otherwise);
    }
  }
}
