package dev.permacode.pipeline.counts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Comparator.naturalOrder;
import static java.util.function.Predicate.not;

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
import java.util.regex.Pattern;

/** Gives {@link #MET} for the cells that meet a condition. Any number of threads may use it. */
final class CellJudge implements ValueNumbering {
  static final int MET = 1;

  private static final List<Synonyms> TYPES =
      List.of(Synonyms.NUMBER, Synonyms.TIME, Synonyms.BOOLEAN);

  private static final Pattern FLAG = Pattern.compile("[01](\\.0+)?");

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
    String cell = Cells.of(cells, row);
    Integer known = verdicts.get(cell);
    return known != null ? known : verdicts.computeIfAbsent(cell, this::verdictOn);
  }

  /** Tables are in the order of their groups, so a name mostly repeats the one before. */
  @Override
  public void numberAll(Strings cells, int[] into, int at) {
    for (int row = 0; row < cells.count(); row++) {
      if (cells.isNull(row)) {
        into[at + row] = NULL;
      } else {
        boolean repeats = row > 0 && !cells.isNull(row - 1) && cells.equal(row, cells, row - 1);
        into[at + row] = repeats ? into[at + row - 1] : numberOf(cells, row);
      }
    }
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
   * It would be compared by its bytes, and equal none. It also refuses a time inside a cell's
   * period. Call it once all cells have been judged.
   */
  void checkTypeOfValue() {
    condition.values().stream().map(Cells::ofText).forEach(this::checkTypeOf);
    if (!synonyms.takesAllForText() || condition.isOnOrder()) {
      Periods.checkNoneIsCut(condition, verdicts.keySet());
    }
  }

  private void checkTypeOf(String value) {
    if (value.isEmpty() || synonyms.takesAllForText() || leavesOutALabel(value)) {
      return;
    }
    for (Synonyms type : TYPES) {
      if (type.canonical(value).isEmpty() && areAllOf(type)) {
        String example =
            verdicts.keySet().stream()
                .filter(not(CellJudge::isMissing))
                .min(naturalOrder())
                .orElseThrow();
        throw PermacodeException.invalid(
            "The cells of %s are all %ss, and the value in %s is not one. Write it as the cells are written, such as %s."
                .formatted(
                    condition.column(),
                    type.name().toLowerCase(Locale.ROOT),
                    Columns.show(condition.toString()),
                    Cells.show(example)));
      }
    }
  }

  /**
   * As {@code hour!=all} does, for a row of totals that only some tables have. Such a word is no
   * other spelling of a number, so it rightly leaves out no number's rows.
   */
  private boolean leavesOutALabel(String value) {
    return condition.operator().equals("!=")
        && value.chars().noneMatch(Character::isDigit)
        && areAllOf(Synonyms.NUMBER)
        && !verdicts.keySet().stream().allMatch(CellJudge::mayBeFlag);
  }

  /** Among these, a word such as {@code yes} may be meant for one of them. */
  private static boolean mayBeFlag(String cell) {
    return isMissing(cell) || FLAG.matcher(cell).matches();
  }

  private static boolean isMissing(String cell) {
    return cell.isEmpty() || Synonyms.isNullMarker(cell);
  }

  private boolean areAllOf(Synonyms type) {
    return !verdicts.keySet().stream().allMatch(CellJudge::isMissing)
        && verdicts.keySet().stream()
            .allMatch(cell -> isMissing(cell) || type.canonical(cell).isPresent());
  }
}
