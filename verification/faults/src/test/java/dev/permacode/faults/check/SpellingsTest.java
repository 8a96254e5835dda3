package dev.permacode.faults.check;

import static dev.permacode.faults.check.Event.Outcome.COMMITTED;
import static dev.permacode.faults.check.Event.Outcome.RULED_OUT;
import static dev.permacode.faults.check.Records.assertPasses;
import static dev.permacode.faults.check.Records.codes;
import static dev.permacode.faults.check.Records.strings;
import static dev.permacode.faults.check.Violation.Rule.ONE_TO_ONE;
import static dev.permacode.faults.check.Violation.Rule.REFUSAL;
import static dev.permacode.faults.check.Violation.Rule.SPELLING;
import static dev.permacode.faults.check.Violation.Rule.WHOLE;

import dev.permacode.faults.check.Event.Altered;
import dev.permacode.faults.check.Event.Altering;
import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Created;
import dev.permacode.faults.check.Event.Exported;
import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Listed;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Version;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A dictionary holds a and b, refuses B, is given a kind, and then takes A and C. */
class SpellingsTest {
  private static final Version LOWER = new Version(1, "lower", 2, 0, 2);
  private static final Version EMPTY = new Version(2, "alter-1", 0, 0, 2);
  private static final Version UPPER = new Version(3, "upper", 1, 0, 3);

  private static Map<String, Event> rightRecord() {
    Map<String, Event> events = new LinkedHashMap<>();
    events.put("created", new Created("d", 1, true));
    events.put("lower", committed(10, "ab", LOWER, "12"));
    events.put("rival", ruledOut(20, "rival"));
    events.put("altering", new Altering(at(30)));
    events.put("altered", new Altered(at(30)));
    events.put("upper", committed(40, "AC", UPPER, "13"));
    events.put("versions", new Listed(at(100), List.of(LOWER, EMPTY, UPPER)));
    events.put("export", new Exported(at(100), strings("abc"), codes("123")));
    return events;
  }

  static Stream<Plant> plants() {
    return Stream.of(
        new Plant(ONE_TO_ONE, "export", new Exported(at(100), strings("abA"), codes("123"))),
        new Plant(ONE_TO_ONE, "upper", committed(40, "AC", UPPER, "33")),
        new Plant(WHOLE, "altering", new Altered(at(30))),
        new Plant(
            WHOLE,
            "versions",
            new Listed(at(100), List.of(LOWER, EMPTY, UPPER, new Version(4, "alter-2", 0, 0, 3)))),
        new Plant(REFUSAL, "lower", ruledOut(10, "lower")),
        new Plant(SPELLING, "rival", ruledOut(40, "rival")),
        new Plant(SPELLING, "created", new Created("d", 1, false)));
  }

  @ParameterizedTest
  @MethodSource("plants")
  void catches(Plant plant) {
    plant.assertCaughtIn(rightRecord());
  }

  @Test
  void passesTheRightRecord(@TempDir Path folder) throws IOException {
    assertPasses(rightRecord(), folder);
  }

  private static Call at(long start) {
    return new Call("d", 0, "test", start, start + 5);
  }

  private static Load committed(long start, String letters, Version version, String digits) {
    Input input = new Input(version.loadId(), 0, 1, strings(letters));
    return new Load(at(start), input, COMMITTED, version, codes(digits), "");
  }

  private static Load ruledOut(long start, String id) {
    return new Load(at(start), new Input(id, 0, 1, strings("B")), RULED_OUT, null, null, "");
  }
}
