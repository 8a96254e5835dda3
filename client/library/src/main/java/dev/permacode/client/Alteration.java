package dev.permacode.client;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.client.values.ValueReader;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Form;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** One {@linkplain Dictionary#alter(UnaryOperator) change} of a dictionary's rule for values. */
final class Alteration {
  private final Opened opened;
  private final ShardMap shardMap;

  Alteration(Opened opened) {
    this.opened = opened;
    this.shardMap = opened.shardMap;
  }

  /** See {@link Dictionary#alterExactly} for {@code mayLeaveKind}. */
  Rule run(UnaryOperator<Rule> change, boolean mayLeaveKind) {
    Reply.Versions now = opened.newest(true);
    RuleState old = now.values();
    long random =
        shardMap.context.scheduler().randomLong() >>> (Long.SIZE - Opened.RANDOM_BITS_OF_A_RULE);
    long next = (Opened.AWAITS_A_VERSION << Opened.RANDOM_BITS_OF_A_RULE) | random;
    Rule changed = change.apply(old.rule());
    // The forms are not the caller's to set: they are a fact about the strings.
    Rule wanted =
        changed.kind() == old.rule().kind()
            ? changed.withForms(old.rule().forms(), old.rule().strays())
            : changed;
    boolean lacksLocks = old.rule().strays().length > 0 && old.rule().lockedStrays().isEmpty();
    Rule rule = wanted.isSetLike(old.rule()) && !lacksLocks ? old.rule() : wanted.withId(next);
    boolean audits = rule.kind() != old.rule().kind() && rule.kind() != ValueKind.BYTES;
    if (rule.kind() == old.rule().kind()
        && rule.kind() != ValueKind.BYTES
        && !rule.nulls().containsAll(old.rule().nulls())) {
      KindAudit.refuseToFreeTwins(old.rule(), rule, opened.snapshot(now));
    }
    boolean mustBeEmpty =
        !mayLeaveKind && old.rule().kind() != ValueKind.BYTES && rule.kind() != old.rule().kind();
    // The audit can't read erased ids, but their loads have recorded how they were spelled.
    List<Form> recorded = old.spellings().onlyForm(rule.kind()).stream().toList();
    Rule unfitted = rule.withForms(recorded, new long[0]);
    // An earlier share was meant for rows to come. Only one that this change sets gives up strings.
    Fraction mayGiveUp =
        audits && !old.rule().maxInvalid().equals(Fraction.NONE)
            ? change.apply(old.rule().withMaxInvalid(Fraction.NONE)).maxInvalid()
            : rule.maxInvalid();
    KindAudit audit = new KindAudit(unfitted, mayGiveUp);
    Deadline deadline = shardMap.context.newDeadline();
    long leastBehind = Long.MAX_VALUE;
    while (now.values().revision() == old.revision()) {
      if (deadline.passed()) {
        throw PermacodeException.unavailable(
            "Loads add to '%s' faster than its strings can be checked. Pause them, and run this again. The dictionary is unchanged."
                .formatted(shardMap.spec.name()));
      }
      long size = now.lineage().head().size();
      if (mustBeEmpty && now.lineage().count(shardMap.spec) > 0) {
        throw wouldForgetSpellings(old.rule().kind());
      }
      Optional<Head> checked =
          audits || mustBeEmpty ? Optional.of(now.lineage().head()) : Optional.empty();
      Rule fitted = audits ? fit(audit, unfitted, mayGiveUp, now) : rule;
      // The catalog checks this too, but a restore may have tombstones and no record of them.
      boolean findsErased =
          old.surveyed() >= audit.endOfErased()
              && fitted.strays().length == 0
              && recorded.stream().anyMatch(fitted.forms()::contains);
      if (audit.endOfErased() > 0 && !findsErased) {
        throw CatalogRequest.Alter.wouldMissErasedIds(shardMap.spec.name(), rule.kind());
      }
      fitted = withLockedStrays(fitted, now);
      now =
          opened.ask(
              new CatalogRequest.Alter(shardMap.spec.id(), checked, fitted, old.revision(), next));
      long behind = now.lineage().head().size() - size;
      if (behind < leastBehind) {
        leastBehind = behind;
        deadline.restart();
      }
    }
    if (now.values().revision() != next && now.values().rule().id() != next) {
      throw new PermacodeException(
          PermacodeException.Kind.OUTCOME_UNKNOWN,
          "'%s' was altered by someone else meanwhile, and may have had this change first. Run this again."
              .formatted(shardMap.spec.name()));
    }
    if (!now.isStopped() && !now.isHeld()) {
      commitVersionUnder(now.values().rule(), now.lineage().head().version());
    }
    return now.values().rule();
  }

  /** The dictionary holds one spelling of each id, and nothing records which others were loaded. */
  private PermacodeException wouldForgetSpellings(ValueKind kind) {
    return KindAudit.refusal(
        ("'%s' has read every spelling of its ids as one %s, so without that kind an id that it has"
                + " loaded could get a second code. To let in rows that are no ids, keep the kind"
                + " and use --null or --max-invalid. Only if every id will come exactly as it"
                + " decodes, add --exact (alterExactly in a program).")
            .formatted(shardMap.spec.name(), kind));
  }

  /**
   * A stopped or restored dictionary may hide strings that only its resume will erase, and that
   * resume may need this alter first. So the audit reads them, but no refusal that could quote one
   * is shown.
   */
  private Rule fit(KindAudit audit, Rule unfitted, Fraction mayGiveUp, Reply.Versions now) {
    Snapshot shown = opened.snapshot(now);
    if (!now.isStopped() && !now.isHeld()) {
      return audit.fit(shown);
    }
    try {
      return audit.fit(shown.forAudit());
    } catch (PermacodeException mayQuoteAHiddenValue) {
      mayQuoteAHiddenValue.rethrowUnless(PermacodeException.Kind.INVALID);
      new KindAudit(unfitted, mayGiveUp).fit(shown);
      throw CatalogRequest.Alter.wouldMissErasedIds(shardMap.spec.name(), unfitted.kind());
    }
  }

  /** As the audit does, it reads the strings that a list hides, so that those keep their codes. */
  private Rule withLockedStrays(Rule rule, Reply.Versions now) {
    try {
      return new ValueReader(rule, opened.lookups.forAudit(), now.lineage()).withLockedStrays();
    } catch (PermacodeException mayNotDecode) {
      mayNotDecode.rethrowUnless(PermacodeException.Kind.DENIED);
      return rule;
    }
  }

  /** Readers go by a version's own rule, so the new one reaches them only with a version. */
  private void commitVersionUnder(Rule rule, long newest) {
    try {
      if (!opened.pin(newest).values().rule().readsLike(rule)) {
        new Dictionary(opened, null).load("alter-%016x".formatted(rule.id()), new Strings());
      }
    } catch (PermacodeException failure) {
      throw new PermacodeException(
          PermacodeException.Kind.OUTCOME_UNKNOWN,
          "The rule of '%s' has changed for loads, but readers may still have the old one: run the same alter again. %s"
              .formatted(shardMap.spec.name(), failure.getMessage()),
          failure);
    }
  }
}
