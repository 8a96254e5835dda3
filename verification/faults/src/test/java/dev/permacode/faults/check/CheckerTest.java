package dev.permacode.faults.check;

import static dev.permacode.faults.check.Event.Outcome.COMMITTED;
import static dev.permacode.faults.check.Event.Outcome.OTHER_INPUT;
import static dev.permacode.faults.check.Event.Outcome.REFUSED;
import static dev.permacode.faults.check.Event.Outcome.UNKNOWN;
import static dev.permacode.faults.check.Records.assertPasses;
import static dev.permacode.faults.check.Records.codes;
import static dev.permacode.faults.check.Records.strings;
import static dev.permacode.faults.check.Violation.Rule.DENSE;
import static dev.permacode.faults.check.Violation.Rule.EXPECTED;
import static dev.permacode.faults.check.Violation.Rule.ONE_TO_ONE;
import static dev.permacode.faults.check.Violation.Rule.PINNED;
import static dev.permacode.faults.check.Violation.Rule.REAL_TIME;
import static dev.permacode.faults.check.Violation.Rule.REFUSAL;
import static dev.permacode.faults.check.Violation.Rule.RETRY;
import static dev.permacode.faults.check.Violation.Rule.SAVED;
import static dev.permacode.faults.check.Violation.Rule.WHOLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Decoded;
import dev.permacode.faults.check.Event.Encoded;
import dev.permacode.faults.check.Event.Exported;
import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Listed;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.check.Event.Pinned;
import dev.permacode.faults.check.Event.Version;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plants each kind of violation in a right record. In it a is 1, b is 2, and so on to e. */
class CheckerTest {
  private static final Version ONE = new Version(1, "one", 2, 0, 2);
  private static final Version TWO = new Version(2, "two", 2, 0, 4);
  private static final Version THREE = new Version(3, "three", 1, 0, 5);

  private static Map<String, Event> rightRecord() {
    Map<String, Event> events = new LinkedHashMap<>();
    events.put("created", new Event.Created("d", 1, false));
    events.put("one", run(10, whole("one", "ba-a"), COMMITTED, ONE, codes("21-1")));
    events.put("refused", run(20, whole("never", "xa"), REFUSED, null, null));
    events.put("part 0", run(30, part(0, "bc"), COMMITTED, TWO, codes("23")));
    events.put("part 1, killed", run(29, part(1, "cd"), UNKNOWN, null, null));
    events.put("during", new Pinned(at(31), true, 1, 2));
    events.put("latest", new Pinned(at(40), true, 2, 4));
    events.put("three, refused", run(45, whole("three", "ey"), REFUSED, null, null));
    events.put("three", run(60, whole("three", "ea"), UNKNOWN, null, codes("51")));
    events.put("three, other", run(70, whole("three", "z"), OTHER_INPUT, null, null));
    events.put("old", new Pinned(at(80), false, 1, 2));
    events.put("encode", new Encoded(at(81), 1, strings("acx"), codes("1--")));
    events.put("decode", new Decoded(at(82), 2, codes("41"), strings("da")));
    events.put("decode too far", new Decoded(at(83), 2, codes("5"), null));
    events.put("versions", listed(ONE, TWO, THREE));
    events.put("export", exported("abcde", "12345"));
    return events;
  }

  static Stream<Plant> plants() {
    Version lost = new Version(4, "lost", 1, 0, 6);
    return Stream.of(
        new Plant(SAVED, "a lost load", run(90, whole("lost", "x"), COMMITTED, lost, null)),
        new Plant(
            SAVED, "codes without a commit", run(90, whole("no", "x"), UNKNOWN, null, codes("6"))),
        new Plant(SAVED, "a lost string", run(90, whole("one", "abx"), COMMITTED, ONE, null)),
        new Plant(SAVED, "a lost version", new Pinned(at(90), true, 4, 6)),
        new Plant(ONE_TO_ONE, "one", run(10, whole("one", "ab"), COMMITTED, ONE, codes("21"))),
        new Plant(ONE_TO_ONE, "one", run(10, whole("one", "ab-"), COMMITTED, ONE, codes("121"))),
        new Plant(ONE_TO_ONE, "three", run(60, whole("three", "ea"), UNKNOWN, null, codes("5"))),
        new Plant(ONE_TO_ONE, "export", exported("abcda", "12345")),
        new Plant(ONE_TO_ONE, "export", exported("abcdef", "123455")),
        new Plant(DENSE, "export", exported("abcde", "12346")),
        new Plant(DENSE, "export", exported("abde", "1245")),
        new Plant(DENSE, "versions", listed(ONE, THREE)),
        new Plant(DENSE, "versions", listed(ONE, TWO, new Version(3, "three", 2, 0, 5))),
        new Plant(PINNED, "encode", new Encoded(at(81), 1, strings("c"), codes("3"))),
        new Plant(PINNED, "encode", new Encoded(at(81), 2, strings("c"), codes("-"))),
        new Plant(PINNED, "encode", new Encoded(at(81), 3, strings("x"), codes("1"))),
        new Plant(PINNED, "decode", new Decoded(at(82), 2, codes("4"), strings("c"))),
        new Plant(PINNED, "decode", new Decoded(at(82), 2, codes("5"), strings("e"))),
        new Plant(PINNED, "decode", new Decoded(at(82), 2, codes("4"), null)),
        new Plant(PINNED, "old", new Pinned(at(80), false, 1, 4)),
        new Plant(
            PINNED, "another past", new Listed(at(16), List.of(new Version(1, "x", 2, 0, 2)))),
        new Plant(WHOLE, "part 1, killed", run(29, part(1, "cdx"), UNKNOWN, null, null)),
        new Plant(WHOLE, "part 1, killed", run(29, part(1, "c"), UNKNOWN, null, null)),
        new Plant(WHOLE, "part 1, killed", null),
        new Plant(WHOLE, "one", null),
        new Plant(REFUSAL, "part 1, killed", run(29, part(1, "cd"), REFUSED, null, null)),
        new Plant(REFUSAL, "one", run(10, whole("one", "ab"), REFUSED, null, null)),
        new Plant(RETRY, "versions", listed(ONE, TWO, new Version(3, "one", 1, 0, 5))),
        new Plant(RETRY, "another version", run(90, whole("one", "ab"), COMMITTED, TWO, null)),
        new Plant(RETRY, "a false mismatch", run(90, whole("one", "ab"), OTHER_INPUT, null, null)),
        new Plant(REAL_TIME, "latest", new Pinned(at(40), true, 1, 2)),
        new Plant(REAL_TIME, "latest, before an output file", new Pinned(at(66), true, 2, 4)),
        new Plant(REAL_TIME, "a stale list", new Listed(at(50), List.of(ONE))),
        new Plant(REAL_TIME, "seen before its run", new Pinned(at(52), true, 3, 5)),
        new Plant(REAL_TIME, "one", run(42, whole("one", "ab"), COMMITTED, ONE, null)),
        new Plant(EXPECTED, "a hang", new Event.Expected(0, "progress", false, "none")),
        new Plant(EXPECTED, "export", null),
        new Plant(EXPECTED, "created", null));
  }

