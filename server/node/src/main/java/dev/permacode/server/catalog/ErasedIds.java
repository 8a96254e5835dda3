package dev.permacode.server.catalog;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.values.Form;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import java.util.Optional;

/**
 * An erased id keeps its code only while its dictionary's rule leads to the very bytes that were
 * erased. This refuses each alter and each erasure that could end that.
 */
public record ErasedIds(Catalog catalog, long dictionary) {
  /** Whether an alter to this kind could find every erased id. */
  public boolean allow(ValueKind kind) {
    return catalog.read(dictionary, log -> log.erasures.isEmpty() || formOf(log, kind).isPresent());
  }

  /** An alter names the head that it was checked at, so no erasure can come between. */
  public void requireFoundBy(Rule rule) {
    if (!catalog.read(dictionary, log -> areFoundBy(log, rule))) {
      throw CatalogRequest.Alter.wouldMissErasedIds(name(), rule.kind());
    }
  }

  private static boolean areFoundBy(VersionLog log, Rule rule) {
    return log.erasures.isEmpty()
        || rule.kind() == ValueKind.BYTES
        || rule.kind() == log.rules.now().rule().kind()
        || (rule.strays().length == 0
            && formOf(log, rule.kind()).filter(rule.forms()::contains).isPresent());
  }

  /** Loads record spellings until a kind is given. A later survey can't read erased strings. */
  private static Optional<Form> formOf(VersionLog log, ValueKind kind) {
    long last = log.erasures.last();
    boolean areRecorded =
        !log.rules.hadKindBefore(last) && log.rules.now().surveyed() >= log.count(log.head(last));
    return areRecorded ? log.rules.now().spellings().onlyForm(kind) : Optional.empty();
  }

  /** Only the client knows an erasure's codes, and it has held them against that version's rule. */
  public void requireNoStraysSince(long version) {
    if (catalog.read(dictionary, log -> log.rules.hasStraysSince(version))) {
      throw PermacodeException.invalid(
          "Nothing was erased: '%s' was given its kind after version %d, and has ids that can't be erased. Run this again. If it is refused again, the alter has yet to get its version: repeat that, or resume the dictionary."
              .formatted(name(), version));
    }
  }

  private String name() {
    return catalog.topology().layout(dictionary).spec().name();
  }
}
