package dev.permacode.records;

import dev.permacode.core.protocol.Dropped;
import dev.permacode.core.wire.Tag;

/** A {@link Dropped} on disk. */
public record StoredDropped(
    @Tag(1) long dictionary,
    @Tag(2) long origin,
    @Tag(3) String name,
    @Tag(4) long highestCode,
    @Tag(5) boolean wasStopped,
    @Tag(6) StoredAlteredRule rule,
    @Tag(value = 7, since = 5) boolean wasFreshRestore,
    @Tag(value = 400, since = 5) long erasedMillis) {
  static StoredDropped of(Dropped it) {
    return new StoredDropped(
        it.dictionary(),
        it.origin(),
        it.name(),
        it.highestCode(),
        it.wasStopped(),
        StoredAlteredRule.of(it.rule()),
        it.wasFreshRestore(),
        it.rule().erasedMillis());
  }

  Dropped toDropped() {
    return new Dropped(
        dictionary,
        origin,
        name,
        highestCode,
        wasStopped,
        rule.toAlteredRule(erasedMillis),
        wasFreshRestore);
  }
}
