package dev.permacode.pipeline.counts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.formats.ValueNumbering;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Such as {@code dt>=2026-01-05}. As in SQL, a null meets none. */
public record Condition(String column, String operator, String value) {
  private static final Pattern FORM =
      Pattern.compile("(?s)\\s*([^=!<>]*[^=!<>\\s])\\s*(!=|<=|>=|=|<|>)(?![=<>])\\s*(.*?)\\s*");

  private static final Pattern QUOTED = Pattern.compile("(?s)(['\"])(.*)\\1");

  /** As SQL joins a second one to it. */
  private static final Pattern ANOTHER =
      Pattern.compile("(?iU)(\\s(and|or)\\b|&&|\\|\\|)[\\s(]*+\\w++\\s*+(!=|[=<>])");

  static final int MET = 1;

  public static Condition parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw PermacodeException.invalid(
          "write a column, one of =, !=, <, <=, > and >=, and a value, as in country=de.");
    }
    Matcher quoted = QUOTED.matcher(parts.group(3));
    String value = quoted.matches() ? quoted.group(2) : parts.group(3);
    boolean isOneText = quoted.matches() && !value.contains(quoted.group(1));
    if (!isOneText && ANOTHER.matcher(value).find()) {
      throw PermacodeException.invalid(
          "give one condition at a time, and repeat the option for more. If all of this is one value, put that in quotes.");
    }
    return new Condition(parts.group(1), parts.group(2), value);
  }

  /** No code equals a value's text, so the answer would be 0 whatever the rows. */
  void checkSuitsCodes() {
    if (Synonyms.numberOf(value) == null && !value.isEmpty()) {
      throw PermacodeException.invalid(
          "The column of the condition %s holds codes. Give the value's code, which 'permacode encode' tells."
              .formatted(Columns.show(toString())));
    }
  }

  /** Gives {@link #MET} for the cells that meet it. Any number of threads may use it. */
  ValueNumbering judge(Merging merging) {
    Synonyms synonyms = merging.synonymsOf(column);
    String option = merging.optionFor(column);
    Map<String, Integer> verdicts = new ConcurrentHashMap<>();
    Predicate<byte[]> test =
        switch (operator) {
          case "=" -> equality(synonyms, option);
          case "!=" -> equality(synonyms, option).negate();
          case "<" -> name -> isInOrder(name, synonyms, sign -> sign < 0);
          case "<=" -> name -> isInOrder(name, synonyms, sign -> sign <= 0);
          case ">" -> name -> isInOrder(name, synonyms, sign -> sign > 0);
          default -> name -> isInOrder(name, synonyms, sign -> sign >= 0);
        };
    return (cells, row) ->
        verdicts.computeIfAbsent(
            new String(cells.bytes(), cells.start(row), cells.length(row), ISO_8859_1),
            cell -> {
              byte[] name = synonyms.nameOfGroup(cell.getBytes(ISO_8859_1));
              return name != null && test.test(name) ? MET : 0;
            });
  }

  private Predicate<byte[]> equality(Synonyms synonyms, String option) {
    byte[] wanted = synonyms.nameOfGroup(value.getBytes(UTF_8));
    return name -> {
      boolean equal = Arrays.equals(name, wanted);
      if (!equal) {
        synonyms.checkApart(name, value.getBytes(UTF_8), option);
      }
      return equal;
    };
  }

  /** As numbers or as times if the value is one, and otherwise by bytes. */
  private boolean isInOrder(byte[] name, Synonyms synonyms, IntPredicate wanted) {
    byte[] bound = value.getBytes(UTF_8);
    for (Synonyms kind : List.of(Synonyms.NUMBER, Synonyms.TIME)) {
      String limit = kind.canonical(new String(bound, ISO_8859_1)).orElse(null);
      if (limit != null && name.length == 0) {
        return false; // It is how a missing number or time is written.
      } else if (limit != null) {
        String cell =
            kind.canonical(new String(name, ISO_8859_1)).orElseThrow(() -> misfit(name, kind));
        return wanted.test(
            kind == Synonyms.TIME
                ? cell.compareTo(limit)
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
    return column + operator + value;
  }
}
