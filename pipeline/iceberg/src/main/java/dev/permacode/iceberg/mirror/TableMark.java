package dev.permacode.iceberg.mirror;

import dev.permacode.client.Mark;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says which history of each dictionary a table's codes are from.
 *
 * @param marks one for each column of codes, in the recipe's order. None is abridged.
 */
public record TableMark(List<Mark> marks) {
  private static final Pattern ERA = Pattern.compile(",([^@]+)@(\\d+)");

  public TableMark {
    marks = List.copyOf(marks);
  }

  public static TableMark of(Mark... marks) {
    return new TableMark(List.of(marks));
  }

  static TableMark parse(String text) {
    return new TableMark(Stream.of(text.split(" ")).map(Mark::parse).toList());
  }

  /** For a file whose codes this mark covers. */
  public Stamp stamp() {
    return new Stamp(versions(), historyAt(versions()), false);
  }

  /** Whether the other mark has a version that doesn't lead to this one. */
  public boolean hasLost(TableMark other) {
    return hasLost(other.stamp());
  }

  boolean hasLost(Stamp stamp) {
    List<Long> theirs = stamp.versions();
    return theirs.size() != marks.size()
        || IntStream.range(0, marks.size()).anyMatch(i -> theirs.get(i) > marks.get(i).version())
        || !stamp.history().equals(historyAt(theirs));
  }

  List<Long> versions() {
    return marks.stream().map(Mark::version).toList();
  }

  /** The dictionaries' identities, which a rename or a restore keeps. */
  String dictionaries() {
    return marks.stream().map(Mark::dictionary).collect(Collectors.joining(" "));
  }

  /**
   * Two histories share a version if they have it in the same era, as in {@link Mark#mixesWith}.
   */
  private String historyAt(List<Long> versions) {
    String eras =
        IntStream.range(0, marks.size())
            .mapToObj(i -> eraAt(marks.get(i), versions.get(i)))
            .collect(Collectors.joining(" "));
    return UnitKeys.hash(dictionaries(), eras).substring(0, Stamp.HISTORY_DIGITS);
  }

  private static String eraAt(Mark mark, long version) {
    return ERA.matcher(mark.eras())
        .results()
        .takeWhile(era -> Long.parseLong(era.group(2)) <= version)
        .map(era -> era.group(1))
        .reduce("", (_, later) -> later);
  }

  @Override
  public String toString() {
    return marks.stream().map(Mark::toString).collect(Collectors.joining(" "));
  }
}
