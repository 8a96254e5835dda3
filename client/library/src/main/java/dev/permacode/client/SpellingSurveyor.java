package dev.permacode.client;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.values.RowTally;
import dev.permacode.core.values.Ruling;
import dev.permacode.core.values.Spelling;
import dev.permacode.core.values.SpellingScan;
import dev.permacode.core.values.Spellings;
import dev.permacode.core.values.ValueKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What a {@link Snapshot} knows of its strings' spellings. It reads the strings that the catalog
 * knows nothing about only when an answer depends on them. Thread-safe.
 */
final class SpellingSurveyor {
  private static final Duration TO_SHARE_A_SURVEY = Duration.ofSeconds(2);

  private final Snapshot snapshot;
  private final ShardMap shardMap;

  /** Only its spellings change, by a survey. */
  private volatile RuleState state;

  SpellingSurveyor(Snapshot snapshot, ShardMap shardMap, RuleState state) {
    this.snapshot = snapshot;
    this.shardMap = shardMap;
    this.state = state;
  }

  RuleState state() {
    return state;
  }

  private static long surveyed(RuleState state) {
    return Math.min(state.surveyed(), state.spellings().scanned());
  }

  /** The other must be of this version, or of one before it. */
  void learnFrom(SpellingSurveyor earlier) {
    RuleState told = state;
    RuleState kept = earlier.state;
    long known = Math.min(surveyed(kept), earlier.snapshot.count());
    if (known > surveyed(told)) {
      state = told.withSurvey(told.spellings().plus(kept.spellings().all()), known);
    }
  }

  void check(RowTally encoded) {
    if (refusalOf(encoded).isPresent()) {
      // The strings that are yet to be read may show that a spelling is chance.
      surveyAndCheck(encoded);
    }
  }

  private Optional<String> refusalOf(RowTally encoded) {
    return new Ruling(shardMap.spec.name(), state.rule(), state.spellingsToJudge(), encoded, 0)
        .onEncode();
  }

  private void surveyAndCheck(RowTally encoded) {
    survey().ifPresent(this::shareIfAble);
    Optional<String> refusal = refusalOf(encoded);
    if (refusal.isPresent()) {
      throw PermacodeException.invalid(refusal.get());
    }
  }

  /** Only a miss can be wrong for want of the held spellings, so they are not read before one. */
  void checkAfterMiss(RowTally encoded) {
    if (state.rule().kindGiven() && encoded.readAs().isEmpty()) {
      // A dictionary of UUIDs is read only before it would refuse.
      check(encoded);
    } else if (!encoded.sightings().stream().allMatch(RowTally.Sighting::excused)) {
      surveyAndCheck(encoded);
    }
  }

  void shareIfAble(CatalogRequest.Survey survey) {
    try {
      shardMap.context.catalog().call(survey, TO_SHARE_A_SURVEY);
    } catch (PermacodeException theNextReaderSurveysAgain) {
      // A read needs neither a leader nor the right to load.
    }
  }

  /** Finds the spellings of the strings that the catalog knows nothing about, if there are any. */
  Optional<CatalogRequest.Survey> survey() {
    RuleState before = state;
    long known = surveyed(before);
    if (known >= snapshot.count()) {
      return Optional.empty();
    }
    // The nodes see only the credential of a process that reads for others.
    snapshot.caller().ifPresent(caller -> caller.limits().requireDecoding());
    AtomicReference<Spellings> all = new AtomicReference<>(Spellings.NONE);
    long endOfErased =
        snapshot.readFrom(
            known,
            (codes, values) -> {
              List<Spelling> found = new ArrayList<>();
              new SpellingScan().scan(values, (spelling, row) -> found.add(spelling));
              all.updateAndGet(soFar -> soFar.plus(found));
            });
    Spellings news = before.rule().kindGiven() ? all.get().unquoted() : all.get();
    Spellings held = before.spellings().plus(news.all()).withScanned(snapshot.count());
    if (endOfErased > before.surveyed()) {
      held = held.withErased();
    }
    state = before.withSurvey(held, snapshot.count());
    return Optional.of(
        new CatalogRequest.Survey(shardMap.spec.id(), snapshot.lineage().head(), known, held));
  }

  /**
   * It is the last chance to learn the spellings of strings that are to be erased. The next survey
   * notices if it was missed.
   */
  void surveyBeforeErasing() {
    if (snapshot.rule().kind() != ValueKind.BYTES || state.surveyed() >= snapshot.count()) {
      return;
    }
    try {
      survey().ifPresent(shardMap.context::ask);
    } catch (PermacodeException failure) {
      // An admin who may not decode may still erase, as may one who has lost other strings.
      if (failure.kind() != PermacodeException.Kind.DAMAGED
          && failure.kind() != PermacodeException.Kind.UNAVAILABLE) {
        failure.rethrowUnless(PermacodeException.Kind.DENIED);
      }
    }
  }
}
