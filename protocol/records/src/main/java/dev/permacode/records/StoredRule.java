package dev.permacode.records;

import dev.permacode.core.values.Form;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.Rule;
import dev.permacode.core.wire.Tag;
import java.util.List;

/** A {@link Rule} on disk. */
public record StoredRule(
    @Tag(1) long id,
    @Tag(2) StoredKind kind,
    @Tag(3) boolean kindGiven,
    @Tag(4) List<StoredForm> forms,
    @Tag(5) long[] strays,
    @Tag(6) List<String> nulls,
    @Tag(7) long maxInvalidBillionths,
    @Tag(8) long maxNew,
    @Tag(value = 9, since = 5) List<String> lockedStrays,
    @Tag(value = 10, since = 7) boolean rawDigests) {

  public record StoredForm(
      @Tag(1) String before,
      @Tag(2) String after,
      @Tag(3) int digits,
      @Tag(4) boolean capitals,
      @Tag(5) int width) {}

  public static StoredRule of(Rule rule) {
    return new StoredRule(
        rule.id(),
        StoredKind.of(rule.kind()),
        rule.kindGiven(),
        rule.forms().stream()
            .map(f -> new StoredForm(f.before(), f.after(), f.digits(), f.capitals(), f.width()))
            .toList(),
        rule.strays(),
        rule.nulls(),
        rule.maxInvalid().billionths(),
        rule.maxNew(),
        rule.lockedStrays(),
        rule.rawDigests());
  }

  public Rule toRule() {
    return new Rule(
        id,
        kind.toKind(),
        kindGiven,
        forms.stream()
            .map(f -> new Form(f.before, f.after, f.digits, f.capitals, f.width))
            .toList(),
        strays,
        nulls,
        new Fraction(maxInvalidBillionths),
        maxNew,
        rawDigests,
        lockedStrays);
  }
}
