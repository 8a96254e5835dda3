package dev.permacode.pipeline.counts;

import static java.util.stream.Collectors.toSet;

import dev.permacode.formats.Columns;
import dev.permacode.pipeline.support.UsageException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Refuses a question whose form empties a set, whatever the tables hold. Its 0 would be true, but
 * would not answer what was meant. A question that only finds no rows is answered.
 */
public final class FutileQuestions {
  /** Each way of being in or out of the sets is tried, so more would take too long. */
  private static final int MOST_SETS_TRIED = 12;

  private final Question question;
  private final Merging merging;

  private FutileQuestions(Question question, Merging merging) {
    this.question = question;
    this.merging = merging;
  }

  /** {@code by} has the columns that the answer is grouped by. */
  public static void refuse(Question question, List<String> by, Merging merging) {
    FutileQuestions checks = new FutileQuestions(question, merging);
    question.sets().values().forEach(checks::requireSomeRowCanMeet);
    by.forEach(column -> checks.requireSetsMeetInGroups(question.of(), column));
    checks.requireSomeCodeCanRemain();
  }

  private void requireSomeRowCanMeet(List<Condition> conditions) {
    for (Condition one : conditions) {
      for (Condition other : conditions) {
        if (one.excludes(other, merging)) {
          throw new UsageException(
              one.equals(other)
                  ? "The value of %s is a null, which meets no condition.".formatted(show(one))
                  : ("No row can meet both %s and %s. For the rows that meet either, write a list, as in 'country in (de, fr)'. Or give each to"
                          + " a --set of its own, and join those with --of 'a | b'.")
                      .formatted(show(one), show(other)));
        }
      }
    }
  }

  /** A group has only its own rows of each set, so sets that differ in its column never meet. */
  private void requireSetsMeetInGroups(SetExpression part, String column) {
    if (!(part instanceof SetExpression.Combined combined)) {
      return;
    } else if (combined.operator().equals("|")) {
      requireSetsMeetInGroups(combined.left(), column);
      requireSetsMeetInGroups(combined.right(), column);
    } else if (combined
            .names()
            .filter(name -> !question.columnsSpannedBy(name).contains(column))
            .map(name -> conditionsOn(column, name))
            .distinct()
            .count()
        > 1) {
      throw new UsageException(
          ("--by %1$s keeps each group's rows apart, so %2$s can't compare sets that are chosen by"
                  + " %1$s. To compare each group with all of a set, add --span NAME:%1$s for that set. A condition on %1$s"
                  + " that holds for all sets goes in --where.")
              .formatted(column, combined.operator()));
    }
  }

  private Set<Condition> conditionsOn(String column, String set) {
    return conditionsOf(set).stream().filter(it -> it.isOn(column)).collect(toSet());
  }

  /** Looks for some sets that a code could be in, and that would put it in the answer. */
  private void requireSomeCodeCanRemain() {
    List<String> names = List.copyOf(question.sets().keySet());
    if (names.size() > MOST_SETS_TRIED) {
      return;
    }
    // For each set, a bit for every set that has all of its rows.
    int[] around = new int[names.size()];
    for (int inner = 0; inner < around.length; inner++) {
      for (int outer = 0; outer < around.length; outer++) {
        around[inner] |= isWithin(names.get(inner), names.get(outer)) ? 1 << outer : 0;
      }
    }
    UsageException.check(
        IntStream.range(1, 1 << around.length)
            .filter(in -> isPossible(in, around))
            .anyMatch(in -> question.of().has(name -> (in >> names.indexOf(name) & 1) == 1)),
        "--of can only give 0, since it takes away a set that has every row of what it is taken"
            + " from. Check the order around -, and the sets' conditions.");
  }

  private static boolean isPossible(int in, int[] around) {
    return IntStream.range(0, around.length)
        .allMatch(set -> (in >> set & 1) == 0 || (in & around[set]) == around[set]);
  }

  private boolean isWithin(String inner, String outer) {
    return question.columnsSpannedBy(outer).containsAll(question.columnsSpannedBy(inner))
        && conditionsOf(outer).stream()
            .allMatch(
                needed -> conditionsOf(inner).stream().anyMatch(it -> it.implies(needed, merging)));
  }

  private List<Condition> conditionsOf(String set) {
    return Objects.requireNonNull(question.sets().get(set));
  }

  private static String show(Condition condition) {
    return Columns.show(condition.toString());
  }
}
