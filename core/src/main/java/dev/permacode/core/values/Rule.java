package dev.permacode.core.values;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.Tag;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How a dictionary turns cells into values, and what it lets a load add. The catalog keeps it.
 *
 * @param id is new with every change, and no two rules of a dictionary share one
 * @param kindGiven false for a dictionary that takes bytes only because nobody said otherwise. Its
 *     loads are checked for second {@link Spelling}s.
 * @param forms those in which it holds its ids. New ids get the first, their canonical text.
 * @param strays the codes of a few ids that it holds in none of those
 * @param nulls texts that stand for a null, in any spelling that the kind reads
 * @param maxInvalid the share of a load's rows that may be neither null nor of the kind
 * @param maxNew the most strings that one load may add
 * @param rawDigests whether its raw UUIDs may be digests, such as MD5's, which have no version and
 *     now and then look like text
 * @param lockedStrays the strays as {@link LockedIds}, or none if format 4 found them
 */
public record Rule(
    @Tag(1) long id,
    @Tag(2) ValueKind kind,
    @Tag(3) boolean kindGiven,
    @Tag(4) List<Form> forms,
    @Tag(5) long[] strays,
    @Tag(6) List<String> nulls,
    @Tag(7) Fraction maxInvalid,
    @Tag(8) long maxNew,
    @Tag(value = Tag.SKIPPABLE + 1, since = 7) boolean rawDigests,
    @Tag(Tag.SKIPPABLE) List<String> lockedStrays)
    implements Serializable {
  public static final long NO_LIMIT = Long.MAX_VALUE;
  public static final Rule DEFAULT =
      new Rule(
          0, ValueKind.BYTES, false, List.of(), new long[0], List.of(), Fraction.NONE, NO_LIMIT);

  private static final int MOST_NULLS = 1000;
  private static final int LONGEST_NULL = 256;

  public Rule {
    forms = forms.isEmpty() ? List.of(Form.STANDARD) : List.copyOf(forms);
    nulls = nulls.stream().distinct().toList();
    if (nulls.size() > MOST_NULLS || nulls.stream().anyMatch(t -> t.length() > LONGEST_NULL)) {
      throw PermacodeException.invalid(
          "At most %d texts can stand for a null, each of up to %d characters."
              .formatted(MOST_NULLS, LONGEST_NULL));
    } else if (maxNew < 0) {
      throw PermacodeException.invalid("The most new strings of a load can't be negative.");
    }
  }

  public Rule(
      long id,
      ValueKind kind,
      boolean kindGiven,
      List<Form> forms,
      long[] strays,
      List<String> nulls,
      Fraction maxInvalid,
      long maxNew) {
    this(id, kind, kindGiven, forms, strays, nulls, maxInvalid, maxNew, false, List.of());
  }

  public Rule withLockedStrays(List<String> value) {
    return new Rule(
        id, kind, kindGiven, forms, strays, nulls, maxInvalid, maxNew, rawDigests, value);
  }

  public Rule withId(long value) {
    return new Rule(
        value, kind, kindGiven, forms, strays, nulls, maxInvalid, maxNew, rawDigests, lockedStrays);
  }

  public Rule withKind(ValueKind value) {
    Rule given =
        new Rule(
            id, value, true, forms, strays, nulls, maxInvalid, maxNew, rawDigests, lockedStrays);
    return value == kind ? given : given.withForms(List.of(), new long[0]);
  }

  public Rule withForms(List<Form> held, long[] codes) {
    return new Rule(
        id,
        kind,
        kindGiven,
        held,
        codes,
        nulls,
        maxInvalid,
        maxNew,
        rawDigests,
        Arrays.equals(codes, strays) ? lockedStrays : List.of());
  }

  public Rule withNulls(List<String> value) {
    return new Rule(
        id, kind, kindGiven, forms, strays, value, maxInvalid, maxNew, rawDigests, lockedStrays);
  }

  public Rule withMoreNulls(List<String> more) {
    return withNulls(Stream.concat(nulls.stream(), more.stream()).toList());
  }

  public Rule withMaxInvalid(Fraction value) {
    return new Rule(
        id, kind, kindGiven, forms, strays, nulls, value, maxNew, rawDigests, lockedStrays);
  }

  public Rule withMaxNew(long value) {
    return new Rule(
        id, kind, kindGiven, forms, strays, nulls, maxInvalid, value, rawDigests, lockedStrays);
  }

  public Rule withRawDigests(boolean value) {
    return new Rule(
        id, kind, kindGiven, forms, strays, nulls, maxInvalid, maxNew, value, lockedStrays);
  }

  /** Whether they agree in all that a user sets. */
  public boolean isSetLike(Rule other) {
    return kind == other.kind
        && kindGiven == other.kindGiven
        && nulls.equals(other.nulls)
        && maxInvalid.equals(other.maxInvalid)
        && maxNew == other.maxNew
        && rawDigests == other.rawDigests;
  }

  /** This rule with what one run adds: more nulls, and a kind if the dictionary holds bytes. */
  public Rule with(Reading own) {
    if (own.kind() == ValueKind.BYTES || own.kind() == kind) {
      return withMoreNulls(own.nulls());
    } else if (kind == ValueKind.BYTES) {
      return withKind(own.kind()).withMoreNulls(own.nulls());
    }
    throw PermacodeException.invalid(
        "The dictionary holds its values as %s, so they can't be read as %s."
            .formatted(kind, own.kind()));
  }

  /** Whether one id could get two codes in spellings that a load can tell of. */
  public boolean watchesSpellings() {
    return !kindGiven || kind == ValueKind.UUID;
  }

  /** Whether the dictionary holds every id in its canonical text. */
  public boolean hasOneSpelling() {
    return forms.size() == 1 && strays.length == 0 && !hasRawForm();
  }

  public boolean hasRawForm() {
    return kind == ValueKind.UUID && forms.stream().anyMatch(form -> form.digits() == Uuids.BYTES);
  }

  /** Whether every cell is the same value under both. */
  public boolean readsLike(Rule other) {
    return kind == other.kind
        && rawDigests == other.rawDigests
        && forms.equals(other.forms)
        && Arrays.equals(strays, other.strays)
        && Set.copyOf(nulls).equals(Set.copyOf(other.nulls));
  }

  /** An id's canonical text, given its standard one. */
  public String write(String id) {
    return kind == ValueKind.BYTES ? id : forms.get(0).write(kind, id);
  }
}
