package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Spelling;
import dev.permacode.core.values.Spellings;
import dev.permacode.core.values.ValueKind;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An erased id keeps its code, whether its dictionary gets a kind before or afterwards. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ErasedIdsTest {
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

  private static Strings of(String... cells) {
    return Strings.of(List.of(cells));
  }

  private Dictionary holding(Rule rule, String... cells) {
    DictionaryOptions options = DictionaryOptions.defaults().withReplicas(1).withShards(1);
    Dictionary dictionary = client.create(LoadOptions.defaults().id(), options.withRule(rule));
    dictionary.load(LoadOptions.defaults().withReading(Reading.EXACT), of(cells));
    return dictionary;
  }

  private static Codes erase(Snapshot version, String cell) {
    Codes code = version.encode(of(cell));
    version.erase(code).awaitHidden();
    return code;
  }

  @ParameterizedTest
  @CsvSource({
    "INTEGER, 42, 12345",
    "INTEGER, 00042, 12345",
    "INTEGER, -00042, 123456",
    "INTEGER, 42.0, 7.0",
    "UUID, 0000000a-aaaa-4bbb-8ccc-dddddddddddd, 00000001-1111-4111-8111-111111111111",
    "UUID, 0000000A-AAAA-4BBB-8CCC-DDDDDDDDDDDD, 00000001-1111-4111-8111-111111111111",
    "UUID, 0000000AAAAA4BBB8CCCDDDDDDDDDDDD, 00000001111141118111111111111111"
  })
  void aKindTakesTheSpellingThatLoadsHaveRecorded(ValueKind kind, String erased, String kept) {
    Dictionary ids = holding(Rule.DEFAULT, erased, kept);
    Codes code = erase(ids.latest(), erased);

    ids.alter(kind);

    assertThat(ids.load(of(erased)).codes().array()).isEqualTo(code.array());
    assertThat(ids.latest().decode(code).isNull(0)).isTrue();
  }

  @Test
  void noKindIsGivenOrAdvisedIfAnErasedIdMayHaveHadAnotherSpelling() {
    Dictionary ids = holding(Rule.DEFAULT, "+42", "7", "8");
    erase(ids.latest(), "+42");

    assertThatThrownBy(() -> ids.alter(ValueKind.INTEGER)).hasMessageContaining("erased");
    assertThatThrownBy(() -> ids.load(of("9.0")))
        .hasMessageContaining("Correct the input")
        .hasMessageNotContaining("--as integer");
    ids.alter(ValueKind.BYTES);
  }

  @Test
  void aRunsOwnKindDoesNotRespellAnErasedId() {
    Dictionary ids = holding(Rule.DEFAULT.withKind(ValueKind.BYTES), "00042", "12345");
    erase(ids.latest(), "00042");
    LoadOptions asInteger =
        LoadOptions.defaults().withReading(Reading.DEFAULT.withKind(ValueKind.INTEGER));

    assertThatThrownBy(() -> ids.load(asInteger, of("00042")))
        .hasMessageContaining("leading zeros");
  }

  /** As 0.5.0 erased, and as an admin does who may not decode. */
  @ParameterizedTest
  @CsvSource({"00042", "42"})
  void aRunsOwnKindIsRefusedIfAnIdWasErasedUnread(String cell) {
    Dictionary ids = holding(Rule.DEFAULT.withKind(ValueKind.BYTES), "00042", "12345");
    Codes code = ids.latest().encode(of("00042"));
    Head head =
        client.context().ask(new CatalogRequest.Latest(ids.id(), false, 0, "")).lineage().head();
    client.context().ask(new CatalogRequest.Erase(ids.id(), head, new int[1], code.array(), ""));

    LoadOptions asInteger =
        LoadOptions.defaults().withReading(Reading.DEFAULT.withKind(ValueKind.INTEGER));
    assertThatThrownBy(() -> ids.load(asInteger, of(cell))).hasMessageContaining("erased");
    assertThat(ids.load(of("00042")).codes().array()).isEqualTo(code.array());
    ids.load(asInteger.withReading(Reading.EXACT.withKind(ValueKind.INTEGER)), of("7"));
  }

  private Reply.Versions newest(Dictionary ids) {
    return client.context().ask(new CatalogRequest.Latest(ids.id(), false, 0, ""));
  }

  @Test
  void aRunsOwnKindIsRefusedIfAnOldSurveyPassedOverAnErasedId() {
    // 0.5.0 reported both strings as scanned, with only the spelling of the one that was left.
    Dictionary plain = holding(Rule.DEFAULT.withKind(ValueKind.BYTES), "54321", "12345");
    erase(plain.latest(), "54321");
    Spellings reported = newest(plain).values().spellings();
    Dictionary ids = holding(Rule.DEFAULT.withKind(ValueKind.BYTES), "00042", "12345");
    Codes code = ids.latest().encode(of("00042"));
    Head before = newest(ids).lineage().head();
    client.context().ask(new CatalogRequest.Erase(ids.id(), before, new int[1], code.array(), ""));
    Head after = newest(ids).lineage().head();
    client.context().ask(new CatalogRequest.Survey(ids.id(), after, 0, reported));
    LoadOptions asInteger =
        LoadOptions.defaults().withReading(Reading.DEFAULT.withKind(ValueKind.INTEGER));

    assertThatThrownBy(() -> ids.load(asInteger, of("00042"))).hasMessageContaining("--exact");
    assertThatThrownBy(() -> ids.latest().reading(asInteger.reading()))
        .hasMessageContaining("--exact");
  }

  @Test
  void anErasureOfIdsInTheStandardSpellingLeavesAnExactRunItsOwnKind() {
    Dictionary ids = holding(Rule.DEFAULT.withKind(ValueKind.BYTES), "42", "12345");
    Snapshot before = ids.latest();
    Codes code = erase(ids.latest(), "42");
    Reading integers = Reading.EXACT.withKind(ValueKind.INTEGER);

    before.reading(integers);

    assertThatThrownBy(
            () ->
                ids.load(LoadOptions.defaults().withReading(integers.withExact(false)), of("042")))
        .hasMessageContaining("add --exact");
    assertThat(ids.load(LoadOptions.defaults().withReading(integers), of("042")).codes().array())
        .isEqualTo(code.array());
  }

  @Test
  void anErasureFromADictionaryOfBytesRecordsNoPrefix() {
    Dictionary ids = holding(Rule.DEFAULT.withKind(ValueKind.BYTES), "Zoe_Quill7");
    erase(ids.latest(), "Zoe_Quill7");
    assertThat(
            client
                .context()
                .ask(new CatalogRequest.Latest(ids.id(), false, 0, ""))
                .values()
                .spellings()
                .all())
        .isNotEmpty()
        .noneMatch(it -> it.style() == Spelling.Style.PREFIX);
  }

  @Test
  void aSurveyAfterTheErasureProvesNothing() {
    Dictionary ids = holding(Rule.DEFAULT.withKind(ValueKind.BYTES), "42", "12345");
    erase(ids.latest(), "42");
    ids.latest().reading(Reading.EXACT.withKind(ValueKind.INTEGER));

    assertThatThrownBy(() -> ids.alter(ValueKind.INTEGER)).hasMessageContaining("erased");
  }

  @Test
  void noSnapshotErasesAnIdInASpellingOfItsOwn() {
    Dictionary ids = holding(Rule.DEFAULT, "+42", "7", "8");
    Snapshot old = ids.latest();
    ids.alter(ValueKind.INTEGER);

    for (Snapshot version : List.of(old, ids.latest().under(Rule.DEFAULT))) {
      assertThatThrownBy(() -> erase(version, "+42")).hasMessageContaining("can't be erased");
    }
    assertThat(old.decode(erase(old, "7")).isNull(0)).isTrue();
  }

  @Test
  void theCatalogRefusesAnErasureThatWasCheckedBeforeTheAlter() {
    Dictionary ids = holding(Rule.DEFAULT, "+42", "7", "8");
    long id = ids.topology().layouts().getFirst().spec().id();
    Codes code = ids.latest().encode(of("+42"));
    Head checked =
        client.context().ask(new CatalogRequest.Latest(id, false, 0, "")).lineage().head();
    CatalogRequest.Erase late = new CatalogRequest.Erase(id, checked, new int[1], code.array(), "");
    ids.alter(ValueKind.INTEGER);

    assertThatThrownBy(() -> client.context().ask(late)).hasMessageContaining("Nothing was erased");
    assertThat(ids.latest().decode(code).text(0)).isEqualTo("+42");
  }
}
