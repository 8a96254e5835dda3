package dev.permacode.faults.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** A record is a file of JSON Lines, one for each event. */
public final class RecordFormat {
  private static final JsonMapper JSON = new JsonMapper();

  private RecordFormat() {}

  public static String line(Event event) {
    return JSON.writeValueAsString(event) + "\n";
  }

  public static List<Event> read(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return lines.map(line -> JSON.readValue(line, Event.class)).toList();
    }
  }
}
