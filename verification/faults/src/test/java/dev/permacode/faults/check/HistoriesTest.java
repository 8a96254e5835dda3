package dev.permacode.faults.check;

import static dev.permacode.faults.check.Event.Outcome.COMMITTED;
import static dev.permacode.faults.check.Records.assertPasses;
import static dev.permacode.faults.check.Records.codes;
import static dev.permacode.faults.check.Records.strings;
import static dev.permacode.faults.check.Violation.Rule.DENSE;
import static dev.permacode.faults.check.Violation.Rule.EXPECTED;
import static dev.permacode.faults.check.Violation.Rule.HALT;
import static dev.permacode.faults.check.Violation.Rule.MARKS;
import static dev.permacode.faults.check.Violation.Rule.ONE_TO_ONE;
import static dev.permacode.faults.check.Violation.Rule.OUTPUT;
import static dev.permacode.faults.check.Violation.Rule.PINNED;
import static dev.permacode.faults.check.Violation.Rule.REAL_TIME;
import static dev.permacode.faults.check.Violation.Rule.RESUMPTION;
import static dev.permacode.faults.check.Violation.Rule.SAVED;

import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Closed;
import dev.permacode.faults.check.Event.Created;
import dev.permacode.faults.check.Event.Decoded;
import dev.permacode.faults.check.Event.Encoded;
import dev.permacode.faults.check.Event.Exported;
import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Listed;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Mixed;
import dev.permacode.faults.check.Event.Pinned;
import dev.permacode.faults.check.Event.ReadBack;
import dev.permacode.faults.check.Event.Restored;
import dev.permacode.faults.check.Event.Resumed;
import dev.permacode.faults.check.Event.Stamp;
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

/**
 * A dictionary gives a and b the codes 1 and 2, loses c and d, is resumed after 5, and gives d 6.
 */
class HistoriesTest {
  private static final Version KEPT = new Version(1, "kept", 2, 0, 2);
  private static final Version LOST = new Version(2, "lost", 2, 0, 4);
  private static final Version RESUMED = new Version(2, "", 0, 3, 5);
  private static final Version AGAIN = new Version(3, "again", 1, 0, 6);
  private static final Stamp OF_KEPT = new Stamp(0, 1, "d:1:2");
  private static final Stamp OF_LOST = new Stamp(0, 2, "d:2:4");
  private static final Stamp OF_AGAIN = new Stamp(1, 3, "d:3:6");

  private static Map<String, Event> rightRecord() {
    Map<String, Event> events = new LinkedHashMap<>();
    events.put("created", new Created("d", 1, false));
    events.put("kept, 0", run(at(0, 10), new Input("kept", 0, 2, strings("a-")), KEPT));
    events.put("kept, 1", run(at(0, 10), new Input("kept", 1, 2, strings("b")), KEPT));
    events.put("lost", run(at(0, 20), new Input("lost", 0, 1, strings("cd")), LOST));
    events.put("old versions", new Listed(at(0, 30), List.of(KEPT, LOST)));
    events.put("old export", new Exported(at(0, 30), strings("abcd"), codes("1234")));
    events.put("restored", new Restored("d", 1, false));
    events.put("closed", new Closed(40, 58, "a test"));
    events.put("unanswered", new Resumed(at(1, 50), 5, null));
    events.put("resumed", new Resumed(at(1, 60), 5, RESUMED));
    events.put("again", run(at(1, 70), new Input("again", 0, 1, strings("ad")), AGAIN));
    events.put("retired", new Decoded(at(1, 80), 3, codes("3"), null));
    events.put("kept mark", new Mixed(at(1, 80), OF_AGAIN, OF_KEPT, true));
    events.put("lost mark", new Mixed(at(1, 80), OF_AGAIN, OF_LOST, false));
    events.put("kept output", new ReadBack(at(1, 80), "kept", true, strings("a-b")));
    events.put("output, in a fault", new ReadBack(at(1, 80), "kept", false, null));
    events.put("lost output", new ReadBack(at(1, 80), "lost", true, null));
    events.put("versions", listed(KEPT, RESUMED, AGAIN));
    events.put("export", exported("abd", "126"));
    return events;
  }

