package dev.permacode.server.leader;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.values.RowTally;
import dev.permacode.core.values.Ruling;
import dev.permacode.core.values.Spellings;
import dev.permacode.records.Command;
import dev.permacode.records.StoredSpelling;
import dev.permacode.server.catalog.Catalog;
import java.util.Optional;

/**
 * What a load must meet to commit on top of one head. It holds for as long as that is the head and
 * the attempt is open (R1), since only a version adds a spelling, and an alter closes attempts. The
 * log has the outcome alone, so a release that judges otherwise replays it alike.
 */
record Conditions(DictionarySpec spec, Lineage lineage, RuleState state, RowTally tally) {
  /** The state is read last, so that it has at least the spellings of the head. */
  static Conditions now(Catalog catalog, long dictionary, RowTally tally) {
    DictionarySpec spec = catalog.topology().layout(dictionary).spec();
    return new Conditions(spec, catalog.lineage(dictionary), catalog.rule(dictionary), tally);
  }

  /** Why the load can't add so many strings, if it can't. */
  Optional<String> refusal(long added) {
    boolean needsSpellings = !state.rule().kindGiven() || !tally.readAs().isEmpty();
    Ruling verdict = new Ruling(spec.name(), state.rule(), state.spellings(), tally, added);
    long known =
        verdict.needsEveryScan()
            ? Math.min(state.surveyed(), state.spellings().scanned())
            : state.surveyed();
    if (needsSpellings && known < lineage.count(spec)) {
      return Optional.of(
          "Another load has added strings whose spellings are not known. Run this one again.");
    } else if (lineage.head().size() + added >= Lineage.CODE_LIMIT) {
      return Optional.of(
          "The dictionary has too few codes left for this load: they stay below 2^47.");
    }
    return verdict.onLoad();
  }

  Command.Commit.Values forRecord(long added) {
    long before = lineage.count(spec);
    Spellings all = state.spellings().plus(tally.spellings());
    if (tally.isScanned() && state.spellings().scanned() >= before) {
      all = all.withScanned(before + added);
    }
    return new Command.Commit.Values(
        state.rule().id(), tally.spelled(), StoredSpelling.of(all.beyond(state.spellings())));
  }
}
