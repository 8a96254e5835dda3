package dev.permacode.server.leader;

import dev.permacode.core.protocol.CommitTerms;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.values.RowTally;
import dev.permacode.core.values.Ruling;
import dev.permacode.core.values.Spellings;
import dev.permacode.core.values.ValueKind;
import dev.permacode.records.Command;
import dev.permacode.records.StoredSpelling;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.ErasedIds;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What a load must meet to commit on top of one head. It holds for as long as that is the head and
 * the attempt is open (R1), since only a version adds a spelling, and an alter closes attempts. The
 * log has the outcome alone, so a release that judges otherwise replays it alike.
 */
record Conditions(
    DictionarySpec spec,
    Lineage lineage,
    RuleState state,
    long mostlyKnownLoads,
    Predicate<ValueKind> canBeGiven,
    RowTally tally) {
  // A flood that passes both of these has probably been given the wrong column.
  private static final int SETTLED_AFTER_LOADS = 3;
  private static final int FEW_KNOWN_PERCENT = 1;

  /** The state is read last, so that it has at least the spellings of the head. */
  static Conditions now(Catalog catalog, long dictionary, RowTally tally) {
    DictionarySpec spec = catalog.topology().layout(dictionary).spec();
    return new Conditions(
        spec,
        catalog.lineage(dictionary),
        catalog.rule(dictionary),
        catalog.mostlyKnownLoads(dictionary),
        new ErasedIds(catalog, dictionary)::allow,
        tally);
  }

  /** Why the load can't add so many strings, if it can't. */
  Optional<String> refusal(long added, CommitTerms terms) {
    boolean needsSpellings = !state.rule().kindGiven() || !tally.readAs().isEmpty();
    Ruling verdict =
        new Ruling(spec.name(), state.rule(), state.spellingsToJudge(), tally, added, canBeGiven);
    long known =
        verdict.needsEveryScan()
            ? Math.min(state.surveyed(), state.spellings().scanned())
            : state.surveyed();
    if (needsSpellings && known < lineage.count(spec)) {
      return Optional.of(Ruling.RIVAL_IS_UNREAD);
    } else if (lineage.head().size() + added >= Lineage.CODE_LIMIT) {
      return Optional.of(
          "The dictionary has too few codes left for this load: they stay below 2^47.");
    }
    return verdict
        .onLoad()
        .or(
            () ->
                terms.maxNew().isPresent()
                    ? overLimit(added, terms.maxNew().get())
                    : wrongColumn(added));
  }

  private Optional<String> overLimit(long added, long maxNew) {
    return added <= maxNew
        ? Optional.empty()
        : Optional.of(
            String.format(
                Locale.ROOT,
                "The load would add %,d strings to '%s', and its --max-new is %,d. If they are right, raise that.",
                added,
                spec.name(),
                maxNew));
  }

  private Optional<String> wrongColumn(long added) {
    long held = lineage.count(spec);
    boolean isSuspect =
        mostlyKnownLoads >= SETTLED_AFTER_LOADS
            && Ruling.isFlood(added, held)
            && 100 * tally.known() < FEW_KNOWN_PERCENT * tally.lookedUp();
    return isSuspect
        ? Optional.of(
            String.format(
                Locale.ROOT,
                "The load would add %,d strings to the %,d of '%s', and unlike the last loads it has hardly any known ones."
                    + " Check the column, since codes are permanent. If it is right, give the load --max-new %d (maxNew or max_new in a program).",
                added,
                held,
                spec.name(),
                added))
        : Optional.empty();
  }

  /** Only a flood that was let in shows that floods are usual here. */
  private long mostlyKnownLoadsAfter(long added) {
    if (Ruling.isFlood(added, lineage.count(spec))) {
      return 0;
    }
    return mostlyKnownLoads + (2 * tally.known() > tally.lookedUp() ? 1 : 0);
  }

  Command.Commit.Values forRecord(long added) {
    long before = lineage.count(spec);
    Spellings all = state.spellings().plus(tally.spellings());
    if (tally.isScanned() && state.spellings().scanned() >= before) {
      all = all.withScanned(before + added);
    }
    return new Command.Commit.Values(
        state.rule().id(),
        tally.spelled(),
        StoredSpelling.of(all.sealed().beyond(state.spellings())),
        mostlyKnownLoadsAfter(added));
  }
}
