package dev.permacode.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Strings that are read so often that nodes answer without a search. */
class PopularStringsTest {
  private final Scene scene = new Scene(1, 3, 1, 64 << 20);
  private final Scene.Client client = scene.new Client();
  private final Random random = new Random(1);
  private final Batch popular = load(Cluster.DICTIONARY);

  private record Batch(Snapshot version, List<String> values, Codes codes) {}

  private Batch load(String dictionary) {
    List<String> values =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
            .limit(20)
            .toList();
    Codes codes = client.call(it -> it.dictionary(dictionary).load(Strings.of(values)).codes());
    Batch batch = new Batch(client.call(it -> it.dictionary(dictionary).latest()), values, codes);
    IntStream.range(0, 3).forEach(_ -> assertReadsRight(batch));
    assertThat(values).filteredOn(this::isCached).hasSizeGreaterThan(values.size() / 2);
    return batch;
  }

  private long[] find(Snapshot version, List<String> values) {
    return client.call(_ -> version.find(Strings.of(values))).array();
  }

  private void assertReadsRight(Batch batch) {
    assertThat(find(batch.version, batch.values)).isEqualTo(batch.codes.array());
    Strings decoded = client.call(_ -> batch.version.decode(batch.codes));
    assertThat(
            IntStream.range(0, decoded.count()).mapToObj(row -> String.valueOf(decoded.text(row))))
        .containsExactlyElementsOf(batch.values);
  }

  /** Pages have UUIDs packed, so only a popular one is there as text. */
  private boolean isCached(String value) {
    return scene.cluster.hosts().stream()
        .anyMatch(host -> host.drive().hasCached(value.getBytes(UTF_8)));
  }

  @Test
  void flippedBitsChangeNoAnswer() {
    for (int round = 0; round < 100; round++) {
      scene.cluster.hosts().forEach(host -> host.drive().flipCachedBits(20));
      assertReadsRight(popular);
    }
  }

  @Test
  void anotherDictionarySeesNone() {
    for (int other = 0; other < 20; other++) {
      String name = "other" + other;
      client.call(it -> it.create(name, DictionaryOptions.defaults().withShards(1)));
      assertThat(load(name).codes.array()).containsExactlyInAnyOrder(popular.codes.array());
      assertReadsRight(popular);
    }
  }

  @Test
  void anEarlierVersionSeesNone() {
    for (String later : load(Cluster.DICTIONARY).values) {
      assertThat(find(popular.version, List.of(later))).containsExactly(Codes.NONE);
    }
  }

  @Test
  void anErasedStringLeavesAndNeverReturns() {
    client.call(_ -> popular.version.erase(popular.codes).awaitGone());

    for (int round = 0; round < 3; round++) {
      assertThat(find(popular.version, popular.values)).isEqualTo(popular.codes.array());
      assertThat(client.call(_ -> popular.version.decode(popular.codes)).nullCount())
          .isEqualTo(popular.values.size());
    }
    assertThat(popular.values).noneMatch(this::isCached);
  }
}
