package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The catalog is restored from before an alter, which the nodes remember. */
class LostRuleTest {
  private static final Duration A_WHILE = Duration.ofSeconds(8);

  private final Scene scene = new Scene(1, 4, 8, 1 << 30);
  private final List<Host> hosts = scene.cluster.hosts();
  private final Host bystander = hosts.getLast();
  private final List<Drive.Image> backup;

  LostRuleTest() {
    scene.world.allowLoggedErrors(true);
    scene.new Client().call(it -> it.create("another"));
    codeOf("007");
    scene.world.runFor(A_WHILE);
    backup = scene.copyDisks().stream().map(Drive.Image::copied).toList();
  }

  private static Dictionary open(Permacode client) {
    return client.dictionary(Cluster.DICTIONARY);
  }

  private long codeOf(String value) {
    return scene.new Client().call(it -> open(it).load(Strings.of(List.of(value))).codes().get(0));
  }

  private void alter(UnaryOperator<Rule> change) {
    scene.new Client().call(it -> open(it).alter(change));
    scene.world.runFor(A_WHILE);
  }

  private void alterKind() {
    alter(rule -> rule.withKind(ValueKind.INTEGER));
  }

  private void alterMaxNew(long limit) {
    alter(rule -> rule.withMaxNew(limit));
  }

  private void restoreCatalogs() {
    List<Drive.Image> data = scene.copyDisks();
    for (int node = 0; node < 3; node++) {
      hosts.get(node).stopWith(OldCatalogTest.mix(backup.get(node), data.get(node)));
    }
    hosts.subList(0, 3).forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
  }

  private static long resume(Permacode client) {
    return client.resume(Cluster.DICTIONARY, 10).version();
  }

  private String refusal(Kind kind, Function<Permacode, ?> request) {
    CompletableFuture<?> outcome = scene.finish(scene.new Client().start(request));
    assertThat(outcome).isCompletedExceptionally();
    PermacodeException failure = (PermacodeException) outcome.exceptionNow();
    assertThat(failure.kind()).as(failure.getMessage()).isEqualTo(kind);
    return failure.getMessage();
  }

  private void assertStaysOpen() {
    scene.world.runFor(A_WHILE);
    hosts.forEach(Host::losePower);
    hosts.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
    assertThat(codeOf("007")).isOne();
  }

  @Test
  void resumeWaitsForTheAlterAndGivesItItsVersion() {
    alterKind();
    restoreCatalogs();
    assertThat(refusal(Kind.INVALID, LostRuleTest::resume))
        .contains("The lost rule: --as integer", "--old-rule");

    alterKind();
    refusal(Kind.HALTED, it -> open(it).latest());
    assertThat(scene.new Client().call(LostRuleTest::resume)).isEqualTo(2);

    assertThat(codeOf("+7")).isOne();
    assertThat(scene.new Client().call(it -> open(it).at(1).rule()).kindGiven()).isFalse();
    assertThat(scene.new Client().call(it -> open(it).at(2).rule()).kindGiven()).isTrue();
    assertStaysOpen();
  }

  /** With another dictionary open, the nodes hear of each of these alters too. */
  @Test
  void altersThatBringBackOnlyPartOfItAreNotEnough() {
    alterKind();
    alterMaxNew(2);
    restoreCatalogs();
    scene.new Client().call(it -> it.resume("another", 0));
    for (long limit : new long[] {5, 4, 2}) {
      alterMaxNew(limit);
    }

    assertThat(refusal(Kind.INVALID, LostRuleTest::resume))
        .contains("The lost rule: --as integer --max-new 2", "The old rule: --max-new 2");
    alterKind();
    scene.new Client().call(LostRuleTest::resume);
    assertStaysOpen();
  }

  @Test
  void theWordOnAnotherDictionaryHidesNothing() {
    alterMaxNew(2);
    restoreCatalogs();
    assertThat(refusal(Kind.INVALID, Permacode::resumeWithNothingLost))
        .contains("has seen an alter");
    scene.new Client().call(it -> it.resume("another", 0));
    scene.world.runFor(A_WHILE);
    hosts.forEach(Host::losePower);
    hosts.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);

    assertThat(refusal(Kind.INVALID, Permacode::resumeWithNothingLost)).contains("--max-new 2");
  }

  @Test
  void aRuleThatWasGivenUpStopsNothingAgainNorDoesAnEarlierOne() {
    alterMaxNew(5);
    bystander.losePower();
    alterMaxNew(2);
    restoreCatalogs();

    scene.new Client().call(it -> it.resumeUnderOldRule(Cluster.DICTIONARY, 10));

    assertThat(scene.new Client().call(it -> open(it).rule()).maxNew()).isEqualTo(Rule.NO_LIMIT);
    assertStaysOpen();
  }

  @Test
  void aNodeThatTurnsUpWithItAfterTheResumeStopsThatDictionaryAgain() {
    alterMaxNew(2);
    bystander.losePower();
    for (int node = 0; node < 3; node++) {
      hosts.get(node).stopWith(backup.get(node));
    }
    hosts.subList(0, 3).forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
    scene.new Client().call(Permacode::resumeWithNothingLost);

    bystander.startIfDown();
    scene.world.runFor(A_WHILE);

    assertThat(refusal(Kind.HALTED, it -> open(it).latest())).contains("lost an alter");
    scene.new Client().call(it -> it.dictionary("another").latest());
    refusal(Kind.INVALID, LostRuleTest::resume);
    alterMaxNew(2);
    scene.new Client().call(LostRuleTest::resume);
    assertStaysOpen();
  }

  @Test
  void soDoesOneThatTurnsUpAfterMoreAltersThanWereLost() {
    alterMaxNew(2);
    bystander.losePower();
    for (int node = 0; node < 3; node++) {
      hosts.get(node).stopWith(backup.get(node));
    }
    hosts.subList(0, 3).forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
    scene.new Client().call(Permacode::resumeWithNothingLost);
    alterMaxNew(8);
    alterMaxNew(9);

    bystander.startIfDown();
    scene.world.runFor(A_WHILE);

    assertThat(refusal(Kind.INVALID, LostRuleTest::resume)).contains("lost rule: --max-new 2");
  }

  @Test
  void altersThatLeftTheRuleAsItWasAreNoLoss() {
    alterMaxNew(2);
    alterMaxNew(Rule.NO_LIMIT);
    restoreCatalogs();

    scene.new Client().call(LostRuleTest::resume);
    assertStaysOpen();
  }
}
