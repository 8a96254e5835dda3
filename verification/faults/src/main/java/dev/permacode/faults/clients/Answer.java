package dev.permacode.faults.clients;

import dev.permacode.faults.check.Event.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What a writer is told when its load is confirmed. */
record Answer(Version version, List<@Nullable Long> codes) {
  /** From the report of the command or the gateway. Flight gives its numbers as text. */
  static Version versionIn(JsonNode report) {
    return new Version(
        report.required("version").asLong(),
        report.required("load_id").stringValue(),
        report.required("new").asLong(),
        0,
        report.required("size").asLong());
  }
}
