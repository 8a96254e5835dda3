package dev.permacode.faults.check;

import dev.permacode.faults.check.Violation.Rule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects violations. */
final class Findings {
  final List<Violation> violations = new ArrayList<>();

  /** The evidence is joined with spaces. */
  void add(Rule rule, @Nullable Object... evidence) {
    StringBuilder text = new StringBuilder();
    for (Object each : evidence) {
      text.append(each).append(' ');
    }
    violations.add(new Violation(rule, text.toString().strip()));
  }
}
