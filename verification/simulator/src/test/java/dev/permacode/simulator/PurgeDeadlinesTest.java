package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Erasure;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.protocol.ClusterStatus.DictionaryStatus;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Erasures whose bytes may stay until a deadline. A purge starts half way to one as near as these.
 */
class PurgeDeadlinesTest extends OperatedCluster {
  private static final String ANN = "ann.ashdown@example.org";
  private static final String BOB = "bob.birchall@example.net";
  private static final String CY = "cy.cedarwood@example.com";
  private static final Duration TERM = Duration.ofMinutes(10);

  private Codes codes = new Codes(new long[0]);

  PurgeDeadlinesTest() {
    super(new Scene(1, 3, 2, 1 << 30));
  }

  @BeforeEach
  void loadThree() {
    codes = call(it -> it.dictionary(IDS).load(Strings.of(List.of(ANN, BOB, CY)))).codes();
    pass(Duration.ofSeconds(5));
  }

  private void pass(Duration time) {
    scene.world.runFor(time);
  }

  private Erasure eraseWithin(Duration term, String value) {
    return call(
        it -> {
          Snapshot latest = it.dictionary(IDS).latest();
          Erasure erasure = latest.erase(latest.find(Strings.of(List.of(value))), term);
          erasure.awaitHidden();
          return erasure;
        });
  }

  private int hidden() {
    return call(it -> it.dictionary(IDS).latest().decode(codes)).nullCount();
  }

  private Set<String> packs() {
    return cluster.hosts().stream()
        .flatMap(host -> host.drive().packs().stream())
        .collect(Collectors.toSet());
  }

  private static boolean has(Host host, String value) {
    return host.drive().currentImage().files().values().stream()
        .anyMatch(file -> new String(file, StandardCharsets.ISO_8859_1).contains(value));
  }

  private DictionaryStatus status() {
    return call(Permacode::status).dictionaries().getFirst();
  }

  private void restartAll() {
    cluster.hosts().forEach(Host::losePower);
    cluster.hosts().forEach(Host::startIfDown);
    pass(Duration.ofSeconds(20));
  }

  @Test
  void erasuresOfOneTermShareOneRewriteThoughTheClusterRestartsAndRests() {
    Set<String> loaded = packs();
    long deadline = eraseWithin(TERM, ANN).purgeBy().orElseThrow().toEpochMilli();
    pass(Duration.ofMinutes(2));
    eraseWithin(TERM, BOB);
    restartAll();
    pass(Duration.ofMinutes(2));

    assertThat(hidden()).isEqualTo(2);
    assertThat(packs()).isEqualTo(loaded);
    assertThat(status().purgeByMillis()).isBetween(deadline - 1000, deadline);
    assertThat(status().bytesToPurge()).isPositive();

    pass(Duration.ofMinutes(1));
    assertThat(List.of(ANN, BOB)).noneMatch(this::isOnAnyDisk);
    Set<String> purged = packs();
    restartAll();
    pass(TERM);
    assertThat(packs()).isEqualTo(purged);
    assertThat(status().purgeByMillis()).isZero();
    assertThat(isOnAnyDisk(CY)).isTrue();
  }

  @Test
  void anErasureAfterAPurgeWaitsForItsOwnTime() {
    eraseWithin(TERM, ANN);
    pass(Duration.ofMinutes(6));
    Set<String> purged = packs();
    long deadline = eraseWithin(TERM, BOB).purgeBy().orElseThrow().toEpochMilli();
    pass(Duration.ofMinutes(4));
    restartAll();

    assertThat(packs()).isEqualTo(purged);
    assertThat(status().purgeByMillis()).isBetween(deadline - 1000, deadline);
    pass(Duration.ofMinutes(1));
    assertThat(isOnAnyDisk(BOB)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, "nobody"})
  void aPlainErasureRemovesAllThatWaitThoughItRepeatsOneOrFindsNothing(String value) {
    erase(ANN);
    for (String waiting : List.of(BOB, CY)) {
      eraseWithin(TERM, waiting);
      assertThat(isOnAnyDisk(waiting)).isTrue();

      erase(value);

      assertThat(isOnAnyDisk(waiting)).isFalse();
      long version = status().version();
      assertThat(eraseWithin(Duration.ZERO, value).version()).isEqualTo(version);
      assertThat(eraseWithin(TERM, "nobody").purgeBy()).isEmpty();
      assertThat(status().version()).isEqualTo(version);
    }
  }

