package dev.permacode.server.witness;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.ErasureList;
import dev.permacode.records.Frame;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The witness's folder of erasures. Each file is named ORIGIN-ID, and speaks of every copy of the
 * dictionary with that origin. A file ending in .erased is an {@link ErasureList}, and the others
 * are empty. No file is ever changed or deleted. Thread-safe.
 */
public final class ErasureFiles {
  /** In a waiver, it stands for whatever lists another witness has. */
  public static final long UNKNOWN_LISTS = 0;

  private static final String LIST = ".erased";

  /** See {@link dev.permacode.server.legacy.DatedErasures}. */
  private static final String MARK = ".listed";

  /** A copy that has the erasure could not write its list again. */
  private static final String LOST = ".lost";

  /** A copy that lacks the erasure has heard of its list, and did not find it here. */
  private static final String MISSED = ".missed";

  /** One copy was restored while this witness had never had its original. */
  private static final String FOREIGN = ".foreign";

  /** An operator has let a copy, or all that has one of its resumes, go on without one list. */
  private static final String WAIVED = ".waived";

  /** See {@link UnrecordedNames}. */
  private static final String RENAMED = ".renamed";

  private static final Pattern NAME =
      Pattern.compile(
          "[0-9a-f]{16}-[0-9a-f]{16}\\.(erased|listed|lost|missed|foreign|waived|renamed)");

  /** The names that the folder had throughout one call. */
  public static final class Listing {
    public static final Listing EMPTY = new Listing(Set.of());

    private final Set<String> names;
    private final Map<Long, List<String>> byOrigin;

    private Listing(Set<String> names) {
      this.names = names;
      this.byOrigin =
          names.stream()
              .filter(NAME.asMatchPredicate())
              .collect(Collectors.groupingBy(name -> HexFormat.fromHexDigitsToLong(name, 0, 16)));
    }

    public Set<Long> lists(long origin) {
      return ids(origin, LIST);
    }

    public Set<Long> marks(long origin) {
      return ids(origin, MARK);
    }

    public Set<Long> lost(long origin) {
      return ids(origin, LOST);
    }

    public Set<Long> missed(long origin) {
      return ids(origin, MISSED);
    }

    public boolean isForeign(long origin, long dictionary) {
      return names.contains(name(origin, dictionary, FOREIGN));
    }

    /** {@code heir} is the id of a copy or of a resume. */
    public boolean isWaived(long origin, long heir, long list) {
      return names.contains(name(origin, Digests.fold(heir, list), WAIVED));
    }

    boolean isMarkedAsRenamed(long origin, long id) {
      return names.contains(name(origin, id, RENAMED));
    }

    private Set<Long> ids(long origin, String ending) {
      return byOrigin.getOrDefault(origin, List.of()).stream()
          .filter(it -> it.endsWith(ending))
          .map(WitnessFiles::idOf)
          .collect(Collectors.toCollection(TreeSet::new));
    }
  }

  private final WitnessStore witness;
  private final WitnessStore folder;

  ErasureFiles(WitnessStore witness) {
    this.witness = witness;
    this.folder = witness.inside("erasures");
  }

  private static String name(long origin, long id, String ending) {
    return "%016x-%016x%s".formatted(origin, id, ending);
  }

  public Listing list() {
    return new Listing(folder.names());
  }

  /** The clusters that know this witness by that identity. An unmounted folder has none. */
  public Set<Long> adoptersAs(long identity) {
    return WitnessFiles.adoptersOf(identity, witness.names());
  }

  public ErasureList read(long origin, long id) {
    String name = name(origin, id, LIST);
    byte[] bytes =
        folder
            .read(name)
            .orElseThrow(
                () ->
                    PermacodeException.unavailable(
                        "The list of an erasure, %s, is not in the witness's %s, so any value may be an erased one. Mount the witness. If it has lost the list, resume the dictionary with --erase-again, and repeat the erasure."
                            .formatted(name, folder)));
    try {
      return Frame.decode(ErasureList.class, bytes, "The witness's " + name);
    } catch (PermacodeException e) {
      e.rethrowUnless(PermacodeException.Kind.DAMAGED);
      throw PermacodeException.unavailable(
          "The list of an erasure, %s, is damaged. Move it out of the witness's %s. A cluster that has the erasure then writes it afresh. Failing that, run 'permacode resume DICT --erase-again', and repeat the erasure."
              .formatted(name, folder));
    }
  }

  public void add(long origin, long id, ErasureList list) {
    folder.create(
        name(origin, id, LIST), Frame.encode(ErasureList.class, list, FormatLevel.newest()));
  }

  public void markLost(long origin, long id) {
    folder.create(name(origin, id, LOST), new byte[0]);
  }

  public void mark(long origin, long id) {
    folder.create(name(origin, id, MARK), new byte[0]);
  }

  public void markMissed(long origin, long id) {
    folder.create(name(origin, id, MISSED), new byte[0]);
  }

  public void markForeign(long origin, long dictionary) {
    folder.create(name(origin, dictionary, FOREIGN), new byte[0]);
  }

  public void waive(long origin, long heir, long list) {
    folder.create(name(origin, Digests.fold(heir, list), WAIVED), new byte[0]);
  }

  void markAsRenamed(long origin, long id) {
    folder.create(name(origin, id, RENAMED), new byte[0]);
  }
}
