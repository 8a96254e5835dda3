package dev.permacode.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.DiskSpeed;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A dictionary that has outgrown its nodes' caches, so that they keep pairs and filters. */
class CachedPairsTest {
  private static final String IDS = Cluster.DICTIONARY;

  private final Scene scene = new Scene(1, 3, 1, 64 << 20);
  private final Scene.Client client = scene.new Client();
  private final Random random = new Random(1);

  private final List<String> all = fresh(20_000);
  private final long[] codesOfAll;
  private final List<String> returning;
  private final long[] codes = LongStream.rangeClosed(1, 60).toArray();

  CachedPairsTest() {
    for (Host host : scene.cluster.hosts()) {
      host.process().kill();
      host.drive().runAt(new DiskSpeed(100_000, 1 << 30, Duration.ZERO, 32));
      host.startIfDown();
    }
    scene.world.runFor(Duration.ofSeconds(10));
    codesOfAll = load(IDS, all);
    scene.world.runFor(Duration.ofSeconds(10));
    Strings first = client.call(it -> it.dictionary(IDS).latest().decode(new Codes(codes)));
    returning =
        IntStream.range(0, codes.length)
            .mapToObj(i -> Objects.requireNonNull(first.text(i)))
            .toList();
    assertThat(load(IDS, returning)).isEqualTo(codes);
    assertThat(returning).allMatch(this::isCached);
  }

  private List<String> fresh(int count) {
    return Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
        .limit(count)
        .toList();
  }

  private long[] load(String dictionary, List<String> values) {
    return client.call(it -> it.dictionary(dictionary).load(Strings.of(values)).codes().array());
  }

  /** Pages have UUIDs packed, so only a pair has one as text. */
  private boolean isCached(String value) {
    return scene.cluster.hosts().stream()
        .anyMatch(host -> host.drive().hasCached(value.getBytes(UTF_8)));
  }

  private void assertANewDictionaryGivesItsOwnCodes(String name) {
    client.call(it -> it.create(name, DictionaryOptions.defaults().withShards(3)));
    List<String> own = fresh(100);
    // The second load finds them, so that this dictionary has pairs too.
    assertThat(load(name, own)).startsWith(load(name, own.subList(0, 15)));
    assertThat(Arrays.stream(load(name, returning)).sorted())
        .containsExactlyElementsOf(LongStream.rangeClosed(101, 160).boxed().toList());
  }

  @Test
  void flippedBitsChangeNoCode() {
    for (int round = 0; round < 300; round++) {
      scene.cluster.hosts().forEach(host -> host.drive().flipCachedBits(100));
      assertThat(load(IDS, returning)).isEqualTo(codes);
    }
  }

  @Test
  void flippedBitsInAFilterHideNoString() {
    // One round may strike no bit that a string needs.
    for (int round = 0; round < 8; round++) {
      scene.world.runFor(Duration.ofSeconds(20));
      scene.cluster.hosts().forEach(host -> host.drive().flipCachedBits(100));
      assertThat(load(IDS, all)).isEqualTo(codesOfAll);
    }
  }

  @Test
  void anotherDictionarySeesNone() {
    // Each has its own hash, so only some strings fall in the same bucket.
    Stream.of("a", "b", "c", "d", "e").forEach(this::assertANewDictionaryGivesItsOwnCodes);
  }

  @Test
  void aDropOverwritesThem() {
    client.call(it -> it.drop(IDS));
    scene.world.runFor(Duration.ofSeconds(10));
    assertThat(returning).noneMatch(this::isCached);
    assertANewDictionaryGivesItsOwnCodes(IDS);
  }

  @Test
  void anErasedStringLeavesThemAndNeverReturns() {
    String person = returning.getFirst();
    client.call(
        it -> {
          Snapshot latest = it.dictionary(IDS).latest();
          return latest.erase(latest.find(Strings.of(List.of(person)))).awaitGone();
        });
    assertThat(isCached(person)).isFalse();
    assertThat(load(IDS, returning)).isEqualTo(codes);
    assertThat(returning).filteredOn(value -> !isCached(value)).containsExactly(person);
  }
}
