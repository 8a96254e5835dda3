package dev.permacode.simulator.workload;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.checks.Checks;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes and decodes at the latest version and at old ones, which it keeps for a while. */
final class Reader {
  final SimProcess process;

  private final Workload workload;
  private final Cluster cluster;
  private final Chance chance;
  private final Checks checks;
  private final Ledger ledger;

  Reader(Workload workload) {
    this.workload = workload;
    this.cluster = workload.cluster;
    this.chance = cluster.chance;
    this.checks = workload.checks;
    this.ledger = workload.ledger;
    this.process = cluster.newClient("reader");
  }

  void readFor(Duration span) {
    long end = cluster.world.nanos() + span.toNanos();
    process.execute(
        () -> {
          try (Permacode client = workload.connect(process)) {
            List<Snapshot> pinned = new ArrayList<>();
            while (cluster.world.nanos() < end) {
              try {
                if (pinned.isEmpty() || chance.oneIn(2)) {
                  pinned.add(open(client.dictionary(ledger.dictionary)));
                }
                read(chance.oneIn(2) ? pinned.getLast() : chance.pick(pinned));
              } catch (PermacodeException failure) {
                workload.tolerate(process, failure);
              }
              process.sleep(chance.millis(10, 1_000));
            }
          }
          process.kill();
        });
  }

  private Snapshot open(Dictionary dictionary) {
    boolean latest = !chance.oneIn(3);
    long owed = latest ? checks.told().latestOwed() : chance.below(ledger.latest() + 1);
    Snapshot snapshot = latest ? dictionary.latest() : dictionary.at(owed);
    checks.reads().checkSnapshot(snapshot, owed);
    return snapshot;
  }

  private void read(Snapshot snapshot) {
    switch (chance.below(6)) {
      case 0, 1 -> find(snapshot);
      case 2, 3 -> decode(snapshot);
      case 4 -> encode(snapshot);
      default -> encodeInBulk(snapshot);
    }
    cluster.coverage.reachIf(
        snapshot.version() > 0 && snapshot.version() < ledger.latest(),
        Case.R11_PINNED_READ_OF_AN_OLD_VERSION);
  }

  private List<@Nullable String> someRows(int most) {
    List<@Nullable String> rows = new ArrayList<>();
    for (int left = chance.between(1, most); left > 0; left--) {
      rows.add(chance.oneIn(20) ? null : workload.values.recent());
    }
    return rows;
  }

  void find(Snapshot snapshot) {
    List<@Nullable String> rows = someRows(30);
    checks.codes().checkRows(process, snapshot.version(), rows, snapshot.find(Strings.of(rows)));
  }

  private void encode(Snapshot snapshot) {
    List<@Nullable String> rows = someRows(3);
    boolean lacking =
        rows.stream()
            .anyMatch(row -> row != null && ledger.code(row, snapshot.version()) == Codes.NONE);
    checks
        .reads()
        .checkMissing(
            lacking,
            () ->
                checks
                    .codes()
                    .checkRows(
                        process, snapshot.version(), rows, snapshot.encode(Strings.of(rows))));
  }

  private void encodeInBulk(Snapshot snapshot) {
    List<@Nullable String> rows = someRows(100);
    try (BulkEncoder encoder = snapshot.bulkEncoder()) {
      RowStream stream = encoder.newStream();
      workload.feed(process, stream, rows);
      encoder.finish();
      checks.codes().checkRows(process, snapshot.version(), rows, Workload.drain(stream));
    }
  }

  private void decode(Snapshot snapshot) {
    long first = cluster.settings.firstCode();
    long size = ledger.size(snapshot.version());
    int choices = (int) (size - first + 1) + (chance.oneIn(8) ? 5 : 0);
    long[] codes = new long[chance.between(1, 30)];
    Arrays.setAll(
        codes, _ -> choices == 0 || chance.oneIn(20) ? Codes.NONE : first + chance.below(choices));
    checks
        .reads()
        .checkMissing(
            Arrays.stream(codes)
                .anyMatch(code -> code != Codes.NONE && !ledger.has(code, snapshot.version())),
            () ->
                checks
                    .reads()
                    .checkDecoded(
                        snapshot, new Codes(codes), snapshot.decode(new Codes(codes.clone()))));
  }
}
