package dev.permacode.iceberg.mirror;

import dev.permacode.client.Mark;
import dev.permacode.client.tables.TableMark;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;

/** The dictionary that has a certain name, with real marks. It remembers every history. */
final class ModelDictionary {
  /**
   * One version.
   *
   * @param values by code, from 1. A retired code has null.
   */
  record Edition(
      Mark mark, List<String> values, Set<String> erased, long lastErasure, Edition previous) {
    Long codeOf(String value) {
      return value == null || !values.contains(value) ? null : values.indexOf(value) + 1L;
    }

    String valueOf(Long code) {
      return code == null || code > values.size() ? null : values.get(code.intValue() - 1);
    }

    String decode(Long code) {
      return erased.contains(valueOf(code)) ? null : valueOf(code);
    }

    boolean leadsTo(Edition later) {
      return later != null && (mark.equals(later.mark) || leadsTo(later.previous));
    }

    boolean hasRetired(long code) {
      return code >= 1 && code <= values.size() && valueOf(code) == null;
    }

    private long versionThatGave(long code) {
      return previous.values.size() < code ? mark.version() : previous.versionThatGave(code);
    }

    RetiredCodes retiredCodes() {
      return new RetiredCodes(
          LongStream.rangeClosed(1, values.size())
              .filter(this::hasRetired)
              .mapToObj(
                  code ->
                      new RetiredCodes.Range(mark.dictionary(), code - 1, versionThatGave(code)))
              .toList());
    }

    TableMark tableMark() {
      return TableMark.of(mark);
    }
  }

  private final Random random;
  private final Map<String, Edition> byMark = new HashMap<>();
  private Edition latest;

  /** That of the dictionary under another name. */
  private Edition spare;

  ModelDictionary(Random random) {
    this.random = random;
    latest = empty();
    spare = empty();
  }

  Edition latest() {
    return latest;
  }

  Edition at(String mark) {
    return Objects.requireNonNull(byMark.get(mark), mark);
  }

  private Edition empty() {
    return note(new Edition(Mark.ofNoCode(newId()), List.of(), new HashSet<>(), 0, null));
  }

  private String newId() {
    return HexFormat.of().toHexDigits(random.nextLong());
  }

  private Edition note(Edition edition) {
    byMark.put(edition.mark.toString(), edition);
    return edition;
  }

  private Edition after(Edition last, boolean newEra, List<String> added, String erased) {
    long version = last.mark.version() + 1;
    List<String> values = new ArrayList<>(last.values);
    values.addAll(added);
    Set<String> allErased = new HashSet<>(last.erased);
    boolean erases = erased != null && allErased.add(erased);
    String eras = last.mark.eras() + (newEra || version == 1 ? "," + newId() + "@" + version : "");
    Mark mark = new Mark(last.mark.dictionary(), version, values.size(), eras);
    return note(new Edition(mark, values, allErased, erases ? version : last.lastErasure, last));
  }

  Edition load(Collection<String> values) {
    List<String> added =
        values.stream().filter(v -> v != null && latest.codeOf(v) == null).distinct().toList();
    if (!added.isEmpty()) {
      latest = after(latest, random.nextInt(4) == 0, added, null);
    }
    return latest;
  }

  void erase(String value) {
    if (latest.codeOf(value) != null) {
      latest = after(latest, false, List.of(), value);
    }
  }

  /**
   * Goes on from an earlier version, in a new era. Its erasures since then are lost too.
   *
   * @param retires whether the lost codes are retired. Otherwise they are given out again.
   */
  void restore(int versionsLost, boolean retires) {
    Edition kept = before(versionsLost);
    int retired = retires ? latest.values.size() - kept.values.size() : 0;
    latest = after(kept, true, Collections.nCopies(retired, null), null);
  }

  /** Goes on from an earlier version, and imports every later pair. */
  void restoreAndImport(int versionsLost) {
    Edition kept = before(versionsLost);
    latest =
        after(kept, true, latest.values.subList(kept.values.size(), latest.values.size()), null);
  }

  private Edition before(int versions) {
    Edition kept = latest;
    for (int i = 0; i < versions && kept.previous != null; i++) {
      kept = kept.previous;
    }
    return kept;
  }

  /** Imports the same values, with other codes, into a new dictionary under the other name. */
  void importCopy() {
    List<String> values = new ArrayList<>(latest.values);
    Collections.shuffle(values, random);
    spare = after(empty(), true, values, null);
  }

  void swapNames() {
    Edition renamed = latest;
    latest = spare;
    spare = renamed;
  }
}
