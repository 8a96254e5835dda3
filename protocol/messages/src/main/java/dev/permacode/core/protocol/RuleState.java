package dev.permacode.core.protocol;

import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Spellings;
import dev.permacode.core.wire.Tag;

/**
 * A dictionary's rule for values, and what the catalog knows of the values that it holds.
 *
 * @param revision is new after every alter, even one that changed nothing
 * @param spellings those of its first {@code surveyed} strings, and perhaps of some later ones
 */
public record RuleState(
    @Tag(1) Rule rule, @Tag(2) long revision, @Tag(3) Spellings spellings, @Tag(4) long surveyed) {
  public static RuleState of(Rule rule) {
    return new RuleState(rule, 0, Spellings.NONE, 0);
  }

  public RuleState withRule(Rule value) {
    return new RuleState(value, revision, spellings, surveyed);
  }

  RuleState withSpellings(Spellings value) {
    return new RuleState(rule, revision, value, surveyed);
  }
}
