package dev.permacode.lifetime;

import dev.permacode.client.Mark;
import dev.permacode.core.strings.Codes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What clients were told of one dictionary and of its restore. Thread-safe. */
final class Answers {
  private record Told(long code, Mark mark) {}

  private final Lifetime.Judge judge;
  private final Map<String, Told> first = new LinkedHashMap<>();
  private final Map<Long, String> values = new HashMap<>();

  /** The values that the restore is to have, under their first codes. */
  private final Set<String> carriedOver = new HashSet<>();

  private final Set<String> mayBeErased = new HashSet<>();
  private final Set<String> erased = new HashSet<>();

  Answers(Lifetime.Judge judge) {
    this.judge = judge;
  }

  synchronized void note(List<String> rows, Codes codes, Mark mark) {
    for (int row = 0; row < rows.size(); row++) {
      String value = rows.get(row);
      Told now = new Told(codes.get(row), mark);
      Told before = first.computeIfAbsent(value, _ -> now);
      if (!values.computeIfAbsent(now.code, _ -> value).equals(value)) {
        judge.expect("no code has two values, across a restore too", false, now);
      } else if (before.code != now.code
          && (carriedOver.contains(value) || before.mark.mixesWith(mark))) {
        judge.expect(
            "a value gets a second code only if its first was lost", false, List.of(before, now));
      }
    }
  }

  /** Every pair so far, which are all to be imported. */
  synchronized Map<String, Long> carryOver() {
    carriedOver.addAll(first.keySet());
    Map<String, Long> pairs = new LinkedHashMap<>();
    first.forEach((value, told) -> pairs.put(value, told.code));
    return pairs;
  }

  synchronized void beginErasing(List<String> rows) {
    mayBeErased.addAll(rows);
  }

  synchronized void noteErased(String value) {
    erased.add(value);
  }

  synchronized Set<String> erased() {
    return Set.copyOf(erased);
  }

  synchronized boolean mayBeErased(String value) {
    return mayBeErased.contains(value);
  }
}
