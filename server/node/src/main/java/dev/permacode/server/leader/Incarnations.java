package dev.permacode.server.leader;

import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Dropped;
import dev.permacode.records.WitnessEntry.Reached;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far the other dictionaries of one origin have come: its original, and its other restores.
 * Their codes and rules are in use, so a resume answers for them as for lost history.
 *
 * @param rules all that no alter has replaced, and no resume has answered for
 * @param isMovingIn whether one was held for an import, and none has taken loads beyond that
 */
record Incarnations(long highestCode, List<AlteredRule> rules, boolean isMovingIn) {
  static final Incarnations NONE = new Incarnations(0, List.of(), false);

  private record One(long highestCode, AlteredRule rule, boolean isFreshRestore) {
    /** A restore counts alters on from its backup's. Only its resume passes the others' numbers. */
    boolean replaces(One other) {
      return rule.number() > other.rule.number()
          && (!isFreshRestore || rule.dictionary() == other.rule.dictionary());
    }
  }

  /** Of one cluster. Two clusters count their alters apart. */
  static Incarnations besides(DictionarySpec spec, List<Reached> witnessed, List<Dropped> dropped) {
    List<Reached> others =
        witnessed.stream()
            .filter(it -> it.origin() == spec.origin() && it.dictionary() != spec.id())
            .toList();
    List<One> all =
        Stream.concat(
                others.stream()
                    .map(
                        it ->
                            new One(
                                it.head().size(), it.rule().toAlteredRule(), it.isFreshRestore())),
                dropped.stream()
                    .filter(it -> it.origin() == spec.origin())
                    .map(it -> new One(it.highestCode(), it.rule(), it.wasFreshRestore())))
            .toList();
    return new Incarnations(
        all.stream().mapToLong(One::highestCode).max().orElse(0),
        all.stream()
            .filter(it -> all.stream().noneMatch(other -> other.replaces(it)))
            .map(One::rule)
            .toList(),
        others.stream().anyMatch(it -> it.isMovingIn() && !isOpenBeyond(it, others)));
  }

  private static boolean isOpenBeyond(Reached held, List<Reached> all) {
    return all.stream().anyMatch(it -> !it.isHeld() && it.head().size() > held.head().size());
  }

  Incarnations and(Incarnations other) {
    return new Incarnations(
        Math.max(highestCode, other.highestCode),
        Stream.concat(rules.stream(), other.rules.stream()).toList(),
        isMovingIn || other.isMovingIn);
  }

  Incarnations above(long code) {
    return new Incarnations(Math.max(highestCode, code), rules, isMovingIn);
  }

  long ruleNumber() {
    return rules.stream().mapToLong(AlteredRule::number).max().orElse(0);
  }
}
