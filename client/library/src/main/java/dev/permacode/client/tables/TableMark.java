package dev.permacode.client.tables;

import dev.permacode.client.Mark;
import dev.permacode.core.Sha256;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  /** The table's property that has its mark, and the key in each snapshot's summary. */
  public static final String KEY = "permacode.mark";

  /**
   * The table's property that has the field ids of its columns of codes, in the order of the marks.
   */
  public static final String CODE_FIELDS = "permacode.code-fields";

  private static final Pattern ERA = Pattern.compile(",([^@]+)@(\\d+)");

  public TableMark {
    marks = List.copyOf(marks);
  }

  /** Given a table's properties: the mark of a column, if it has codes of ours. */
  public static Optional<Mark> ofField(Map<String, String> properties, int id) {
    int position =
        List.of(properties.getOrDefault(CODE_FIELDS, "").split(",")).indexOf(Integer.toString(id));
    return Optional.ofNullable(position < 0 ? null : properties.get(KEY))
        .map(text -> parse(text).marks.get(position));
  }

  public static TableMark of(Mark... marks) {
    return new TableMark(List.of(marks));
  }

  public static TableMark parse(String text) {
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

  public boolean hasLost(Stamp stamp) {
    List<Long> theirs = stamp.versions();
    return theirs.size() != marks.size()
        || IntStream.range(0, marks.size()).anyMatch(i -> theirs.get(i) > marks.get(i).version())
        || !stamp.history().equals(historyAt(theirs));
  }

  public List<Long> versions() {
    return marks.stream().map(Mark::version).toList();
  }

  /** The dictionaries' identities, which a rename or a restore keeps. */
  public String dictionaries() {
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
    return Sha256.hexOf((dictionaries() + "\0" + eras).getBytes(StandardCharsets.UTF_8))
        .substring(0, Stamp.HISTORY_DIGITS);
  }

  /** Whether a version leads to both of these marks of one dictionary. */
  public static boolean share(long version, Mark one, Mark other) {
    return version <= Math.min(one.version(), other.version())
        && eraAt(one, version).equals(eraAt(other, version));
  }

  private static String eraAt(Mark mark, long version) {
    return ERA.matcher(mark.eras())
        .results()
        .takeWhile(era -> Long.parseLong(era.group(2)) <= version)
        .map(era -> era.group(1))
        .reduce("", (earlier, later) -> later);
  }

  @Override
  public String toString() {
    return marks.stream().map(Mark::toString).collect(Collectors.joining(" "));
  }
}
