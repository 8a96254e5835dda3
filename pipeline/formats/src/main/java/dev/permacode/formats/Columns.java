package dev.permacode.formats;

import static java.util.stream.Collectors.joining;

import dev.permacode.core.PermacodeException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules for column names, which are the same in every format. */
public final class Columns {
  private static final int MOST_NAMES_SHOWN = 20;
  private static final int MOST_CHARACTERS_SHOWN = 80;

  private Columns() {}

  /** The position of the wanted column, or with null of the only one. */
  public static int choose(Source source, List<String> names, @Nullable String wanted) {
    if (wanted == null) {
      if (names.size() != 1) {
        throw several(source, names, "");
      }
      return 0;
    }
    List<String> found = matching(names, wanted);
    if (found.isEmpty()) {
      throw missing(source, names, wanted, "Check --column.");
    }
    if (found.size() > 1) {
      throw source.invalid(
          "more than one column is named " + show(wanted) + ". Rename the others.");
    }
    return names.indexOf(found.getFirst());
  }

  public static boolean has(List<String> names, String wanted) {
    return !matching(names, wanted).isEmpty();
  }

  /** Case counts only if a name has the same, since Hive and others change it. */
  private static List<String> matching(List<String> names, String wanted) {
    return names.stream()
        .filter(names.contains(wanted) ? wanted::equals : wanted::equalsIgnoreCase)
        .toList();
  }

  public static PermacodeException several(Source source, List<String> names, String moreAdvice) {
    return source.invalid(
        "it has the columns " + list(names) + ". Choose one with --column." + moreAdvice);
  }

  /** The advice is given unless a name differs only in spaces. */
  public static PermacodeException missing(
      Source source, List<String> names, String wanted, String usualAdvice) {
    boolean nearMiss = names.stream().anyMatch(n -> clash(n, wanted));
    String advice = nearMiss ? "Spaces count, in names and in values." : usualAdvice;
    PermacodeException refusal =
        source.invalid(
            "it has no column " + show(wanted) + ", only " + list(names) + ". " + advice);
    return new PermacodeException(
        refusal.kind(), refusal.getMessage(), new NoSuchFieldException(wanted));
  }

  public static boolean isAboutAMissingOne(PermacodeException refusal) {
    return refusal.getCause() instanceof NoSuchFieldException;
  }

  /** The names of a file's columns. One that has one value a line has none. */
  public static List<String> namesOf(List<Input> columns) {
    return columns.stream().flatMap(column -> Stream.ofNullable(column.columnName())).toList();
  }

  /** Refuses new columns that are named like a kept one, or like each other. */
  public static void checkAbsent(Source source, List<String> kept, List<String> newNames) {
    List<String> names = new ArrayList<>(kept);
    for (String newName : newNames) {
      for (String name : names) {
        if (clash(name, newName)) {
          throw source.invalid(alreadyHas(name, newName));
        }
      }
      names.add(newName);
    }
  }

  /** Whether a reader would take one name for the other. Many ignore case, and some spaces. */
  public static boolean clash(String name, String other) {
    return name.strip().equalsIgnoreCase(other.strip());
  }

  public static String alreadyHas(String name, String newName) {
    String problem =
        name.equals(newName)
            ? "two columns named " + show(name)
            : "the columns %s and %s, which readers take for one"
                .formatted(show(name), show(newName));
    return "the output would have " + problem + ". Rename or drop the one in the input.";
  }

  /** The name in quotes, cut short and with nothing that a terminal would act on. */
  public static String show(String name) {
    String shown =
        name.length() > MOST_CHARACTERS_SHOWN
            ? name.substring(0, MOST_CHARACTERS_SHOWN) + "..."
            : name;
    return '"' + shown.replaceAll("[\\p{Cc}\\p{Cf}]", "?") + '"';
  }

  public static String list(List<String> names) {
    String shown = names.stream().limit(MOST_NAMES_SHOWN).map(Columns::show).collect(joining(", "));
    int more = names.size() - MOST_NAMES_SHOWN;
    return more > 0 ? shown + " and " + more + " more" : shown;
  }
}
