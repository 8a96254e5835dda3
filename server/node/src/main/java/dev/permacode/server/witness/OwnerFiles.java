package dev.permacode.server.witness;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Frame;
import dev.permacode.records.WitnessRecord;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * The witness's folder of owners. ORIGIN-N.owner is made by the resume that takes the dictionary
 * with that origin over, so no two resumes of its copies have one number. None is ever changed or
 * deleted.
 */
public final class OwnerFiles {
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}\\.owner");

  private final WitnessStore folder;

  OwnerFiles(WitnessStore witness) {
    this.folder = witness.inside("owners");
  }

  private static String name(long origin, long number) {
    return "%016x-%016x.owner".formatted(origin, number);
  }

  private LongStream numbers(long origin) {
    return folder.names().stream()
        .filter(name -> NAME.matcher(name).matches() && WitnessFiles.clusterOf(name) == origin)
        .mapToLong(WitnessFiles::idOf)
        .sorted();
  }

  private Optional<WitnessRecord.Owner> read(long origin, long number) {
    String name = name(origin, number);
    try {
      return folder
          .read(name)
          .map(it -> Frame.decode(WitnessRecord.Owner.class, it, "The witness's " + name));
    } catch (PermacodeException e) {
      e.rethrowUnless(PermacodeException.Kind.DAMAGED);
      return Optional.empty();
    }
  }

  /** Returns a number that is the owner's alone, and above this one and all that were there. */
  public long take(long origin, WitnessRecord.Owner owner, long above) {
    byte[] bytes = Frame.encode(WitnessRecord.Owner.class, owner, FormatLevel.newest());
    for (long number = numbers(origin).reduce(above, Math::max) + 1; ; number++) {
      if (folder.create(name(origin, number), bytes)) {
        return number;
      }
    }
  }

  /** Whether the last takeover, if there has been one, was by one of these copies. */
  boolean isLastOwnedBy(long origin, LongPredicate copies) {
    return numbers(origin).max().stream()
        .allMatch(
            last -> read(origin, last).filter(it -> copies.test(it.dictionary())).isPresent());
  }

  /** Whether that cluster may have taken the dictionary over since the resume with this number. */
  boolean mayHaveOwned(long cluster, long origin, long since) {
    return numbers(origin)
        .filter(number -> number > since)
        .anyMatch(number -> read(origin, number).stream().allMatch(it -> it.cluster() == cluster));
  }
}
