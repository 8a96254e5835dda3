package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.support.UsageException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which codes of some tables are wanted.
 *
 * @param sets by name, the conditions that a row must meet for its bitmap to be part of the set
 */
public record Question(SortedMap<String, List<Condition>> sets, SetExpression of) {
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

  public static Question of(
      List<Condition> where, List<SetCondition> named, @Nullable SetExpression of) {
    SortedMap<String, List<Condition>> sets = new TreeMap<>();
    if (of == null) {
      UsageException.check(named.isEmpty(), "Say with --of how the sets combine, as in 'a & b'.");
      sets.put("", where);
      return new Question(sets, new SetExpression.Named(""));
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
    return new Question(sets, of);
  }

  public List<Condition> conditions() {
    return sets.values().stream().flatMap(List::stream).distinct().toList();
  }

  /** Whether a row with this cell in this column is in no set. A null meets no condition. */
  public boolean rulesOut(String column, @Nullable String cell, Merging merging) {
    return sets.values().stream()
        .allMatch(
            set ->
                set.stream()
                    .anyMatch(
                        it -> it.isOn(column) && (cell == null || !it.isMetBy(cell, merging))));
  }
}
