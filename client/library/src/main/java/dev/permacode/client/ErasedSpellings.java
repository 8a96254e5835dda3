package dev.permacode.client;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.values.Spelling;
import dev.permacode.core.values.SpellingScan;
import dev.permacode.core.values.Spellings;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads of a dictionary of bytes record no spellings, and a run that reads it as another kind can't
 * survey erased strings. So an erasure records those of its own ids.
 */
final class ErasedSpellings {
  private ErasedSpellings() {}

  /** Only of UUIDs and integers, whose spellings hold nothing of the id. */
  static Spellings of(Snapshot version, Codes codes) {
    List<Spelling> found = new ArrayList<>();
    SpellingScan scan = new SpellingScan();
    try {
      version
          .decoder()
          .decode(codes)
          .forEachRemaining(part -> scan.scan(part.values(), (each, row) -> found.add(each)));
    } catch (PermacodeException failure) {
      // An admin who may not decode may still erase.
      failure.rethrowUnless(PermacodeException.Kind.DENIED);
    }
    return new Spellings(found).ofIds();
  }
}
