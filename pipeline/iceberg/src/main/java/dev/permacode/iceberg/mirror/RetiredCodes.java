package dev.permacode.iceberg.mirror;

import dev.permacode.client.Mark;
import dev.permacode.client.tables.TableMark;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The codes that a table's dictionaries have retired. A coded table records them, since {@code
 * bitmap} has no cluster to ask.
 */
public record RetiredCodes(List<Range> ranges) {
  /** Some codes from just above {@code sizeBefore} on, which that version retired. */
  public record Range(String dictionary, long sizeBefore, long version) {}

  private static final String NONE = "none";

  static RetiredCodes parse(String text) {
    return new RetiredCodes(
        Stream.of(text.split(" "))
            .filter(range -> !range.equals(NONE))
            .map(range -> range.split(":"))
            .map(at -> new Range(at[0], Long.parseLong(at[1]), Long.parseLong(at[2])))
            .toList());
  }

  /** Whether every code that a lost history had in use is in use again. */
  boolean spareAllOf(TableMark lost, TableMark now) {
    return IntStream.range(0, now.marks().size())
        .allMatch(i -> spareAllOf(lost.marks().get(i), now.marks().get(i)));
  }

  private boolean spareAllOf(Mark lost, Mark now) {
    return lost.size() <= now.size()
        && ranges.stream()
            .filter(range -> range.dictionary.equals(now.dictionary()))
            .filter(range -> range.sizeBefore < lost.size())
            .allMatch(range -> TableMark.share(range.version, lost, now));
  }

  @Override
  public String toString() {
    return ranges.isEmpty()
        ? NONE
        : ranges.stream()
            .map(range -> range.dictionary + ":" + range.sizeBefore + ":" + range.version)
            .collect(Collectors.joining(" "));
  }
}
