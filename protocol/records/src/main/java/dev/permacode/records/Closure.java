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
 */
public record Closure(
    @Tag(1) long dictionary,
    @Tag(2) String evidence,
    @Tag(3) long highestCode,
    @Tag(4) Optional<StoredAlteredRule> lostRule,
    @Tag(value = 5, since = 5) long erasedMillis) {
  public Closure(long dictionary, String evidence, long highestCode) {
    this(dictionary, evidence, highestCode, Optional.empty(), 0);
  }

  public Closure withLostRule(Optional<StoredAlteredRule> rule) {
    return new Closure(dictionary, evidence, highestCode, rule, erasedMillis);
  }

  public Closure withLostErasure(long millis) {
    return new Closure(dictionary, evidence, highestCode, lostRule, Math.max(erasedMillis, millis));
  }
}
