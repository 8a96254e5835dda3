package dev.permacode.monitor;

import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.DictionaryStatus;
import dev.permacode.core.protocol.ClusterStatus.EndedLoad;
import dev.permacode.core.protocol.ClusterStatus.LoadHistory;
import dev.permacode.core.protocol.ClusterStatus.LoadStatus;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import dev.permacode.core.protocol.ClusterStatus.Phase;
import dev.permacode.core.protocol.ClusterStatus.Phases;
import dev.permacode.core.wire.FormatLevel;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** The status of a cluster in 25 racks, of any size. A degraded one has lost rack 7, and more. */
record MadeUp(int nodes, int dictionaries, boolean degraded) {
  private static final List<String> NAMES = List.of("user_id", "device_id", "page_url");

  ClusterStatus status() {
    Phases usual = new Phases(2100, 1300, 20, 240);
    Random random = new Random(1);
    List<EndedLoad> ended =
        IntStream.range(0, 20)
            .mapToObj(
                i ->
                    new EndedLoad(
                        "user_id",
                        "hour-" + (8760 - i),
                        250,
                        degraded && i == 2 ? 0 : 8760 - i,
                        25_000_000 + random.nextInt(900_000),
                        3500 + 3600L * i,
                        usual.plus(
                            new Phases(random.nextInt(600), random.nextInt(900), i % 4 * 90L, 0))))
            .toList();
    String waitingFor =
        degraded
            ? "No writer is running for part 7, 32 of 250. Run each again with the same id."
            : "";
    return new ClusterStatus(
        "5d1c09a27be4f361",
        "db0:7000",
        true,
        degraded
            ? List.of(
                "41 nodes are down: db7:7000, db32:7000, db57:7000, db82:7000, db107:7000 and 36 more. Start them again, or drain them.",
                "Node db415:7000: The disk is full.")
            : List.of(),
        IntStream.range(0, nodes).mapToObj(this::node).toList(),
        IntStream.range(0, dictionaries).mapToObj(this::dictionary).toList(),
        List.of(
            new LoadStatus(
                "user_id",
                "hour-8761",
                250,
                Phase.STAGING,
                waitingFor,
                new Phases(2300, 600, 0, 0))),
        new LoadHistory(20, 0, usual, ended),
        FormatLevel.newest(),
        List.of(),
        ClusterStatus.WitnessState.UP,
        List.of());
  }

  private NodeStatus node(int id) {
    boolean down = degraded && (id % 25 == 7 || id == 613);
    int replicas = 74 + id % 3;
    return new NodeStatus(
        id,
        "db" + id + ":7000",
        "rack-%02d".formatted(id % 25),
        !down,
        id < 5,
        degraded && id == 90,
        replicas,
        degraded && id % 19 == 8 ? 1 + id % 5 : 0,
        24 + id % 2,
        down ? 0 : replicas * 260_000_000L,
        down ? 190 : 0,
        degraded && id == 415 ? "The disk is full." : "",
        down ? NodeStatus.NEVER : 3600L * (1 + id % 23),
        FormatLevel.newest());
  }

  private DictionaryStatus dictionary(int number) {
    long[] sizes = new long[49];
    sizes[0] = 219_000_000_000L / (1 + 5L * number * number);
    for (int hour = 1; hour < sizes.length; hour++) {
      double busyness = 1 + 0.5 * Math.sin((hour + 3 * number) * Math.PI / 12);
      sizes[hour] = sizes[hour - 1] + (long) (sizes[0] * busyness / 8760);
    }
    long mean = sizes[48] / 8192;
    return new DictionaryStatus(
        number < NAMES.size() ? NAMES.get(number) : "d" + number,
        "",
        8192,
        3,
        8760,
        sizes[48],
        mean - mean / 500,
        mean,
        mean + mean / 400,
        degraded ? 610 + 200 * (number % 3) : 0,
        0,
        degraded ? 320 : 0,
        degraded ? 700 - 300 * (number % 3) : 0,
        degraded ? 1100 + 300 * (number % 3) : 0,
        sizes,
        0,
        0,
        0,
        0);
  }
}
