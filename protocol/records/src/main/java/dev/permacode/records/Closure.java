package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.Optional;

/**
 * Says that a dictionary takes no loads until an operator resumes it.
 *
 * @param evidence sentences for people that say why
 * @param highestCode the highest that is known to have been given out, or 0
 * @param lostRule the newest that the dictionary is known to have had, if the catalog lost that
 * @param erasedMillis that of the newest erasure that the catalog is known to lack, or 0
 * @param breaksATie whether the highest code was never given, and only has a resume go on above
 *     another cluster's that named the code before it
 * @param hasRival whether another cluster may be going on with the dictionary, and erasing from it
 */
public record Closure(
    @Tag(1) long dictionary,
    @Tag(2) String evidence,
    @Tag(3) long highestCode,
    @Tag(4) Optional<StoredAlteredRule> lostRule,
    @Tag(value = 5, since = 5) long erasedMillis,
    @Tag(value = 810, since = 6) boolean breaksATie,
    @Tag(value = 811, since = 6) boolean hasRival) {
  public Closure(long dictionary, String evidence, long highestCode) {
    this(dictionary, evidence, highestCode, Optional.empty(), 0, false, false);
  }

  public Closure withLostRule(Optional<StoredAlteredRule> rule) {
    return new Closure(dictionary, evidence, highestCode, rule, erasedMillis, breaksATie, hasRival);
  }

  public Closure withLostErasure(long millis) {
    return new Closure(
        dictionary,
        evidence,
        highestCode,
        lostRule,
        Math.max(erasedMillis, millis),
        breaksATie,
        hasRival);
  }

  public Closure breakingATie(boolean doesSo) {
    return new Closure(dictionary, evidence, highestCode, lostRule, erasedMillis, doesSo, hasRival);
  }

  /** A rival that it knows of already stays. */
  public Closure withRival(boolean hasOne) {
    return new Closure(
        dictionary, evidence, highestCode, lostRule, erasedMillis, breaksATie, hasRival || hasOne);
  }

  /** The highest code that may be in use. */
  public long highestGiven() {
    return breaksATie ? highestCode - 1 : highestCode;
  }

  /** Whether it tells of all the codes that the other does. */
  public boolean covers(Closure other) {
    return highestCode >= other.highestCode && highestGiven() >= other.highestGiven();
  }
}
