package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Loaded;
import dev.permacode.client.Permacode;
import dev.permacode.client.Prepared;
import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loads that are checked before they commit, and the limits on what one may add. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CommitTermsTest {
  private LocalNodes nodes;
  private Permacode client;

  @BeforeAll
  void start(@TempDir Path folder) {
    nodes = new LocalNodes(folder, 1);
    client = nodes.client();
  }

  @AfterAll
  void stop() {
    nodes.close();
  }

  private Dictionary create() {
    return client.create(
        LoadOptions.defaults().id(),
        DictionaryOptions.defaults()
            .withReplicas(1)
            .withShards(2)
            .withRule(Rule.DEFAULT.withKind(ValueKind.BYTES)));
  }

  private Dictionary loaded(int times, int strings) {
    Dictionary dictionary = create();
    for (int i = 0; i < times; i++) {
      dictionary.load(ids(0, strings));
    }
    return dictionary;
  }

  private static Strings ids(int from, int to) {
    return Strings.of(IntStream.range(from, to).mapToObj(id -> "id" + id).toList());
  }

  private static Load begin(Dictionary dictionary, LoadOptions options, Strings values) {
    Load load = dictionary.begin(options);
    RowStream stream = load.newStream();
    stream.add(values);
    stream.end();
    return load;
  }

  @Test
  void aPreparedLoadThatIsClosedAddsNothing() {
    Dictionary users = loaded(1, 10);
    try (Load load = begin(users, LoadOptions.defaults(), ids(5, 30))) {
      assertThat(load.prepare()).isEqualTo(new Prepared(2, 25, 0, 0, 20, 30));
    }
    assertThat(users.load(ids(0, 11)).result().version()).isEqualTo(2);
    assertThat(users.latest().size()).isEqualTo(11);
  }

  @Test
  void aPreparedLoadLetsRivalsPassAndGetsTheirCodes() {
    Dictionary users = create();
    try (Load load = users.begin(LoadOptions.defaults())) {
      RowStream stream = load.newStream();
      stream.add(ids(0, 100));
      stream.end();
      assertThat(load.prepare().added()).isEqualTo(100);
      assertThat(users.load(ids(60, 200)).result().version()).isEqualTo(1);
      assertThat(load.commit().added()).isEqualTo(60);
      assertThat(stream.nextCodes(100).array())
          .isEqualTo(users.latest().encode(ids(0, 100)).array());
    }
  }

  @Test
  void onePartWithholdsTheCommitOfAll() {
    Dictionary users = create();
    LoadOptions hour = LoadOptions.defaults();
    CompletableFuture<Loaded> other =
        CompletableFuture.supplyAsync(
            () -> users.load(hour.withPart(1, 2), ids(5, 20)), Thread::startVirtualThread);
    try (Load load = begin(users, hour.withPart(0, 2), ids(0, 10))) {
      assertThat(load.prepare().added()).isEqualTo(20);
      assertThat(users.load(ids(0, 1)).result().version()).isEqualTo(1);
      assertThat(load.commit().added()).isEqualTo(19);
    }
    assertThat(other.join().result().version()).isEqualTo(2);
  }

  @Test
  void twoRunsOfOneIdDoNotWaitForEachOther() {
    Dictionary users = create();
    LoadOptions hour = LoadOptions.defaults();
    try (Load first = begin(users, hour, ids(0, 10));
        Load second = begin(users, hour, ids(0, 10))) {
      assertThat(first.prepare()).isEqualTo(second.prepare());
      assertThat(first.commit().mark()).isEqualTo(second.commit().mark());
    }
  }

  @Test
  void anotherColumnIsRefusedUntilTheLoadInsists() {
    Dictionary campaigns = loaded(4, 200);
    campaigns.load(ids(0, 0));
    // Repeated rows are not known strings.
    Strings users =
        Strings.of(IntStream.range(0, 50_000).mapToObj(row -> "u" + row % 10_001).toList());
    assertThatThrownBy(() -> campaigns.load(users))
        .hasMessageContainingAll("10,001 strings to the 200", "--max-new 10001");
    assertThatThrownBy(() -> campaigns.load(LoadOptions.defaults().withMaxNew(10_000), users))
        .hasMessageContaining("--max-new is 10,000");
    assertThat(campaigns.load(LoadOptions.defaults().withMaxNew(10_001), users).result().version())
        .isEqualTo(6);
  }

  @Test
  void onlyAFloodThatIsLetInEndsTheGuard() {
    Dictionary campaigns = loaded(4, 200);
    campaigns.getOrAssign(ids(200, 201));

    assertThatThrownBy(() -> campaigns.load(ids(201, 10_202)))
        .hasMessageContaining("Check the column");

    campaigns.load(LoadOptions.defaults().withMaxNew(10_001), ids(201, 10_202));
    assertThat(campaigns.load(ids(10_202, 110_000)).result().size()).isEqualTo(110_000);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 200, 200, 20000, only two loads were mostly known",
    "4, 200, 200, 10200, it adds only 10000",
    "4, 2000, 2000, 20000, the dictionary gets only ten times larger",
    "4, 200, 0, 20000, a whole percent is known"
  })
  void aLoadThatLacksOneSignPasses(int loads, int held, int from, int to, String why) {
    assertThat(loaded(loads, held).load(ids(from, to)).result().size()).as(why).isEqualTo(to);
  }
}
