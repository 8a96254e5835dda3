package dev.permacode.client;

import dev.permacode.client.values.Intake;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.RowTally;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Ruling;
import dev.permacode.core.values.Spelling;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Puts calls to the leader's own {@link Ruling}, each alone, before they share a load. */
final class Screen {
  private record Sign(Spelling spelling, boolean excused) {}

  /** All of a tally that a verdict depends on. Its examples only go into messages. */
  private record Likeness(long rows, long invalid, List<Sign> signs) {}

  private final Snapshot base;
  private final String name;
  private final RuleState state;

  /** A ruling costs far more than reading a row, and a stream's calls are mostly alike. */
  private final Map<Likeness, Boolean> verdicts = new HashMap<>();

  Screen(Snapshot base, String name, RuleState state) {
    this.base = base;
    this.name = name;
    this.state = state;
  }

  /**
   * Whether a load of just these cells would be let in, however many of them are new. The rule's
   * limit on new strings is left out, since no other rows can help them to meet that.
   */
  boolean surelyAdmits(Strings cells) {
    Intake intake = base.newIntake(true);
    intake.open(Origin.UNNAMED).read(cells);
    RowTally tally = intake.tally();
    List<Sign> signs =
        tally.sightings().stream().map(each -> new Sign(each.spelling(), each.excused())).toList();
    return verdicts.computeIfAbsent(
        new Likeness(tally.rows(), tally.invalid(), signs), alike -> surelyAdmits(tally));
  }

  private boolean surelyAdmits(RowTally tally) {
    Rule rule = state.rule().withMaxNew(Rule.NO_LIMIT);
    return !Ruling.isFlood(tally.rows(), base.count())
        && Stream.of(0L, tally.rows())
            .map(added -> new Ruling(name, rule, state.spellingsToJudge(), tally, added))
            .allMatch(ruling -> ruling.onLoad().isEmpty());
  }
}
