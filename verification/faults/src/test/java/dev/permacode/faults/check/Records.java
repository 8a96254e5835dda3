package dev.permacode.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** For writing records by hand, with a name for each event. */
final class Records {
  private Records() {}

  static void assertPasses(Map<String, Event> events, Path folder) throws IOException {
    List<Event> record = List.copyOf(events.values());
    Path file = folder.resolve("record.jsonl");
    Files.writeString(file, String.join("", record.stream().map(RecordFormat::line).toList()));
    assertThat(RecordFormat.read(file)).isEqualTo(record);
    assertThat(Checker.check(record)).isEmpty();
  }

  /** One row for each character, with a dash for null. */
  static List<String> strings(String letters) {
    return Arrays.stream(letters.split("")).map(each -> each.equals("-") ? null : each).toList();
  }

  static List<Long> codes(String digits) {
    return strings(digits).stream().map(each -> each == null ? null : Long.valueOf(each)).toList();
  }
}
