package dev.permacode.simulator.workload;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Verification;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What must hold once a dictionary has stopped for lost versions, and after it is resumed. */
final class Resumption {
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final Workload workload;
  private final Cluster cluster;
  private final int kept;
  private final SimProcess operator;

  /** Every string that has ever had a code, in the order of those. */
  private final List<String> strings;

  private String trouble = "";

  Resumption(Workload workload, int kept) {
    this.workload = workload;
    this.cluster = workload.cluster;
    this.kept = kept;
    this.operator = cluster.newClient("admin");
    this.strings =
        cluster.ledger.entries().stream().flatMap(entry -> entry.added().stream()).toList();
  }

  void run(Runnable echo) {
    operator.execute(
        () -> {
          try (Permacode client = cluster.connect(operator, ClientOptions.defaults())) {
            goOn(client, echo);
          }
          operator.kill();
        });
    workload
        .checks
        .recovery()
        .await(() -> operator.isAlive() ? List.of("a resumption: " + trouble) : List.of());
  }

  private void goOn(Permacode client, Runnable echo) {
    Dictionary dictionary = patiently(() -> client.dictionary(Cluster.DICTIONARY));
    Codes pinned = patiently(() -> dictionary.at(kept).find(Strings.of(strings)));
    workload.checks.codes().checkRows(operator, kept, new ArrayList<>(strings), pinned);

    cluster.stopObserving();
    long highest = cluster.ledger.size(cluster.ledger.latest());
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
