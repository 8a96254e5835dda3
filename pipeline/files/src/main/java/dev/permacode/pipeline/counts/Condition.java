package dev.permacode.pipeline.counts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Times;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Such as {@code dt>=2026-01-05} or {@code country in (de, fr)}. As in SQL, a null meets none.
 *
 * @param values just one, except that = is met by any of several, and != by none of them
 */
public record Condition(String column, String operator, List<String> values) {
  private static final Pattern FORM =
      Pattern.compile("(?s)\\s*([^=!<>]*[^=!<>\\s])\\s*(!=|<=|>=|=|<|>)(?![=<>])\\s*(.*?)\\s*");

  /** A value that needs no quotes. Any other may be a list, a pattern or a second condition. */
  private static final Pattern PLAIN = Pattern.compile("(?U)[\\w.:+/-][\\w.:+/@-]*");

  /** As in SQL, a quote inside is doubled. */
  private static final Pattern QUOTED = Pattern.compile("'([^']|'')*+'|\"([^\"]|\"\")*+\"");

  private static final Pattern LIST =
      Pattern.compile("(?si)\\s*([^=!<>]*?[^=!<>\\s])\\s+(not\\s+)?in\\s*\\((.*)\\)\\s*");

  /** One value of a list, with the comma after it. */
  private static final Pattern ITEM = Pattern.compile("\\G\\s*(" + QUOTED + "|[^,]*?)\\s*,");

  Condition(String column, String operator, String value) {
    this(column, operator, List.of(value));
  }

