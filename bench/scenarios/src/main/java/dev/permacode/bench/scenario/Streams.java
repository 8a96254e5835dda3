package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.data.Speller;
import dev.permacode.bench.lab.Cluster;
import dev.permacode.bench.lab.Fault;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Latencies;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import dev.permacode.bench.stream.CodeService;
import dev.permacode.bench.stream.CodeService.Kind;
import dev.permacode.bench.stream.CodeService.Place;
import dev.permacode.bench.stream.Producers;
import dev.permacode.bench.stream.Timetable;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** How long a stream's calls wait, when many separate producers make them on a timetable. */
@Command(
    name = "streams",
    description = "Producers that get or assign codes at a steady rate, 30%% of them new.")
public final class Streams extends Scenario {
  private static final int FEED_ROWS = 1000;
  private static final int FEED_SECONDS = 3;
  private static final int FAULT_SECONDS = 10;
  private static final int BATCH = 5000;

  enum Victim {
    JOINER,
    LEADER,
    /** A node that is neither, if there is one. */
    OTHER
  }

  @Option(names = "--rate", description = "Rows a second, of all producers. Default: 23000.")
  private double rate = 23_000;

  @Option(names = "--producers", description = "Each is a client of its own. Default: 100.")
  private int producers = 100;

  @Option(names = "--processes", description = "That the producers are spread over. Default: 4.")
  private int processes = 4;

  @Option(names = "--rows", description = "Of each call. Default: 50.")
  private int rows = 50;

  @Option(names = "--seconds", description = "That are timed. Default: 120.")
  private double seconds = 120;

  @Option(names = "--warm-up", description = "Seconds before those. Default: 30.")
  private double warmUp = 30;

  @Option(names = "--feeds", description = "Clients that each also load 1,000 rows every 3 s.")
  private int feeds;

  @Option(names = "--fault", description = "${COMPLETION-CANDIDATES}, for 10 s in the middle.")
  private @Nullable Fault fault;

  @Option(names = "--victim", description = "${COMPLETION-CANDIDATES}. Default: JOINER.")
  private Victim victim = Victim.JOINER;

  @Option(names = "--valkey", paramLabel = "<host:port>", description = "Time this one instead.")
  private @Nullable String valkey;

  @Option(names = "--postgres", paramLabel = "<jdbc-url>", description = "Time this one instead.")
  private @Nullable String postgres;

  @Override
  String run(Lab lab, Report report) throws IOException {
    String table = "bench_" + Long.toHexString(UUID.randomUUID().getMostSignificantBits());
    Figures figures;
    if (valkey != null) {
      figures = timeRival(lab, new Place(Kind.VALKEY, valkey, table, ""));
    } else if (postgres != null) {
      figures = timeRival(lab, new Place(Kind.POSTGRES, postgres, table, ""));
    } else {
      try (Permacode client = lab.cluster().connect()) {
        figures = timeCluster(lab, client.dictionary(Lab.DICTIONARY), report);
      }
    }
    report.add("stream", figures);
    return "p99 %s ms, and at worst %s"
        .formatted(show(figures.get(Latencies.P99)), show(figures.get("max_ms")));
  }

  private Figures timeCluster(Lab lab, Dictionary ids, Report report) throws IOException {
    Cluster cluster = lab.cluster();
    long known = lab.ledger().size();
    Timetable stream = timetable(known);
    Timetable fed =
        new Timetable(
            known,
            stream.idLimit(),
            feeds,
            FEED_ROWS,
            (double) feeds * FEED_ROWS / FEED_SECONDS,
            warmUp + seconds);
    long idLimit = feeds == 0 ? stream.idLimit() : fed.idLimit();
    ProcessHandle target = cluster.node(victim(cluster, ids));
    try (Producers streaming = launch(lab, stream, placeOf(cluster, Kind.JOINED), processes);
        Producers feeding = launch(lab, fed, placeOf(cluster, Kind.LOADS), Math.min(1, feeds))) {
      streaming.start();
      feeding.start();
      Figures figures = watch(cluster, ids, target);
      streaming.awaitEnd();
      feeding.awaitEnd();
      Snapshot last = ids.latest();
      Ledger.Version version = lab.ledger().nextVersion(idLimit, last.size());
      figures = streaming.check(version, warmUp).figures().with(figures);
      if (feeds > 0) {
        report.add("feeds", feeding.check(version, warmUp).figures());
      }
      Speller speller = lab.traffic().speller();
      forEachBatch(known, idLimit, speller, version, values -> last.encode(values).array());
      lab.acceptUpTo(last.version(), version);
      return figures;
    }
  }

