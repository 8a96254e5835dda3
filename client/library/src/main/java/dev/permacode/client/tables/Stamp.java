package dev.permacode.client.tables;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says which versions a file's codes are from, in few enough characters for its name. {@link
 * TableMark#stamp} makes one.
 *
 * @param versions one for each of the table's dictionaries
 * @param history a hash of the dictionaries' identities, and of the eras of those versions
 * @param hasMisses whether the file has a null for a value that had no code in those versions
 */
public record Stamp(List<Long> versions, String history, boolean hasMisses) {
  static final int HISTORY_DIGITS = 16;

  private static final Pattern TEXT =
      Pattern.compile("v(\\d{1,18}(?:v\\d{1,18})*)h(\\p{XDigit}{" + HISTORY_DIGITS + "})(m?)");

  public static Optional<Stamp> parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    List<Long> versions = Stream.of(parts.group(1).split("v")).map(Long::valueOf).toList();
    return Optional.of(new Stamp(versions, parts.group(2), !parts.group(3).isEmpty()));
  }

  public Stamp withMisses() {
    return new Stamp(versions, history, true);
  }

  /** Whether any of its versions is earlier than the other in the same place. */
  public boolean isBefore(List<Long> others) {
    return IntStream.range(0, others.size()).anyMatch(i -> versions.get(i) < others.get(i));
  }

  @Override
  public String toString() {
    String numbers = versions.stream().map(version -> "v" + version).collect(Collectors.joining());
    return numbers + "h" + history + (hasMisses ? "m" : "");
  }
}
