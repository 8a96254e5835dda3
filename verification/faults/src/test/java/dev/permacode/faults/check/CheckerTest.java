package dev.permacode.faults.check;

import static dev.permacode.faults.check.Event.Outcome.COMMITTED;
import static dev.permacode.faults.check.Event.Outcome.OTHER_INPUT;
import static dev.permacode.faults.check.Event.Outcome.REFUSED;
import static dev.permacode.faults.check.Event.Outcome.UNKNOWN;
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
import dev.permacode.faults.check.Violation.Rule;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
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
  private static final Version ONE = new Version(1, "one", 2, 2);
  private static final Version TWO = new Version(2, "two", 2, 4);
  private static final Version THREE = new Version(3, "three", 1, 5);

  private static Map<String, Event> rightRecord() {
    Map<String, Event> events = new LinkedHashMap<>();
    events.put("created", new Event.Created("d", 1));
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
    events.put("encode", new Encoded(at(81), 1, values("acx"), codes("1--")));
    events.put("decode", new Decoded(at(82), 2, codes("41"), values("da")));
    events.put("decode too far", new Decoded(at(83), 2, codes("5"), null));
    events.put("versions", listed(ONE, TWO, THREE));
    events.put("export", exported("abcde", "12345"));
    return events;
  }

  /** Replaces the event of that name, or removes it, or else adds one before the audit. */
  record Plant(Rule rule, String name, Event event) {}

  static Stream<Plant> plants() {
    Version lost = new Version(4, "lost", 1, 6);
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
        new Plant(DENSE, "versions", listed(ONE, TWO, new Version(3, "three", 2, 5))),
        new Plant(PINNED, "encode", new Encoded(at(81), 1, values("c"), codes("3"))),
        new Plant(PINNED, "encode", new Encoded(at(81), 2, values("c"), codes("-"))),
        new Plant(PINNED, "encode", new Encoded(at(81), 3, values("x"), codes("1"))),
        new Plant(PINNED, "decode", new Decoded(at(82), 2, codes("4"), values("c"))),
        new Plant(PINNED, "decode", new Decoded(at(82), 2, codes("5"), values("e"))),
        new Plant(PINNED, "decode", new Decoded(at(82), 2, codes("4"), null)),
        new Plant(PINNED, "old", new Pinned(at(80), false, 1, 4)),
        new Plant(PINNED, "another past", new Listed(at(16), List.of(new Version(1, "x", 2, 2)))),
        new Plant(WHOLE, "part 1, killed", run(29, part(1, "cdx"), UNKNOWN, null, null)),
        new Plant(WHOLE, "part 1, killed", run(29, part(1, "c"), UNKNOWN, null, null)),
        new Plant(WHOLE, "part 1, killed", null),
        new Plant(WHOLE, "one", null),
        new Plant(REFUSAL, "part 1, killed", run(29, part(1, "cd"), REFUSED, null, null)),
        new Plant(REFUSAL, "one", run(10, whole("one", "ab"), REFUSED, null, null)),
        new Plant(RETRY, "versions", listed(ONE, TWO, new Version(3, "one", 1, 5))),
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
    Map<String, Event> events = rightRecord();
    List<Event> record = new ArrayList<>();
    if (events.containsKey(plant.name())) {
      events.compute(plant.name(), (_, _) -> plant.event());
    } else {
      record.add(plant.event());
    }
    record.addAll(events.values());
    assertThat(Checker.check(record)).extracting(Violation::rule).contains(plant.rule());
  }

  @Test
  void passesTheRightRecordThroughItsFile(@TempDir Path folder) throws IOException {
    List<Event> record = List.copyOf(rightRecord().values());
    Path file = folder.resolve("record.jsonl");
    Files.writeString(file, String.join("", record.stream().map(RecordFormat::line).toList()));
    assertThat(RecordFormat.read(file)).isEqualTo(record);
    assertThat(Checker.check(record)).isEmpty();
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
    return new Call("d", "test", start, start + 5);
  }

  private static Load run(
      long start, Input input, Outcome outcome, Version version, List<Long> codes) {
    return new Load(at(start), input, outcome, version, codes, "");
  }

  private static Input whole(String id, String letters) {
    return new Input(id, 0, 1, values(letters));
  }

  private static Input part(int index, String letters) {
    return new Input("two", index, 2, values(letters));
  }

  private static Listed listed(Version... versions) {
    return new Listed(at(100), List.of(versions));
  }

  private static Exported exported(String letters, String digits) {
    return new Exported(at(110), values(letters), codes(digits));
  }

  /** One row for each character, with a dash for null. */
  private static List<String> values(String letters) {
    return Arrays.stream(letters.split("")).map(each -> each.equals("-") ? null : each).toList();
  }

  private static List<Long> codes(String digits) {
    return values(digits).stream().map(each -> each == null ? null : Long.valueOf(each)).toList();
  }
}