  @Test
  void aShorterTermHastensAllThatWaitThoughItFindsNothing() {
    eraseWithin(TERM, BOB);

    assertThat(eraseWithin(Duration.ofMinutes(1), "nobody").purgeBy()).isPresent();

    pass(Duration.ofMinutes(1));
    assertThat(isOnAnyDisk(BOB)).isFalse();
  }

  @Test
  void aPlainErasureOfTheSameValueRemovesAllThatWait() {
    eraseWithin(TERM, BOB);
    long deferred = eraseWithin(TERM, ANN).version();
    assertThat(eraseWithin(TERM, ANN).version()).isEqualTo(deferred);

    erase(ANN);

    assertThat(List.of(ANN, BOB)).noneMatch(this::isOnAnyDisk);
  }

  @Test
  void aShorterTermCountsAndALongerOneDoesNot() {
    eraseWithin(Duration.ofDays(30), ANN);
    eraseWithin(Duration.ofMinutes(2), BOB);
    eraseWithin(Duration.ofDays(60), BOB);
    assertThat(List.of(ANN, BOB)).allMatch(this::isOnAnyDisk);

    pass(Duration.ofMinutes(2));

    assertThat(List.of(ANN, BOB)).noneMatch(this::isOnAnyDisk);
  }

  @Test
  void neitherARepairNorAMoveCopiesTheHiddenBytes() {
    eraseWithin(TERM, ANN);
    Host emptied = scene.host(2);
    emptied.stopWith(Drive.Image.EMPTY);
    emptied.startIfDown();
    pass(Duration.ofMinutes(2));

    assertThat(has(emptied, CY)).isTrue();
    assertThat(has(emptied, ANN)).isFalse();
    assertThat(has(scene.host(0), ANN)).isTrue();
  }

  /** It alone still has the value, and the leader is asked all through its start. */
  @Test
  void aNodeThatStartsOwesItsPurgeUntilItHasTakenStock() {
    Host absent =
        cluster.hosts().stream().filter(it -> it.leadingTerm() == 0).findFirst().orElseThrow();
    absent.losePower();
    pass(Duration.ofSeconds(3));
    erase(ANN);
    assertThat(cluster.hosts()).filteredOn(it -> has(it, ANN)).containsExactly(absent);

    absent.startIfDown();
    absent.process().slowBy(50);
    Scene.Client monitor = scene.new Client(cluster.leader().orElseThrow().address());
    for (int i = 0; i < 3000 && has(absent, ANN); i++) {
      long purgeBy = monitor.call(Permacode::status).dictionaries().getFirst().purgeByMillis();
      assertThat(purgeBy > 0 || !has(absent, ANN)).isTrue();
      pass(Duration.ofMillis(10));
    }
    pass(Duration.ofSeconds(30));
    assertThat(status().purgeByMillis()).isZero();
  }

  @Test
  void aNodeThatIsDownOwesItsPurgeUntilItReturns() {
    long deadline = eraseWithin(TERM, ANN).purgeBy().orElseThrow().toEpochMilli();
    Host absent = scene.host(2);
    absent.losePower();
    pass(TERM.plusMinutes(1));
    assertThat(has(absent, ANN)).isTrue();
    assertThat(status().purgeByMillis()).isBetween(deadline - 1000, deadline);

    absent.startIfDown();
    pass(Duration.ofSeconds(30));

    assertThat(isOnAnyDisk(ANN)).isFalse();
    assertThat(status().purgeByMillis()).isZero();
  }

  @Test
  void aRestoreOfAnOlderBackupKeepsTheOriginalsDeadline() {
    backUp(IDS);
    long deadline = eraseWithin(TERM, ANN).purgeBy().orElseThrow().toEpochMilli();
    call(it -> it.drop(IDS));
    pass(A_WHILE);
    restoreBackupAs(IDS);
    assertThat(hidden()).isOne();
    call(it -> it.resume(IDS));
    pass(Duration.ofSeconds(10));

    assertThat(hidden()).isOne();
    assertThat(status().purgeByMillis()).isBetween(deadline - 1000, deadline);
    pass(TERM.dividedBy(2));
    assertThat(isOnAnyDisk(ANN)).isFalse();
  }

  @Test
  void aRestoreOfALaterBackupNeverHasTheBytes() {
    eraseWithin(TERM, ANN);
    backUp(IDS);
    call(it -> it.drop(IDS));
    pass(A_WHILE);
    restoreBackupAs(IDS);

    assertThat(isOnAnyDisk(CY)).isTrue();
    assertThat(isOnAnyDisk(ANN)).isFalse();
    assertThat(status().purgeByMillis()).isZero();
  }
}
