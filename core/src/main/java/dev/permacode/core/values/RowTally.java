package dev.permacode.core.values;

import dev.permacode.core.wire.Tag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a {@link Ruling} needs to know of some rows. A load's is the sum of its runs'.
 *
 * @param commonest some of the invalid cells, the commonest first
 * @param spelled whether all of the values were put to a {@link SpellingScan}
 * @param readAs the kinds that runs gave for themselves, to a dictionary that holds bytes
 * @param lookedUp how many strings were offered: each once for every wave that has it
 * @param known those of them that had a code already
 */
public record RowTally(
    @Tag(1) long rows,
    @Tag(2) long invalid,
    @Tag(3) List<Invalid> commonest,
    @Tag(4) boolean spelled,
    @Tag(5) List<Sighting> sightings,
    @Tag(6) List<ValueKind> readAs,
    @Tag(7) long lookedUp,
    @Tag(8) long known) {
  private static final int MOST_INVALID_CELLS = 32;
  private static final int MOST_BYTES_KEPT = 128;

  /** A row, for a message: the start of its cell, and a place such as "a.csv, row 7". */
  public record Example(@Tag(1) String cell, @Tag(2) String place) {
    public Example {
      cell = startOf(cell);
    }
  }

  /** At least so many rows have this invalid cell. */
  public record Invalid(@Tag(1) Example example, @Tag(2) long rows) {}

  /** The first value with a spelling. One that is excused is recorded, but raises no suspicion. */
  public record Sighting(
      @Tag(1) Spelling spelling, @Tag(2) boolean excused, @Tag(3) Example example) {
    Sighting sealed() {
      return new Sighting(spelling.sealed(), excused, example);
    }

    private Sighting mergedWith(List<Spelling> censuses, Map<Integer, Spelling> byVariety) {
      return new Sighting(
          byVariety.computeIfAbsent(spelling.size(), variety -> Census.merged(spelling, censuses)),
          excused,
          example);
    }
  }

  public RowTally {
    Map<String, Invalid> byCell = new LinkedHashMap<>();
    for (Invalid each : commonest) {
      byCell.merge(each.example.cell, each, (a, b) -> new Invalid(a.example, a.rows + b.rows));
    }
    commonest =
        byCell.values().stream()
            .sorted(Comparator.comparingLong(each -> -each.rows))
            .limit(MOST_INVALID_CELLS)
            .toList();
    Set<List<Object>> seen = new HashSet<>();
    Set<Spelling> prefixes = new HashSet<>();
    Map<Integer, Spelling> merged = new HashMap<>();
    List<Spelling> censuses =
        sightings.stream().map(Sighting::spelling).filter(Census::isOne).toList();
    sightings =
        sightings.stream()
            .map(each -> Census.isOne(each.spelling) ? each.mergedWith(censuses, merged) : each)
            .filter(each -> seen.add(List.of(each.spelling, each.excused)))
            .filter(
                each ->
                    each.spelling.family() != Spelling.Family.NUMBERED || isAmong(prefixes, each))
            .toList();
    if (prefixes.size() > Spelling.MOST_PREFIXES) {
      sightings = sightings.stream().filter(each -> !each.spelling.needsFewPrefixes()).toList();
    }
    if (Spellings.haveManyDomains(sightings.stream().map(Sighting::spelling).toList())) {
      sightings = withoutDomains(sightings);
    }
    readAs = readAs.stream().distinct().toList();
  }

  /** Of rows that have not been looked up. */
  public RowTally(
      long rows,
      long invalid,
      List<Invalid> commonest,
      boolean spelled,
      List<Sighting> sightings,
      List<ValueKind> readAs) {
    this(rows, invalid, commonest, spelled, sightings, readAs, 0, 0);
  }

  public RowTally withLookups(long strings, long hits) {
    return new RowTally(rows, invalid, commonest, spelled, sightings, readAs, strings, hits);
  }

  private static List<Sighting> withoutDomains(List<Sighting> sightings) {
    Sighting first =
        sightings.stream().filter(each -> each.spelling.isOfADomain()).findFirst().orElseThrow();
    return Stream.concat(
            sightings.stream().filter(each -> !each.spelling.isOfADomain()),
            Stream.of(new Sighting(Spelling.MANY_DOMAINS, true, first.example)))
        .toList();
  }

  /** Once there are too many prefixes, more of them say nothing new. */
  private static boolean isAmong(Set<Spelling> prefixes, Sighting sighting) {
    if (prefixes.size() <= Spelling.MOST_PREFIXES) {
      prefixes.add(sighting.spelling);
    }
    return prefixes.contains(sighting.spelling);
  }

  public static String startOf(String cell) {
    return cell.substring(0, Math.min(cell.length(), MOST_BYTES_KEPT));
  }

  public static RowTally sum(List<RowTally> parts) {
    List<Invalid> commonest = new ArrayList<>();
    List<Sighting> sightings = new ArrayList<>();
    List<ValueKind> readAs = new ArrayList<>();
    long rows = 0;
    long invalid = 0;
    boolean spelled = true;
    for (RowTally part : parts) {
      rows += part.rows;
      invalid += part.invalid;
      spelled &= part.spelled || part.rows == 0;
      commonest.addAll(part.commonest);
      sightings.addAll(part.sightings);
      readAs.addAll(part.readAs);
    }
    return new RowTally(
        rows,
        invalid,
        commonest,
        spelled,
        sightings,
        readAs,
        parts.stream().mapToLong(RowTally::lookedUp).sum(),
        parts.stream().mapToLong(RowTally::known).sum());
  }

  /** Whether a {@link SpellingScan} saw any of the values. */
  public boolean isScanned() {
    return spellings().contains(Spelling.SCAN_EDITION);
  }

  public List<Spelling> spellings() {
    return sightings.stream().map(Sighting::spelling).toList();
  }
}
