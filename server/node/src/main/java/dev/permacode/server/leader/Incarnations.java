package dev.permacode.server.leader;

import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Dropped;
import dev.permacode.records.WitnessEntry.Reached;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How far the other dictionaries of one origin have come: its original, and its other restores.
 * Their codes and rules are in use, so a resume answers for them as for lost history.
 */
record Incarnations(long highestCode, Optional<AlteredRule> newestRule) {
  static final Incarnations NONE = new Incarnations(0, Optional.empty());

  static Incarnations besides(DictionarySpec spec, List<Reached> witnessed, List<Dropped> dropped) {
    return Stream.concat(
            witnessed.stream()
                .filter(it -> it.origin() == spec.origin() && it.dictionary() != spec.id())
                .map(
                    it ->
                        new Incarnations(it.head().size(), Optional.of(it.rule().toAlteredRule()))),
            dropped.stream()
                .filter(it -> it.origin() == spec.origin())
                .map(it -> new Incarnations(it.highestCode(), Optional.of(it.rule()))))
        .reduce(NONE, Incarnations::and);
  }

  private Incarnations and(Incarnations other) {
    return new Incarnations(
        Math.max(highestCode, other.highestCode),
        other.ruleNumber() > ruleNumber() ? other.newestRule : newestRule);
  }

  long ruleNumber() {
    return newestRule.map(AlteredRule::number).orElse(0L);
  }

  /** Theirs, if it came after the one that the dictionary began with, and has not been repeated. */
  Optional<AlteredRule> ruleLackedBy(AlteredRule first, AlteredRule present) {
    return newestRule.filter(
        it ->
            it.number() >= first.number()
                && !it.options().equals(first.options())
                && !it.options().equals(present.options()));
  }
}