  public static Condition parse(String text) {
    Matcher list = LIST.matcher(text);
    if (list.matches()) {
      List<String> values =
          ITEM.matcher(list.group(3) + ",")
              .results()
              .map(it -> valueOf(it.group(1)))
              .distinct()
              .toList();
      return new Condition(list.group(1), list.group(2) == null ? "=" : "!=", values);
    }
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw PermacodeException.invalid(
          "write a column, one of =, !=, <, <=, > and >=, and a value, as in country=de. For a list, write 'country in (de, fr)' or 'not in'.");
    }
    return new Condition(parts.group(1), parts.group(2), valueOf(parts.group(3)));
  }

  private static String valueOf(String text) {
    if (QUOTED.matcher(text).matches()) {
      String quote = text.substring(0, 1);
      return text.substring(1, text.length() - 1).replace(quote + quote, quote);
    } else if (text.isEmpty() || text.equals("@empty")) {
      throw PermacodeException.invalid("give a value. The empty one is written as ''.");
    } else if (text.equalsIgnoreCase("null") || text.equals("@null")) {
      throw PermacodeException.invalid(
          "a null meets no condition, and --by shows its count. For that text, put it in quotes.");
    } else if (!PLAIN.matcher(text).matches()) {
      throw PermacodeException.invalid(
          "give one condition at a time, and repeat the option to require more. For any of several"
              + " values, write 'country in (de, fr)'. If all of this is one value,"
              + " put it in quotes that reach the command, as in \"city='New York'\".");
    }
    return text;
  }

  /** Of a condition on order. */
  private String bound() {
    return values.getFirst();
  }

  boolean isOnOrder() {
    return !operator.equals("=") && !operator.equals("!=");
  }

  boolean isOn(String otherColumn) {
    return column.equalsIgnoreCase(otherColumn);
  }

  /** Whether no cell can meet both. */
  boolean excludes(Condition other, Merging merging) {
    if (!isOn(other.column)) {
      return false;
    } else if (operator.equals("=")) {
      return values.stream().noneMatch(it -> other.isMetBy(it, merging));
    } else if (other.operator.equals("=")) {
      return other.excludes(this, merging);
    }
    String signs = operator.substring(0, 1) + other.operator.charAt(0);
    boolean areOppositeBounds = signs.equals("<>") || signs.equals("><");
    return areOppositeBounds
        && !(isMetBy(other.bound(), merging) && other.isMetBy(bound(), merging));
  }

  /** Whether every cell that meets this one is known to meet the other too. */
  boolean implies(Condition other, Merging merging) {
    try {
      return equals(other)
          || (operator.equals("=")
              ? isOn(other.column) && values.stream().allMatch(it -> other.isMetBy(it, merging))
              : excludes(other.negated(), merging));
    } catch (PermacodeException valuesDoNotCompare) {
      // As in n>=7 and n!=all. Only a cell that can't be judged is a reason to refuse.
      return false;
    }
  }

  private Condition negated() {
    String opposite =
        switch (operator) {
          case "=" -> "!=";
          case "!=" -> "=";
          case "<" -> ">=";
          case "<=" -> ">";
          case ">" -> "<=";
          default -> "<";
        };
    return new Condition(column, opposite, values);
  }

  boolean isMetBy(String cell, Merging merging) {
    byte[] name = merging.synonymsOf(column).nameOfGroup(cell.getBytes(UTF_8));
    return name != null && testOfNames(merging).test(name);
  }

  /** No code equals a value's text, so the answer would be 0 whatever the rows. */
  void checkSuitsCodes() {
    if (values.stream().anyMatch(value -> Synonyms.numberOf(value) == null && !value.isEmpty())) {
      throw PermacodeException.invalid(
          "The column of the condition %s holds codes. Give the value's code, which 'permacode encode' tells."
              .formatted(Columns.show(toString())));
    }
  }

  /** For names of groups, which are never null. */
  Predicate<byte[]> testOfNames(Merging merging) {
    Synonyms synonyms = merging.synonymsOf(column);
    String option = merging.optionFor(column);
    return switch (operator) {
      case "=" -> equality(synonyms, option);
      case "!=" -> equality(synonyms, option).negate();
      case "<" -> name -> isInOrder(name, synonyms, sign -> sign < 0);
      case "<=" -> name -> isInOrder(name, synonyms, sign -> sign <= 0);
      case ">" -> name -> isInOrder(name, synonyms, sign -> sign > 0);
      default -> name -> isInOrder(name, synonyms, sign -> sign >= 0);
    };
  }

  private Predicate<byte[]> equality(Synonyms synonyms, String option) {
    List<byte[]> typed = values.stream().map(value -> value.getBytes(UTF_8)).toList();
    Set<ByteBuffer> wanted =
        typed.stream()
            .flatMap(value -> Stream.ofNullable(synonyms.nameOfGroup(value)))
            .map(ByteBuffer::wrap)
            .collect(Collectors.toSet());
    Predicate<byte[]> mayRespell = synonyms.testOfRespellings(typed);
    return name -> {
      boolean equal = wanted.contains(ByteBuffer.wrap(name));
      if (!equal && mayRespell.test(name)) {
        typed.forEach(value -> synonyms.checkApart(name, value, option));
      }
      return equal;
    };
  }

  /** As numbers or as times if the value is one, and otherwise by bytes. */
  private boolean isInOrder(byte[] name, Synonyms synonyms, IntPredicate wanted) {
    byte[] bound = bound().getBytes(UTF_8);
    for (Synonyms kind : List.of(Synonyms.NUMBER, Synonyms.TIME)) {
      String limit = kind.canonical(new String(bound, ISO_8859_1)).orElse(null);
      if (limit != null && name.length == 0) {
        return false; // It is how a missing number or time is written.
      } else if (limit != null) {
        String cell =
            kind.canonical(new String(name, ISO_8859_1)).orElseThrow(() -> misfit(name, kind));
        return wanted.test(
            kind == Synonyms.TIME
                ? Times.inUtc(cell).orElseThrow().compareTo(Times.inUtc(limit).orElseThrow())
                : new BigDecimal(cell).compareTo(new BigDecimal(limit)));
      }
    }
    if (Synonyms.TIME.canonical(new String(name, ISO_8859_1)).isPresent()) {
      throw misfit(bound, Synonyms.TIME);
    }
    return wanted.test(
        Arrays.compareUnsigned(
            name, Objects.requireNonNullElse(synonyms.nameOfGroup(bound), bound)));
  }

  private PermacodeException misfit(byte[] name, Synonyms kind) {
    return PermacodeException.invalid(
        "The condition %s compares %ss, and '%s' is not one."
            .formatted(
                Columns.show(toString()),
                kind.name().toLowerCase(Locale.ROOT),
                GroupName.label(GroupName.stem(name))));
  }

  @Override
  public String toString() {
    return values.size() == 1
        ? column + operator + values.getFirst()
        : "%s %s (%s)"
            .formatted(column, operator.equals("=") ? "in" : "not in", String.join(", ", values));
  }
}
