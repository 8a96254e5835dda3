package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Created;
import dev.permacode.faults.check.Event.Exported;
import dev.permacode.faults.check.Event.Version;
import dev.permacode.faults.check.Violation.Rule;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How one history of a dictionary ended: its last list of versions and its last export. Codes are
 * permanent, so everything that a client saw earlier must agree with it.
 */
final class Ledger {
  private final long firstCode;
  private final boolean uuids;
  private final List<Version> versions;
  private final Map<String, Version> byLoadId = new HashMap<>();
  private final Map<String, Long> codes = new HashMap<>();
  private final Map<Long, String> values = new HashMap<>();

  Ledger(Created created, List<Version> versions, Exported export, Findings findings) {
    this.firstCode = created.firstCode();
    this.uuids = created.uuids();
    this.versions = versions;
    readVersions(findings);
    readExport(export, findings);
  }

  private void readVersions(Findings findings) {
    for (int before = 0; before < versions.size(); before++) {
      Version version = versions.get(before);
      if (version.number() != before + 1
          || version.added() < 0
          || version.retired() < 0
          || (isResumption(version) ? version.added() : version.retired()) != 0
          || version.size() != size(before) + version.added() + version.retired()) {
        findings.add(Rule.DENSE, version, "follows version", before, "of size", size(before));
      }
      if (!isResumption(version) && byLoadId.put(version.loadId(), version) != null) {
        findings.add(Rule.RETRY, "one id committed twice:", version);
      }
    }
  }

  private void readExport(Exported export, Findings findings) {
    long highest = size(newest());
    List<Version> resumptions = resumptions();
    for (int row = 0; row < export.values().size(); row++) {
      String value = export.values().get(row);
      long code = export.codes().get(row);
      if (codes.put(id(value), code) != null || values.put(code, value) != null) {
        findings.add(Rule.ONE_TO_ONE, "the export repeats", value, "or", code, export.call());
      }
      if (code < firstCode
          || code > highest
          || resumptions.stream()
              .anyMatch(v -> code > v.size() - v.retired() && code <= v.size())) {
        findings.add(Rule.DENSE, "the export has the unused code", code, export.call());
      }
    }
    if (values.size()
        != highest - size(0) - resumptions.stream().mapToLong(Version::retired).sum()) {
      findings.add(Rule.DENSE, "the export has", values.size(), "codes up to", highest);
    }
  }

  /** What all spellings of a value have in common. */
  String id(String value) {
    return uuids ? value.replace("-", "").toLowerCase(Locale.ROOT) : value;
  }

  static boolean isResumption(Version version) {
    return version.loadId().isEmpty();
  }

  List<Version> resumptions() {
    return versions.stream().filter(Ledger::isResumption).toList();
  }

  /** The newest version that another history has too. */
  int sharedWith(Ledger other) {
    int shared = 0;
    while (shared < Math.min(newest(), other.newest())
        && versions.get(shared).equals(other.versions.get(shared))) {
      shared++;
    }
    return shared;
  }

  LongStream codesInUse() {
    return values.keySet().stream().mapToLong(code -> code);
  }

  List<Version> versions() {
    return versions;
  }

  long newest() {
    return versions.size();
  }

  /** The version's highest code. */
  long size(long version) {
    return version == 0 ? firstCode - 1 : versions.get(Math.toIntExact(version - 1)).size();
  }

  @Nullable Version versionOf(String loadId) {
    return byLoadId.get(loadId);
  }

  @Nullable Long code(@Nullable String value, long version) {
    Long code = value == null ? null : codes.get(id(value));
    return code != null && code <= size(version) ? code : null;
  }

  @Nullable String value(long code, long version) {
    return code <= size(version) ? values.get(code) : null;
  }

  boolean holdsAll(List<@Nullable String> rows, long version) {
    return rows.stream().allMatch(value -> value == null || code(value, version) != null);
  }

  /** Says how these codes differ from the version's, or gives null if they don't. */
  @Nullable String difference(List<@Nullable String> rows, List<@Nullable Long> got, long version) {
    if (rows.size() != got.size()) {
      return got.size() + " codes came for " + rows.size() + " rows";
    }
    for (int row = 0; row < rows.size(); row++) {
      Long right = code(rows.get(row), version);
      if (!Objects.equals(right, got.get(row))) {
        return "'%s' got %s, but has %s in version %d"
            .formatted(rows.get(row), got.get(row), right, version);
      }
    }
    return null;
  }
}
