package dev.permacode.server.catalog;

import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Spellings;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.StoredRule;
import dev.permacode.records.StoredSpelling;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The rules for values that a dictionary has had, and the spellings that it holds. */
final class RuleLog {
  /** By the version after which each came into force. */
  private final NavigableMap<Long, Rule> rules = new TreeMap<>();

  private long revision;
  private Spellings spellings = Spellings.NONE;
  private long surveyed;

  RuleState now() {
    return new RuleState(rules.lastEntry().getValue(), revision, spellings, surveyed);
  }

  /** With the rule that the version was committed under. */
  RuleState at(long version) {
    return now().withRule(rules.lowerEntry(Math.max(1, version)).getValue());
  }

  /** Gives every version this rule. */
  void start(Rule rule) {
    rules.clear();
    rules.put(0L, rule);
  }

  void alter(long afterVersion, Rule rule, long newRevision) {
    if (rule.id() != now().rule().id()) {
      rules.put(afterVersion, rule);
    }
    revision = newRevision;
  }

  /** Takes the spellings of the strings from one index up to another. */
  void survey(long from, long to, List<StoredSpelling> found) {
    spellings = spellings.plus(found.stream().map(StoredSpelling::toSpelling).toList());
    if (from <= surveyed) {
      surveyed = Math.max(surveyed, to);
    }
  }

  RuleRecord saved() {
    return new RuleRecord(
        rules.entrySet().stream()
            .map(term -> new RuleRecord.Term(term.getKey(), StoredRule.of(term.getValue())))
            .toList(),
        revision,
        StoredSpelling.of(spellings.all()),
        surveyed);
  }

  void restore(RuleRecord saved) {
    saved.terms().forEach(term -> rules.put(term.after(), term.rule().toRule()));
    revision = saved.revision();
    survey(0, saved.surveyed(), saved.spellings());
  }
}
