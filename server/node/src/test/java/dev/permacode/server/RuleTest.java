package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Assigner;
import dev.permacode.client.BulkEncoder;
import dev.permacode.client.Contribution;
import dev.permacode.client.Crew;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Loaded;
import dev.permacode.client.Origin;
import dev.permacode.client.Permacode;
import dev.permacode.client.Receipt;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Uuids;
import dev.permacode.core.values.ValueKind;
import dev.permacode.testkit.KnownIssue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A dictionary's rule for values, as clients of a real node meet it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RuleTest {
  private static final Rule UUIDS = Rule.DEFAULT.withKind(ValueKind.UUID);
  private static final Rule INTEGERS = Rule.DEFAULT.withKind(ValueKind.INTEGER);
  private static final Rule BYTES = Rule.DEFAULT.withKind(ValueKind.BYTES);
  private static final Reading AS_UUID = Reading.EXACT.withKind(ValueKind.UUID);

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

  private Dictionary create(Rule rule) {
    DictionaryOptions options = DictionaryOptions.defaults().withReplicas(1).withShards(2);
    return client.create(LoadOptions.defaults().id(), options.withRule(rule));
  }

  private static String lower(int number) {
    return "%08x-aaaa-4bbb-8ccc-dddddddddddd".formatted(number);
  }

  private static String upper(int number) {
    return lower(number).toUpperCase(Locale.ROOT);
  }

  private static Strings of(@Nullable String... cells) {
    return Strings.of(Arrays.asList(cells));
  }

  private static Strings ids(int from, int to, IntFunction<String> id) {
    return Strings.of(IntStream.range(from, to).mapToObj(id).toList());
  }

  private static Loaded load(Dictionary dictionary, Reading reading, Strings cells) {
    return dictionary.load(LoadOptions.defaults().withReading(reading), cells);
  }

  private static void fill(RowStream stream, Strings cells) {
    stream.add(cells);
    stream.end();
  }

  private static void assertRefused(ThrowingCallable call, String... words) {
    assertThatThrownBy(call)
        .hasFieldOrPropertyWithValue("kind", PermacodeException.Kind.INVALID)
        .hasMessageContainingAll(words);
  }

  private static List<CompletableFuture<LoadResult>> inParts(
      Dictionary dictionary, String id, Strings... parts) {
    List<CompletableFuture<LoadResult>> results = new ArrayList<>();
    for (Strings part : parts) {
      LoadOptions options =
          LoadOptions.defaults().withId(id).withPart(results.size(), parts.length);
      results.add(
          CompletableFuture.supplyAsync(
              () -> dictionary.load(options, part).result(), Thread::startVirtualThread));
    }
    return results;
  }

  private static Crew crewOf(Contribution member) {
    return crewOf(member.promise(), member::deliver);
  }

  private static Crew crewOf(Receipt first, Function<Ticket, Receipt> delivery) {
    return new Crew() {
      private Receipt receipt = first;

      @Override
      public List<Receipt> receipts() {
        return List.of(receipt);
      }

      @Override
      public void deliver(List<Receipt> astray, Ticket ticket) {
        receipt = delivery.apply(ticket);
      }
    };
  }

  @Test
  void anInvalidRowKeepsItsPlaceAndIsToldOf() {
    Dictionary numbers =
        create(INTEGERS.withNulls(List.of("0")).withMaxInvalid(Fraction.parse("20%")));
    List<String> told = new ArrayList<>();
    try (Load load =
        numbers.begin(
            LoadOptions.defaults().withReading(Reading.DEFAULT.withNulls(List.of("-"))))) {
      RowStream stream =
          load.newStream(
              new Origin() {
                @Override
                public void invalid(long row, String cell) {
                  told.add(row + ":" + cell);
                }
              });
      stream.add(of("7", "0.0"));
      fill(stream, of("-", "seven", "007"));
      LoadResult result = load.commit();
      assertThat(List.of(result.rows(), result.nulls(), result.invalid()))
          .containsExactly(5L, 2L, 1L);
      assertThat(stream.nextCodes(5).array()).containsExactly(1, 0, 0, 0, 1);
    }
    assertThat(told).containsExactly("3:seven");
    Snapshot latest = numbers.latest();
    assertThat(latest.find(of("+7", "seven")).array()).containsExactly(1, 0);
    assertThat(latest.encode(of("+7", "00")).array()).containsExactly(1, 0);
    assertRefused(() -> latest.encode(of("7", "seven")), "\"seven\", at index 1");
  }

  @Test
  void theShareIsOfTheWholeLoadAndEveryPartHearsTheVerdict() {
    Dictionary users = create(UUIDS.withMaxInvalid(Fraction.parse("1%")));
    for (CompletableFuture<LoadResult> part :
        inParts(users, "hour", of("x"), of("y"), ids(0, 99, RuleTest::lower))) {
      assertRefused(() -> unwrap(part), "2 of 101 rows", "--max-invalid 2%");
    }
    assertThat(users.latest().version()).isZero();
    assertThat(inParts(users, "hour", of("x"), of(), ids(0, 99, RuleTest::lower)))
        .map(part -> unwrap(part).added())
        .containsOnly(99L);
  }

  private static LoadResult unwrap(CompletableFuture<LoadResult> part) {
    Throwable failure = part.handle((_, thrown) -> thrown).join();
    if (failure != null && failure.getCause() instanceof PermacodeException refusal) {
      throw refusal;
    }
    return part.join();
  }

  @Test
  void twoSpellingsAreFoundAcrossPartsCrewsAndRivals() {
    Dictionary users = create(Rule.DEFAULT);
    for (CompletableFuture<LoadResult> part : inParts(users, "h", of(lower(1)), of(upper(2)))) {
      assertRefused(() -> unwrap(part), "in upper case", "--as uuid");
    }
    try (Load load = users.begin(LoadOptions.defaults());
        Contribution member = users.contribute(load.ticket(), false)) {
      RowStream late = member.newStream();
      Crew crew = crewOf(member);
      fill(late, of(upper(2)));
      fill(load.newStream(), of(lower(1)));
      assertRefused(() -> load.commit(crew), "in upper case");
    }
    try (Load load = users.begin(LoadOptions.defaults())) {
      fill(load.newStream(), of(upper(2)));
      users.load(of(lower(1)));
      assertRefused(load::commit, "holds a UUID in lower case");
    }
    assertThat(users.latest().count()).isOne();
    try (BulkEncoder encoder = users.latest().reading(Reading.DEFAULT).bulkEncoder()) {
      fill(encoder.newStream(), of(upper(1)));
      assertRefused(encoder::finish, "holds a UUID in lower case");
    }
  }

  @Test
  void aHundredJunkIdsEndNoGuard() {
    Dictionary numbers = create(Rule.DEFAULT);
    numbers.load(ids(0, 10_000, Integer::toString));
    numbers.load(ids(100, 200, n -> n + "x"));
    assertRefused(() -> numbers.load(of("NULL")), "null");
    assertRefused(() -> numbers.load(of("0042")), "leading zeros");

    Dictionary atOnce = create(Rule.DEFAULT);
    Strings dirty = ids(0, 10_000, n -> n == 0 ? "NULL" : n / 100 == 1 ? n + "x" : "" + n);
    assertRefused(() -> atOnce.load(dirty), "null");
  }

  @Test
  void idsInBase36MaySpellAnythingLoadAfterLoad() {
    Dictionary codes = create(Rule.DEFAULT);
    for (int first = 0; first < 4_000; first += 1_000) {
      codes.load(ids(first, first + 1_000, n -> Integer.toString(36 * 36 * 36 + 401 * n, 36)));
    }
    assertThat(codes.load(of("null", "0042", "42")).result().added()).isEqualTo(3);
  }

  @Test
  void soMayLongOnesInOneCase() {
    Dictionary codes = create(Rule.DEFAULT);
    codes.load(ids(0, 2_000, n -> Long.toString(30_000_000_000L + 99_999_989L * n, 36)));
    assertThat(codes.load(of("01234567", "7654321")).result().added()).isEqualTo(2);
  }

  @Test
  void anAlterFailsNoGetOrAssign() {
    Dictionary users = create(BYTES);
    CompletableFuture<?> alters =
        CompletableFuture.runAsync(
            () ->
                IntStream.range(100, 300)
                    .forEach(most -> users.alter(rule -> rule.withMaxNew(most))));
    for (int call = 1; !alters.isDone(); call++) {
      assertThat(users.getOrAssign(of("user" + call)).codes().get(0)).isEqualTo(call);
    }
    alters.join();
  }

  @Test
  void norDoLoadsWhoseSpellingsItsOwnKindHasYetToRead() {
    Dictionary users = create(BYTES);
    CompletableFuture<?> rivals =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 50).forEach(id -> users.load(of(lower(id)))));
    Assigner assigner = users.newAssigner(AS_UUID);
    for (int id = 100; !rivals.isDone(); id++) {
      Codes codes = assigner.getOrAssign(of(upper(id))).codes();
      assertThat(users.latest().decode(codes).text(0)).isEqualTo(lower(id));
    }
    rivals.join();
  }

  @Test
  void aBlankIsSuspectOnlyWhereItMayBeANull() {
    Dictionary users = create(Rule.DEFAULT);
    try (Load load = users.begin(LoadOptions.defaults())) {
      Origin text =
          new Origin() {
            @Override
            public boolean blankMayBeNull() {
              return true;
            }
          };
      fill(load.newStream(text), of("ann", ""));
      assertRefused(load::commit, "index 1", "--null ''");
    }
    assertThat(users.load(of("ann", "")).result().added()).isEqualTo(2);
  }

  @Test
  void maxNewCountsWhatIsLeftAfterRivals() {
    Dictionary users = create(UUIDS.withMaxNew(2));
    assertRefused(() -> users.load(ids(0, 3, RuleTest::lower)), "add 3 strings", "--max-new 3");
    try (Load load = users.begin(LoadOptions.defaults())) {
      fill(load.newStream(), ids(0, 3, RuleTest::lower));
      users.load(of(lower(0)));
      assertThat(load.commit().added()).isEqualTo(2);
    }
  }

  @Test
  void aLoadThatMissedAltersIsRefusedEvenIfTheKindIsBack() {
    Dictionary users = create(UUIDS);
    try (Load load = users.begin(LoadOptions.defaults())) {
      users.alter(ValueKind.BYTES);
      try (Contribution member = users.contribute(load.ticket(), false)) {
        fill(member.newStream(), of(upper(1)));
        users.alter(ValueKind.UUID);
        assertRefused(() -> load.commit(crewOf(member)), "was altered");
      }
    }
    try (Load load = users.begin(LoadOptions.defaults())) {
      fill(load.newStream(), of(upper(1)));
      users.alter(ValueKind.UUID);
      assertThat(load.commit().size()).as("after an alter that changed nothing").isOne();
    }
  }

  @Test
  void aVersionKeepsItsRuleForRerunsAndPinnedReads() {
    Dictionary numbers = create(INTEGERS);
    numbers.load("first", of("007"));
    numbers.alterExactly(rule -> rule.withKind(ValueKind.BYTES));
    assertThat(numbers.latest().find(of("007")).has(0)).isFalse();
    numbers.load("second", of("007"));
    assertThat(numbers.load("first", of("007")).codes().get(0)).isOne();
    assertThat(numbers.at(1).encode(of("007")).get(0)).isOne();
    assertThat(numbers.at(3).encode(of("007")).get(0)).isEqualTo(2);
    assertRefused(() -> numbers.alter(ValueKind.INTEGER), "\"7\" (code 1) and \"007\" (code 2)");
  }

  @Test
  void oneVersionIsReadUnderOneRule() {
    Dictionary numbers = create(BYTES);
    numbers.load(of("7"));
    for (ValueKind kind : List.of(ValueKind.INTEGER, ValueKind.BYTES)) {
      numbers.alterExactly(rule -> rule.withKind(kind));
      Snapshot latest = numbers.latest();
      assertThat(numbers.at(latest.version()).find(of("007")).array())
          .isEqualTo(latest.find(of("007")).array());
    }
    numbers.alter(rule -> rule.withMaxNew(5));
    assertThat(numbers.latest().version()).isEqualTo(3);
  }

  @Test
  void rawUuidsThatLookLikeTextKeepTheirCodes() {
    String likeText = "41424344-4546-4748-494a-4b4c4d4e4f50";
    Strings raw = new Strings();
    for (String id : List.of(lower(1), likeText, lower(2))) {
      raw.add(HexFormat.of().parseHex(id.replace("-", "")), 0, 16);
    }
    Dictionary users = create(Rule.DEFAULT);
    long[] codes = users.load(raw).codes().array();
    users.alter(ValueKind.UUID);
    assertThat(users.load(of(lower(1), likeText, lower(2))).codes().array()).isEqualTo(codes);
    assertThat(users.load(raw).codes().array()).isEqualTo(codes);
    assertThat(users.latest().encode(of("ABCDEFGHIJKLMNOP")).get(0)).isEqualTo(codes[1]);

    users.alterExactly(rule -> rule.withKind(ValueKind.BYTES));
    users.load(of(likeText));
    assertRefused(() -> users.alter(ValueKind.UUID), "ABCDEFGHIJKLMNOP", likeText);
  }

  @Test
  void everyRunGivesJunkTheCodeOfAUuidThatItsOwnLoadAdds() {
    Dictionary users = create(UUIDS.withMaxInvalid(Fraction.parse("90%")));
    Strings cells = ids(0, 10_000, row -> row % 2 == 0 ? lower(row) : "junk(%010d)".formatted(row));
    List<Integer> alsoUuids = List.of(1, 2047, 2049, 4097, 9999);
    alsoUuids.forEach(row -> cells.add(Uuids.ofRaw(Cells.of(cells, row))));

    Codes first = users.load("hour", cells).codes();

    assertThat(IntStream.range(0, 10_000).filter(row -> row % 2 == 1 && first.has(row)).boxed())
        .isEqualTo(alsoUuids);
    assertThat(first.array()).isEqualTo(users.load("hour", cells).codes().array());
  }

  @Test
  void soDoesACrewWithOneThatAnotherLoadAddsMeanwhile() {
    Dictionary users = create(UUIDS.withMaxInvalid(Fraction.parse("90%")));
    try (Load load = users.begin(LoadOptions.defaults());
        Contribution member = users.contribute(load.ticket(), true)) {
      RowStream rows = member.newStream();
      rows.add(of(lower(1), "NotAvailable(12)"));
      fill(rows, of("NotAvailable(34)"));
      users.load(of(Uuids.ofRaw("NotAvailable(34)")));
      load.commit(crewOf(member));

      assertThat(member.fetchCodes(load.ticket())).isTrue();
      assertThat(rows.nextCodes(3).array()).containsExactly(2, Codes.NONE, 1);
    }
  }

  @Test
  void aCallKeepsItsTypeOnItsWayToTheJoiner() {
    Assigner users =
        create(Rule.DEFAULT.withKind(ValueKind.UUID))
            .newAssigner(Reading.DEFAULT, Assigner.OnInvalid.NULL);
    // Both have a UUID's version by chance, so only their type tells.
    Strings text = of("client \u00e9tranger");
    assertThat(users.getOrAssign(text).invalid()).isEqualTo(1);
    Strings bytes = new Strings();
    bytes.add(text.bytes(), 0, text.length(0));
    bytes.addAll(of("client \u00e9loigner"), 0, 1);
    assertThat(users.getOrAssign(bytes).codes().array()).containsExactly(1, Codes.NONE);
  }

  @Test
  void aRunsOwnKindGivesHeldTextNoSecondCodeAsBytes() {
    Strings cells = of(lower(1));
    // It has a UUID's version by chance.
    Cells.add(Cells.ofText("client \u00e9tranger"), cells);
    Dictionary users = create(BYTES);
    users.load(cells);
    Reading asUuid = Reading.EXACT.withKind(ValueKind.UUID);
    assertThat(users.newAssigner(asUuid, Assigner.OnInvalid.NULL).getOrAssign(cells).invalid())
        .isEqualTo(1);
  }

  @Test
  void junkThatAnAlterGaveUpGetsNoSecondCodeAsBytes() {
    Strings cells = of(lower(1));
    Cells.add("NotAvailable(12)", cells);
    Dictionary users = create(BYTES);
    users.load(cells);
    users.alter(rule -> rule.withKind(ValueKind.UUID).withMaxInvalid(Fraction.parse("50%")));
    assertThat(users.load(cells).codes().has(1)).isFalse();
  }

  @Test
  void anEncodeThatMissesLearnsTheSpellingsThatAreHeld() {
    Dictionary users = create(BYTES);
    users.load(of(upper(1)));
    // As after an upgrade: no kind, and strings that no load has looked at.
    users.alterExactly(_ -> Rule.DEFAULT);
    try (BulkEncoder encoder = users.latest().reading(Reading.DEFAULT).bulkEncoder()) {
      fill(encoder.newStream(), of(lower(1)));
      assertRefused(encoder::finish, "holds a UUID in upper case");
    }
  }

  @Test
  void aCrewIsNotConfirmedWithoutItsStrings() {
    Dictionary users = create(Rule.DEFAULT);
    for (String crews : List.of("ann", "late")) {
      try (Load load = users.begin(LoadOptions.defaults().withId("with " + crews));
          Contribution member = users.contribute(load.ticket(), true)) {
        RowStream stream = member.newStream();
        fill(stream, of(crews));
        long ann = users.load("with " + crews, of("ann")).codes().get(0);
        if (crews.equals("late")) {
          assertThatThrownBy(() -> load.commit(crewOf(member)))
              .hasFieldOrPropertyWithValue("kind", PermacodeException.Kind.MISSING);
        } else {
          load.commit(crewOf(member));
          assertThat(member.fetchCodes(load.ticket())).isTrue();
          assertThat(stream.nextCodes(1).get(0)).isEqualTo(ann);
        }
      }
    }
  }

  @Test
  void aContributionThatIsLostAfterAnotherRunsCommitIsReplacedAndChecked() {
    Dictionary users = create(Rule.DEFAULT);
    for (String crews : List.of("ann", "late")) {
      try (Load load = users.begin(LoadOptions.defaults().withId("with " + crews))) {
        Function<Ticket, Receipt> task =
            ticket -> {
              try (Contribution member = users.contribute(ticket, false)) {
                fill(member.newStream(), of(crews));
                return member.deliver(ticket);
              }
            };
        Crew crew = crewOf(task.apply(load.ticket()), task);
        users.load("with " + crews, of("ann"));
        if (crews.equals("late")) {
          assertThatThrownBy(() -> load.commit(crew))
              .hasFieldOrPropertyWithValue("kind", PermacodeException.Kind.MISSING);
        } else {
          assertThat(load.commit(crew).size()).isEqualTo(1);
        }
      }
    }
    assertThat(users.latest().count()).isEqualTo(1);
  }

  @Test
  void aRunThatAnotherRuleOvertookGivesNoCodes() {
    Dictionary numbers = create(INTEGERS);
    numbers.load(of("7"));
    try (Load load = numbers.begin(LoadOptions.defaults().withId("hour"))) {
      fill(load.newStream(), of("007"));
      numbers.alterExactly(rule -> rule.withKind(ValueKind.BYTES));
      numbers.load("hour", of("007"));
      assertThatThrownBy(load::commit).hasMessageContainingAll("was altered", "run it again");
    }
  }

  @Test
  void aKindKeepsTheSpellingThatIsHeld() {
    Dictionary users = create(Rule.DEFAULT);
    long code = users.load(of(upper(1), "junk")).codes().get(0);
    users.alter(rule -> rule.withKind(ValueKind.UUID).withMaxInvalid(Fraction.parse("50%")));
    Codes codes = users.load(of(lower(1), lower(2))).codes();
    assertThat(codes.array()).containsExactly(code, 3);
    assertThat(users.latest().decode(codes).text(1)).isEqualTo(upper(2));

    Dictionary zips = create(Rule.DEFAULT);
    zips.load(of("10001", "94110", "02134"));
    assertThat(zips.alter(rule -> rule.withKind(ValueKind.INTEGER)).strays()).isEmpty();
    Codes more = zips.load(of("501", "2134")).codes();
    assertThat(zips.latest().decode(more).text(0)).isEqualTo("00501");
    assertThat(zips.latest().count()).isEqualTo(4);
  }

  @Test
  void everyIdKeepsItsCodeInADictionaryOfSeveralSpellings() {
    Dictionary users = create(BYTES);
    IntFunction<String> held =
        n -> n < 3 ? lower(n).replace("bbb", "BBB") : n < 1_500 ? upper(n) : lower(n);
    long[] codes = users.load(ids(0, 4_000, held)).codes().array();
    Rule rule = users.alter(old -> old.withKind(ValueKind.UUID));
    assertThat(rule.forms()).hasSize(2);
    assertThat(rule.strays()).hasSize(3);
    for (IntFunction<String> spelling :
        List.<IntFunction<String>>of(RuleTest::lower, RuleTest::upper)) {
      assertThat(users.latest().encode(ids(0, 4_000, spelling)).array()).isEqualTo(codes);
      assertThat(users.load(ids(0, 4_001, spelling)).codes().array())
          .startsWith(codes)
          .endsWith(4_001);
    }

    users.alterExactly(old -> old.withKind(ValueKind.BYTES));
    users.load(of(lower(0), lower(7)));
    assertRefused(() -> users.alter(ValueKind.UUID), "2 of the strings", held.apply(0), upper(7));
    assertThat(users.kind()).isEqualTo(ValueKind.BYTES);
  }

  @Test
  void aRunsOwnKindNeverRespellsAHeldId() {
    for (Rule rule : List.of(Rule.DEFAULT, BYTES)) {
      Dictionary users = create(rule);
      load(users, Reading.EXACT, of(lower(1)));
      assertThat(load(users, AS_UUID, of(upper(1))).result().added()).isZero();
      load(users, Reading.EXACT, of(upper(2)));
      assertRefused(() -> load(users, AS_UUID, of(upper(2))), "holds a UUID in upper", "alter");
      assertRefused(() -> users.latest().reading(AS_UUID), "holds a UUID in upper");
      assertThat(users.latest().count()).isEqualTo(2);
    }
  }

  @Test
  void aReadersOwnKindMissesNoIdWhoseSpellingNoLoadHasFound() {
    Dictionary users = create(BYTES);
    users.load(of(lower(1)));
    assertThat(users.latest().reading(AS_UUID).find(of(upper(1))).get(0)).isOne();
    users.load(of(upper(2)));
    for (int reader = 0; reader < 2; reader++) {
      assertRefused(() -> users.latest().reading(AS_UUID), "holds a UUID in upper");
    }
  }

  @Test
  void aRerunOfOtherInputIsHeldToTheShareToo() {
    Dictionary users = create(UUIDS.withMaxInvalid(Fraction.parse("50%")));
    users.load("hour", of(lower(1), "x"));
    assertThat(users.load("hour", of(lower(1), "x")).result().invalid()).isOne();
    assertRefused(() -> users.load("hour", of("x", "y")), "is committed", "2 of 2 rows");

    // One part may have more than the share, unless that is none.
    assertThat(inParts(users, "parts", of("x"), of(lower(2)))).map(RuleTest::unwrap).hasSize(2);
    assertThat(inParts(users, "parts", of("x"), of(lower(2)))).map(RuleTest::unwrap).hasSize(2);
    assertRefused(() -> unwrap(inParts(users, "parts", of("x", "y"), of()).getFirst()), "2 of 2");
    assertRefused(() -> unwrap(inParts(users, "parts", of(), of("x")).getLast()), "1 of 1");
    users.alter(rule -> rule.withMaxInvalid(Fraction.NONE));
    inParts(users, "clean", of(lower(3)), of(lower(4))).forEach(RuleTest::unwrap);
    assertRefused(() -> unwrap(inParts(users, "clean", of("x"), of()).getFirst()), "1 of 1 rows");
  }

  @Test
  void aPartThatAnEarlierReleaseLetExceedTheShareCanBeRerun() throws Exception {
    Dictionary users = create(UUIDS.withMaxInvalid(Fraction.parse("50%")));
    // Those releases kept nothing of a part's invalid rows, so this is the version that they left.
    inParts(users, "parts", of(), of(lower(2))).forEach(RuleTest::unwrap);
    var rerun = inParts(users, "parts", of("x"), of(lower(2))).getFirst();
    KnownIssue.expectFailure(
        "rerun-part-gives-only-nulls",
        () -> assertThatCode(() -> unwrap(rerun)).doesNotThrowAnyException());
  }

  @Test
  void aCrewsRerunIsHeldToTheShareOverAllOfItsRows() {
    Dictionary users = create(UUIDS.withMaxInvalid(Fraction.parse("50%")));
    users.load("hour", of(lower(1), "x"));
    Function<Strings, LoadResult> rerun =
        crews -> {
          try (Load load = users.begin(LoadOptions.defaults().withId("hour"));
              Contribution member = users.contribute(load.ticket(), false)) {
            fill(load.newStream(), of("x"));
            fill(member.newStream(), crews);
            return load.commit(crewOf(member));
          }
        };
    assertThat(rerun.apply(of(lower(1))).version()).isOne();
    assertRefused(() -> rerun.apply(of("y")), "2 of 2 rows");
  }

  @Test
  void aPartWithACrewMayExceedTheShareAgainAsItDidBefore() {
    Dictionary users = create(UUIDS.withMaxInvalid(Fraction.parse("50%")));
    LoadOptions hour = LoadOptions.defaults().withId("hour");
    for (int run = 0; run < 2; run++) {
      CompletableFuture<LoadResult> other =
          CompletableFuture.supplyAsync(
              () -> users.load(hour.withPart(1, 2), of(lower(1))).result(),
              Thread::startVirtualThread);
      try (Load load = users.begin(hour.withPart(0, 2));
          Contribution member = users.contribute(load.ticket(), false)) {
        fill(member.newStream(), of("x"));
        assertThat(load.commit(crewOf(member)).version()).isEqualTo(unwrap(other).version());
      }
    }
  }

  @Test
  void aRunsOwnKindWaitsForTheSpellingsOfARivalsStrings() {
    Dictionary users = create(BYTES);
    try (Load load = users.begin(LoadOptions.defaults().withReading(AS_UUID))) {
      fill(load.newStream(), of(upper(1)));
      users.load(of(upper(1)));
      assertRefused(load::commit, "spellings are not known");
    }
  }

  @Test
  void theRuleAndTheSpellingsOutliveARestart() {
    Dictionary users = create(Rule.DEFAULT.withNulls(List.of("-")));
    users.load(of(lower(1)));
    nodes.stop(0);
    nodes.start(0);
    assertRefused(() -> users.load(of(upper(1))), "holds a UUID in lower case");
    assertThat(users.load(of("-")).result().nulls()).isOne();
  }
}
