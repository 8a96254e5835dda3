package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Snapshot;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Prints;
import dev.permacode.records.ErasureList;
import dev.permacode.records.Frame;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** For tests of erasures in a history that has lost some of the values. */
abstract class ErasingCluster extends OperatedCluster {
  ErasingCluster(int shards) {
    super(new Scene(1, 3, 3, shards, 1 << 30, true));
  }

  /** As the command does it. */
  void eraseThoughAbsent(String... values) {
    run(
        it -> {
          Snapshot latest = it.dictionary(IDS).latest();
          Strings rows = Strings.of(List.of(values));
          Codes codes = latest.find(rows);
          Set<Prints> absent = new HashSet<>();
          IntStream.range(0, values.length)
              .filter(row -> !codes.has(row))
              .forEach(row -> latest.printsIfLost(rows, row).ifPresent(absent::add));
          latest.erase(codes, absent, Duration.ZERO);
        });
  }

  /** As a client of 0.7.0 does where codes are retired, which makes a list of format 6. */
  void eraseAsFormatSixDid(List<String> absent, long... codesOfShardZero) {
    run(
        it -> {
          long id = it.dictionary(IDS).id();
          KeyedHash hash = it.dictionary(IDS).topology().layout(id).spec().hash();
          Strings rows = Strings.of(absent);
          long[] fingerprints =
              IntStream.range(0, rows.count())
                  .mapToLong(row -> hash.fingerprint(rows, row))
                  .toArray();
          Head head =
              it.context().ask(new CatalogRequest.Latest(id, false, 0, "")).lineage().head();
          int[] shards = new int[codesOfShardZero.length];
          it.context()
              .ask(
                  new CatalogRequest.Erase(id, head, shards, codesOfShardZero, "")
                      .with(fingerprints, Duration.ZERO));
        });
    String name = lists().getFirst();
    byte[] file = Objects.requireNonNull(cluster.witness.files().get(name));
    assertThat(Frame.decode(ErasureList.class, file, name).values()).isEmpty();
  }
}