  @ParameterizedTest
  @MethodSource("plants")
  void catches(Plant plant) {
    plant.assertCaughtIn(rightRecord());
  }

  @Test
  void passesTheRightRecordThroughItsFile(@TempDir Path folder) throws IOException {
    assertPasses(rightRecord(), folder);
  }

  /** Version 1 is two calls joined, of which one got no answer. */
  private static Map<String, Event> joinedRecord() {
    Map<String, Event> events = rightRecord();
    events.put("one", new Event.Assigned(at(10), strings("a-"), COMMITTED, 1, codes("1-")));
    events.put("joined", new Event.Assigned(at(10), strings("ab"), UNKNOWN, -1, List.of()));
    return events;
  }

  static Stream<Plant> plantsInJoinedLoads() {
    return Stream.of(
        new Plant(
            PINNED, "one", new Event.Assigned(at(10), strings("a"), COMMITTED, 1, codes("2"))),
        new Plant(
            PINNED, "one", new Event.Assigned(at(10), strings("ax"), COMMITTED, 1, codes("1-"))),
        new Plant(
            WHOLE, "joined", new Event.Assigned(at(10), strings("bx"), UNKNOWN, -1, List.of())),
        new Plant(
            WHOLE, "joined", new Event.Assigned(at(10), strings("ab"), REFUSED, -1, List.of())),
        new Plant(
            WHOLE,
            "joined",
            new Event.Assigned(at(900), strings("ab"), COMMITTED, 2, codes("12"))));
  }

  @Test
  void aCallThatWasRepeatedMayBeAnsweredFromALaterVersion(@TempDir Path folder) throws IOException {
    Map<String, Event> events = joinedRecord();
    events.put(
        "joined",
        new Event.Assigned(
            new Call("d", 0, "test", 10, 900), strings("ab"), COMMITTED, 2, codes("12")));
    assertPasses(events, folder);
  }

  @ParameterizedTest
  @MethodSource("plantsInJoinedLoads")
  void catchesInJoinedLoads(Plant plant, @TempDir Path folder) throws IOException {
    assertPasses(joinedRecord(), folder);
    plant.assertCaughtIn(joinedRecord());
  }

  @Test
  void usesNoCodeFromOutsideItsPackage() throws Exception {
    Path classes =
        Path.of(Checker.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    StringWriter report = new StringWriter();
    PrintWriter out = new PrintWriter(report);
    ToolProvider.findFirst("jdeps").orElseThrow().run(out, out, classes.toString());
    assertThat(report.toString().lines().map(String::strip))
        .filteredOn(line -> line.startsWith(Checker.class.getPackageName()))
        .isNotEmpty()
        .noneMatch(line -> line.contains("-> dev.permacode"));
  }

  private static Call at(long start) {
    return new Call("d", 0, "test", start, start + 5);
  }

  private static Load run(
      long start, Input input, Outcome outcome, Version version, List<Long> codes) {
    return new Load(at(start), input, outcome, version, codes, "");
  }

  private static Input whole(String id, String letters) {
    return new Input(id, 0, 1, strings(letters));
  }

  private static Input part(int index, String letters) {
    return new Input("two", index, 2, strings(letters));
  }

  private static Listed listed(Version... versions) {
    return new Listed(at(100), List.of(versions));
  }

  private static Exported exported(String letters, String digits) {
    return new Exported(at(110), strings(letters), codes(digits));
  }
}
