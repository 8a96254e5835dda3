package dev.permacode.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.faults.check.Violation.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Replaces the event of that name, or removes it, or else adds one before the audit. */
record Plant(Rule rule, String name, Event event) {
  void assertCaughtIn(Map<String, Event> events) {
    List<Event> record = new ArrayList<>();
    if (events.containsKey(name)) {
      events.compute(name, (_, _) -> event);
    } else {
      record.add(event);
    }
    record.addAll(events.values());
    assertThat(Checker.check(record)).extracting(Violation::rule).contains(rule);
  }
}