  /** Waits while the run lasts, and inflicts any fault. */
  private Figures watch(Cluster cluster, Dictionary ids, ProcessHandle target) throws IOException {
    pause(warmUp);
    long firstVersion = ids.latest().version();
    double before = cluster.nodesCoreSeconds();
    long start = System.nanoTime();
    if (fault != null) {
      pause(seconds / 2);
      long struck = System.nanoTime();
      fault.inflict(target, () -> Meter.secondsSince(struck) > FAULT_SECONDS);
      return new Figures();
    }
    pause(seconds);
    double wall = Meter.secondsSince(start);
    return new Figures()
        .with("nodes_cores", (cluster.nodesCoreSeconds() - before) / wall)
        .with("versions_a_second", (double) (ids.latest().version() - firstVersion) / wall);
  }

  private int victim(Cluster cluster, Dictionary ids) throws IOException {
    Topology topology = ids.topology();
    int joinersId = topology.layout(ids.id()).joiners()[0];
    int joiner = cluster.numberOf(topology.member(joinersId).address().toString());
    int leader = cluster.leader();
    List<Integer> others = new ArrayList<>();
    for (int node = 0; node < cluster.size(); node++) {
      others.add(node == joiner || node == leader ? others.size() : 0, node);
    }
    return switch (victim) {
      case JOINER -> joiner;
      case LEADER -> leader;
      case OTHER -> others.getFirst();
    };
  }

  /**
   * It first gets the base dictionary's strings. Its codes must be one to one, and may have gaps.
   */
  private Figures timeRival(Lab lab, Place place) throws IOException {
    long known = lab.baseSize();
    Timetable stream = timetable(known);
    Path file = Files.createDirectories(lab.scratch("rival")).resolve("ledger");
    try (Ledger ledger = new Ledger(file, 0)) {
      long mostCodes = 2 * stream.idLimit();
      Ledger.Version all = ledger.nextVersion(mostCodes, mostCodes);
      CodeService service = place.connect();
      Speller speller = lab.traffic().speller();
      forEachBatch(0, known, speller, all, values -> service.getOrAssign(values).join());
      try (Producers streaming = launch(lab, stream, place, processes)) {
        streaming.start();
        streaming.awaitEnd();
        Figures figures = streaming.check(all, warmUp).figures();
        long highest = LongStream.range(0, stream.idLimit()).map(ledger::code).max().orElse(0);
        return figures.with("gaps", (double) (highest - stream.idLimit()));
      }
    }
  }

  private interface Coder {
    long[] codesOf(Strings values) throws IOException;
  }

  private static void forEachBatch(
      long first, long limit, Speller speller, Ledger.Version version, Coder coder)
      throws IOException {
    for (long from = first; from < limit; from += BATCH) {
      long[] ids = LongStream.range(from, Math.min(limit, from + BATCH)).toArray();
      long[] codes = coder.codesOf(speller.spellAll(ids));
      for (int row = 0; row < ids.length; row++) {
        version.record(ids[row], codes[row]);
      }
    }
  }

  private Timetable timetable(long known) {
    return new Timetable(known, known, producers, rows, rate, warmUp + seconds);
  }

  private static Place placeOf(Cluster cluster, Kind kind) throws IOException {
    String credential = cluster.credential().map(Path::toString).orElse("");
    return new Place(kind, cluster.address(), Lab.DICTIONARY, credential);
  }

  private static Producers launch(Lab lab, Timetable timetable, Place place, int count)
      throws IOException {
    return new Producers(timetable, place, lab.traffic(), count, lab.scratch("answers"));
  }

  private static void pause(double time) {
    Meter.pause(Duration.ofMillis(Math.round(1000 * time)));
  }
}
