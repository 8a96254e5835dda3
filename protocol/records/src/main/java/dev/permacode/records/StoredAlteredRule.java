package dev.permacode.records;

import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.wire.Tag;

/** An {@link AlteredRule} on disk. */
public record StoredAlteredRule(
    @Tag(1) long dictionary, @Tag(2) long number, @Tag(3) String options) {
  public static StoredAlteredRule of(AlteredRule rule) {
    return new StoredAlteredRule(rule.dictionary(), rule.number(), rule.options());
  }

  public AlteredRule toAlteredRule() {
    return toAlteredRule(0);
  }

  AlteredRule toAlteredRule(long erasedMillis) {
    return new AlteredRule(dictionary, number, options, erasedMillis);
  }
}
