package dev.permacode.pipeline.counts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.formats.Columns;
import dev.permacode.formats.ValueNumbering;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Gives {@link #MET} for the cells that meet a condition. Any number of threads may use it. */
final class CellJudge implements ValueNumbering {
  static final int MET = 1;

  private static final List<Synonyms> TYPES =
      List.of(Synonyms.NUMBER, Synonyms.TIME, Synonyms.BOOLEAN);

  private final Condition condition;
  private final Synonyms synonyms;
  private final Predicate<byte[]> test;

  /** By the cells, with a character for each byte. */
  private final Map<String, Integer> verdicts = new ConcurrentHashMap<>();

  CellJudge(Condition condition, Merging merging) {
    this.condition = condition;
    synonyms = merging.synonymsOf(condition.column());
    test = condition.testOfNames(merging);
  }

  @Override
  public int numberOf(Strings cells, int row) {
    return verdicts.computeIfAbsent(Cells.of(cells, row), this::verdictOn);
  }

  private int verdictOn(String cell) {
    byte[] name = synonyms.nameOfGroup(cell.getBytes(ISO_8859_1));
    if (name == null || !test.test(name)) {
      return 0;
    } else if (synonyms == Synonyms.UNSAID
        && !condition.operator().equals("=")
        && Synonyms.isNullMarker(cell)) {
      throw PermacodeException.invalid(
          ("The cell %1$s meets the condition %2$s as text, but may stand for a null, which meets"
                  + " none. Say which: it is a null with --as %3$s=text, and text with --as %3$s=bytes.")
              .formatted(Cells.show(cell), Columns.show(condition.toString()), condition.column()));
    }
    return MET;
  }

  /**
   * Refuses a value that is not of the type of all of the column's cells, such as 1 among booleans.
   * It would be compared by its bytes, and equal none. Call it once all cells have been judged.
   */
  void checkTypeOfValue() {
    String value = Cells.ofText(condition.value());
    if (value.isEmpty() || synonyms.takesAllForText()) {
      return;
    }
    for (Synonyms type : TYPES) {
      if (type.canonical(value).isEmpty() && areAllOf(type)) {
        throw PermacodeException.invalid(
            "The cells of %1$s are all %2$ss, and the value in %3$s is not one. To compare text, use --as %1$s=bytes."
                .formatted(
                    condition.column(),
                    type.name().toLowerCase(Locale.ROOT),
                    Columns.show(condition.toString())));
      }
    }
  }

  private boolean areAllOf(Synonyms type) {
    Predicate<String> isMissing = cell -> cell.isEmpty() || Synonyms.isNullMarker(cell);
    return !verdicts.keySet().stream().allMatch(isMissing)
        && verdicts.keySet().stream()
            .allMatch(isMissing.or(cell -> type.canonical(cell).isPresent()));
  }
}
