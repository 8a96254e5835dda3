package dev.permacode.client;

import dev.permacode.client.values.Intake;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.RowTally;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Ruling;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Puts calls to the leader's own {@link Ruling}, each alone, before they share a load. */
final class Screen {
  private final Snapshot base;
  private final String name;
  private final RuleState state;
  private final Intake glances;

  /** A ruling costs far more than reading a row, and a stream's calls are mostly alike. */
  private final Map<Intake.Likeness, Boolean> verdicts = new HashMap<>();

  Screen(Snapshot base, String name, RuleState state) {
    this.base = base;
    this.name = name;
    this.state = state;
    this.glances = base.newIntake(true);
  }

  /**
   * Whether a load of just these cells would be let in, however many of them are new. The rule's
   * limit on new strings is left out, since no other rows can help them to meet that.
   */
  boolean surelyAdmits(Strings cells) {
    return verdicts.computeIfAbsent(glances.likenessOf(cells), alike -> judge(cells));
  }

  private boolean judge(Strings cells) {
    Intake intake = base.newIntake(true);
    intake.open(Origin.UNNAMED).read(cells);
    RowTally tally = intake.tally();
    Rule rule = state.rule().withMaxNew(Rule.NO_LIMIT);
    return !Ruling.isFlood(tally.rows(), base.count())
        && Stream.of(0L, tally.rows())
            .map(added -> new Ruling(name, rule, state.spellingsToJudge(), tally, added))
            .allMatch(ruling -> ruling.onLoad().isEmpty());
  }
}
