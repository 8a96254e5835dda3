package dev.permacode.bench.scenario;

import dev.permacode.bench.Parallel;
import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.Speller;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.core.env.Address;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Many warm writers in this process, each with connections of its own, as a fleet's workers. */
final class Crowd implements AutoCloseable {
  private static final int BATCH_ROWS = 1024;
  private static final long MEMORY_EACH = 128 << 20;

  /** The time from the first piece to the last code. */
  record Timed(double seconds, long strikes) {}

  private final Lab lab;
  private final List<Permacode> clients = new ArrayList<>();

  Crowd(Lab lab, int writers) throws IOException {
    this.lab = lab;
    while (clients.size() < writers) {
      clients.add(lab.cluster().connect(it -> it.withCores(1).withMemoryBytes(MEMORY_EACH)));
    }
  }

  /**
   * Loads one file for each writer, and checks every code. Real writers read on cores of their own,
   * so all rows are read before the clock starts and before {@code meanwhile} does.
   */
  Timed load(Rows rows, Lab.Meanwhile meanwhile) throws IOException {
    int writers = clients.size();
    String id = UUID.randomUUID().toString();
    Load[] parts = new Load[writers];
    RowStream[] streams = new RowStream[writers];
    Parallel.onAllCores(
        writers,
        part -> {
          LoadOptions options = new LoadOptions(id, part, writers, true);
          parts[part] = clients.get(part).dictionary(Lab.DICTIONARY).begin(options);
          streams[part] = read(rows, part, parts[part]);
        });

    long[][] codes = new long[writers][];
    CompletableFuture<Double> seconds = new CompletableFuture<>();
    long start = System.nanoTime();
    Parallel.allAtOnce(
        2,
        task -> {
          if (task == 0) {
            meanwhile.run(seconds::isDone);
            return;
          }
          try {
            Parallel.allAtOnce(
                writers,
                part -> {
                  var _ = parts[part].commit();
                  codes[part] = streams[part].nextCodes((int) rows.count(part)).array();
                });
          } finally {
            seconds.complete(Meter.secondsSince(start));
          }
        });

    LoadResult result = parts[0].commit();
    List.of(parts).forEach(Load::close);
    check(rows, codes, result);
    return new Timed(seconds.join(), result.strikes());
  }

  /** Opens every writer's connections between loads, as workers do. */
  void connect() {
    for (Address node :
        clients.getFirst().status().nodes().stream()
            .map(it -> Address.parse(it.address()))
            .toList()) {
      clients.forEach(client -> client.context().transport().prepare(node));
    }
  }

  /** The leading node's number, at less cost than a command has. */
  int leader() throws IOException {
    return lab.cluster().numberOf(clients.getFirst().status().leader().toString());
  }

  private RowStream read(Rows rows, int file, Load load) {
    Speller speller = lab.traffic().speller();
    RowStream stream = load.newStream();
    for (long from = 0; from < rows.count(file); from += BATCH_ROWS) {
      Strings batch = new Strings();
      for (long row = from; row < Math.min(from + BATCH_ROWS, rows.count(file)); row++) {
        byte[] bytes = speller.spell(rows.id(file, row));
        batch.add(bytes, 0, bytes.length);
      }
      stream.add(batch);
    }
    stream.end();
    return stream;
  }

  private void check(Rows rows, long[][] codes, LoadResult result) throws IOException {
    Ledger.Version version = lab.ledger().nextVersion(rows.idLimit(), result.size());
    for (int file = 0; file < codes.length; file++) {
      for (int row = 0; row < rows.count(file); row++) {
        version.record(rows.id(file, row), codes[file][row]);
      }
    }
    lab.accept(result.version(), version);
  }

  @Override
  public void close() {
    clients.forEach(Permacode::close);
  }
}
