package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.RowStream;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.DiskSpeed;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A cluster whose hours wait for their disks, and what each hour costs it. */
abstract class SlowHours implements Observer {
  static final int NODES = 12;
  static final int WRITERS = 6;
  static final int NEW = 4_000;
  static final int RETURNING = 12_000;

  record Hour(Duration time, int strikes, long offered) {}

  final Scene scene;
  private final Random random;
  final List<String> known;
  private final Map<String, Long> codes = new HashMap<>();
  private long offered;
  long struckAtNanos = Long.MAX_VALUE;

  /** To an offer, before the strike. */
  long lastAnswerNanos;

  SlowHours(int seed) {
    scene = new Scene(seed, NODES, 8 * NODES, 32 << 20);
    random = new Random(seed);
    known = fresh(240_000);
    load(known);
    scene.world.runFor(Duration.ofSeconds(10));
    scene.cluster.runDisksAt(new DiskSpeed(60, 1 << 15, Duration.ofMillis(1), 64));
    // Only a new process has the smaller cache.
    for (Host host : scene.cluster.hosts()) {
      host.process().kill();
      host.startIfDown();
    }
    scene.world.runFor(Duration.ofSeconds(40));
    scene.cluster.observe(this);
  }

  @Override
  public void request(SimProcess from, SimProcess to, Request<?> request) {
    if (request instanceof NodeRequest.Stage stage && stage.strikes().nodes().length > 0) {
      struckAtNanos = Math.min(struckAtNanos, scene.world.nanos());
    } else if (request instanceof NodeRequest.Offer offer) {
      offer.pieces().forEach(piece -> offered += PackedBlock.unpack(piece.strings()).count());
    }
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (request instanceof NodeRequest.Offer
        && reply instanceof Reply.Blocks
        && scene.world.nanos() < struckAtNanos) {
      lastAnswerNanos = scene.world.nanos();
    }
  }

  List<String> fresh(int count) {
    return Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
        .limit(count)
        .toList();
  }

  Hour hour() {
    List<String> rows = new ArrayList<>(fresh(NEW));
    random.ints(0, known.size()).distinct().limit(RETURNING).forEach(i -> rows.add(known.get(i)));
    return load(rows);
  }

  Hour load(List<String> rows) {
    long start = scene.world.nanos();
    offered = 0;
    List<CompletableFuture<LoadResult>> parts = new ArrayList<>();
    for (int part = 0; part < WRITERS; part++) {
      LoadOptions options = new LoadOptions("at-" + start, part, WRITERS, true);
      List<String> share =
          rows.subList(part * rows.size() / WRITERS, (part + 1) * rows.size() / WRITERS);
      parts.add(scene.new Client().start(it -> write(it.dictionary("ids"), options, share)));
    }
    scene.world.runUntil(
        () -> parts.stream().allMatch(CompletableFuture::isDone), Scene.LIMIT.multipliedBy(10));
    assertThat(parts).allSatisfy(part -> assertThat(part).isCompleted());
    assertThat(codes.values().stream().mapToLong(Long::longValue).sorted().toArray())
        .isEqualTo(LongStream.rangeClosed(1, codes.size()).toArray());
    int strikes = parts.stream().mapToInt(part -> part.resultNow().strikes()).max().orElseThrow();
    return new Hour(scene.since(start), strikes, offered);
  }

  private LoadResult write(Dictionary dictionary, LoadOptions options, List<String> rows) {
    try (Load load = dictionary.begin(options)) {
      RowStream stream = load.newStream();
      stream.add(Strings.of(rows));
      stream.end();
      LoadResult result = load.commit();
      Codes given = stream.nextCodes(rows.size());
      for (int row = 0; row < rows.size(); row++) {
        assertThat(codes.put(rows.get(row), given.get(row))).isIn(null, given.get(row));
      }
      return result;
    }
  }
}
