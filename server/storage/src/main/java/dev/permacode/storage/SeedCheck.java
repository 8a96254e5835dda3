package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import java.util.Comparator;
import java.util.List;

/** Holds this node's copy of a dictionary's seed against the slabs that were made with it (R4). */
final class SeedCheck {
  private static final int MOST_SLABS_TO_READ = 3;

  private SeedCheck() {}

  /** Where no seal agrees, as in formats 1 and 2, the digests of the smallest slabs decide. */
  static boolean disproves(DictionarySpec spec, List<Slab> slabs) {
    if (slabs.stream()
        .map(Slab::header)
        .anyMatch(each -> each.seal() != 0 && each.hasSealOf(spec))) {
      return false;
    }
    int against = 0;
    for (Slab slab :
        slabs.stream().sorted(Comparator.comparingLong(each -> each.header().length())).toList()) {
      try {
        SlabCheck.check(spec, linkOf(slab));
        return false;
      } catch (PermacodeException e) {
        e.rethrowUnless(PermacodeException.Kind.DAMAGED);
      }
      if (slab.hasWrongStrings() && ++against == MOST_SLABS_TO_READ) {
        break;
      }
    }
    return against > 0;
  }

  private static Link linkOf(Slab slab) {
    return slab.header().origin() instanceof SlabHeader.Merged
        ? Link.merged(slab)
        : Link.numberedFromOne(slab);
  }
}
