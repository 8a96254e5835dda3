package dev.permacode.core.protocol;

import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Spellings;
import dev.permacode.core.wire.Tag;

/**
 * A dictionary's rule for values, and what the catalog knows of the values that it holds.
 *
 * @param revision is new after every alter, even one that changed nothing
 * @param spellings those of its first {@code surveyed} strings, and perhaps of some later ones
 * @param hasErasures whether any of its values has been erased, in any version
 */
public record RuleState(
    @Tag(1) Rule rule,
    @Tag(2) long revision,
    @Tag(3) Spellings spellings,
    @Tag(4) long surveyed,
    @Tag(840) boolean hasErasures) {
  public static RuleState of(Rule rule) {
    return new RuleState(rule, 0, Spellings.NONE, 0, false);
  }

  public RuleState withRule(Rule value) {
    return new RuleState(value, revision, spellings, surveyed, hasErasures);
  }

  /** With the spellings of its first {@code strings} strings. */
  public RuleState withSurvey(Spellings found, long strings) {
    return new RuleState(rule, revision, found, strings, hasErasures);
  }

  /**
   * The spellings to judge rows against. An erased value counts as having had any spelling, since
   * nothing can check that a survey saw it.
   */
  public Spellings spellingsToJudge() {
    return hasErasures ? spellings.withErased() : spellings;
  }
}