  static Stream<Plant> plants() {
    Version forked = new Version(2, "again", 1, 0, 3);
    return Stream.of(
        new Plant(SAVED, "restored", new Restored("d", 2, true)),
        new Plant(ONE_TO_ONE, "export", exported("bad", "126")),
        new Plant(DENSE, "export", exported("abd", "125")),
        new Plant(DENSE, "versions", listed(KEPT, new Version(2, "", 1, 2, 5), AGAIN)),
        new Plant(DENSE, "versions", listed(KEPT, new Version(2, "x", 0, 3, 5), AGAIN)),
        new Plant(PINNED, "retired", new Decoded(at(1, 80), 3, codes("3"), strings("c"))),
        new Plant(PINNED, "an open snapshot", new Encoded(at(0, 80), 2, strings("d"), codes("6"))),
        new Plant(REAL_TIME, "before the resumption", new Pinned(at(1, 66), true, 1, 2)),
        new Plant(HALT, "versions", listed(KEPT, forked)),
        new Plant(HALT, "closed", new Closed(40, 80, "a test")),
        new Plant(RESUMPTION, "export", exported("abd", "124")),
        new Plant(RESUMPTION, "resumed", new Resumed(at(1, 60), 7, RESUMED)),
        new Plant(RESUMPTION, "versions", listed(KEPT)),
        new Plant(
            RESUMPTION, "versions", listed(KEPT, RESUMED, AGAIN, new Version(4, "", 0, 0, 6))),
        new Plant(
            RESUMPTION,
            "old versions",
            new Listed(at(0, 30), List.of(KEPT, LOST, new Version(3, "", 0, 1, 5)))),
        new Plant(MARKS, "kept mark", new Mixed(at(1, 80), OF_AGAIN, OF_KEPT, false)),
        new Plant(MARKS, "lost mark", new Mixed(at(1, 80), OF_AGAIN, OF_LOST, true)),
        new Plant(MARKS, "one history", new Mixed(at(0, 25), OF_KEPT, OF_LOST, false)),
        new Plant(MARKS, "a size", new Mixed(at(0, 25), OF_KEPT, new Stamp(0, 2, "d:2:3"), true)),
        new Plant(OUTPUT, "kept output", new ReadBack(at(1, 80), "kept", true, null)),
        new Plant(OUTPUT, "one part", new ReadBack(at(1, 80), "kept", false, strings("a-"))),
        new Plant(OUTPUT, "lost output", new ReadBack(at(1, 80), "lost", true, strings("cd"))),
        new Plant(EXPECTED, "old export", null));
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

  @Test
  void letsAForkReuseCodes(@TempDir Path folder) throws IOException {
    Version forked = new Version(2, "again", 1, 0, 3);
    Map<String, Event> events = rightRecord();
    events
        .values()
        .removeIf(event -> event instanceof Event.Operation op && op.call().history() == 1);
    events.put("restored", new Restored("d", 1, true));
    events.put("again", run(at(1, 70), new Input("again", 0, 1, strings("d")), forked));
    events.put("versions", listed(KEPT, forked));
    events.put("export", exported("abd", "123"));
    assertPasses(events, folder);
    new Plant(MARKS, "mixed", new Mixed(at(1, 80), new Stamp(1, 2, "d:2:3"), OF_LOST, true))
        .assertCaughtIn(events);
  }

  private static Call at(int history, long start) {
    return new Call("d", history, "test", start, start + 5);
  }

  private static Load run(Call call, Input input, Version version) {
    return new Load(call, input, COMMITTED, version, null, "");
  }

  private static Listed listed(Version... versions) {
    return new Listed(at(1, 100), List.of(versions));
  }

  private static Exported exported(String letters, String digits) {
    return new Exported(at(1, 110), strings(letters), codes(digits));
  }
}
