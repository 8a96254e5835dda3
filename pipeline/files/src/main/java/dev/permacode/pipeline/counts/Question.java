package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.support.UsageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which codes of some tables are wanted.
 *
 * @param sets by name, the conditions that a row must meet for its bitmap to be part of the set
 * @param spans the sets that are not cut up by some column that the answer is grouped by
 */
public record Question(
    SortedMap<String, List<Condition>> sets, SetExpression of, List<Span> spans) {
  public static final Question EVERY_ROW = of(List.of(), List.of(), null);

  static final int MOST_SETS = 256;

  /** One condition of a named set, such as {@code a:dt=mon}. */
  public record SetCondition(String name, Condition condition) {
    public static SetCondition parse(String text) {
      String[] parts = text.split(":", 2);
      if (parts.length < 2 || !parts[0].strip().matches(SetExpression.NAME)) {
        throw PermacodeException.invalid(
            "write a name of letters, digits and _, a colon and a condition, as in a:dt=mon.");
      }
      return new SetCondition(parts[0].strip(), Condition.parse(parts[1]));
    }
  }

  /** Such as {@code a:dt}: every group of {@code dt} has the rows of {@code a} from all days. */
  public record Span(String set, String column) {
    public static Span parse(String text) {
      String[] parts = text.split(":", 2);
      if (parts.length < 2 || !parts[0].strip().matches(SetExpression.NAME) || parts[1].isBlank()) {
        throw PermacodeException.invalid("write a set's name, a colon and a column, as in a:dt.");
      }
      return new Span(parts[0].strip(), parts[1].strip());
    }
  }

  public static Question of(
      List<Condition> where, List<SetCondition> named, @Nullable SetExpression of) {
    SortedMap<String, List<Condition>> sets = new TreeMap<>();
    if (of == null) {
      UsageException.check(named.isEmpty(), "Say with --of how the sets combine, as in 'a & b'.");
      sets.put("", where);
      return new Question(sets, new SetExpression.Named(""), List.of());
    }
    for (SetCondition set : named) {
      UsageException.check(
          of.names().anyMatch(set.name::equals), "--of does not use the set " + set.name + ".");
      sets.computeIfAbsent(set.name, _ -> new ArrayList<>(where)).add(set.condition);
    }
    of.names()
        .forEach(
            name ->
                UsageException.check(sets.containsKey(name), "No --set is named " + name + "."));
    UsageException.check(sets.size() <= MOST_SETS, "There may be at most " + MOST_SETS + " sets.");
    return new Question(sets, of, List.of());
  }

  /** {@code by} has the columns that the answer is grouped by. */
  public Question spanning(List<Span> given, List<String> by) {
    for (Span span : given) {
      UsageException.check(sets.containsKey(span.set), "No --set is named " + span.set + ".");
      UsageException.check(
          by.contains(span.column),
          "--span needs a column that --by names, and not " + span.column + ".");
    }
    UsageException.check(
        given.stream().map(Span::set).distinct().count() < sets.size(),
        "At least one set must have no --span, since its rows make the groups.");
    return new Question(sets, of, List.copyOf(given));
  }

  Set<String> columnsSpannedBy(String set) {
    return spans.stream()
        .filter(it -> it.set.equals(set))
        .map(Span::column)
        .collect(Collectors.toSet());
  }

  public List<Condition> conditions() {
    return sets.values().stream().flatMap(List::stream).distinct().toList();
  }

  /**
   * Whether a row with this cell in this column is in no set. A null meets no condition. A period
   * that a condition cuts through is not ruled out, so that it is met and refused.
   */
  public boolean rulesOut(String column, @Nullable String cell, Merging merging) {
    if (cell != null
        && conditions().stream()
            .anyMatch(it -> it.isOn(column) && Periods.problemOf(it, List.of(cell)).isPresent())) {
      return false;
    }
    return sets.values().stream()
        .allMatch(
            set ->
                set.stream()
                    .anyMatch(
                        it -> it.isOn(column) && (cell == null || !it.isMetBy(cell, merging))));
  }
}
