package dev.permacode.server.witness;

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
 * The witness's folder of erasures. ORIGIN-ID.erased is an {@link ErasureList} of the dictionary
 * with that origin, and of every copy of it. The empty ORIGIN-ID.listed is a mark of {@link
 * dev.permacode.server.legacy.DatedErasures}. The empty ORIGIN-ID.lost tells of a list that could
 * not be written again. No file is ever changed or deleted. Thread-safe.
 */
public final class ErasureFiles {
  private static final String LIST = ".erased";
  private static final String MARK = ".listed";
  private static final String LOST = ".lost";
  private static final Pattern NAME =
      Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}\\.(erased|listed|lost)");

  /** The names that the folder had throughout one call. */
  public static final class Listing {
    public static final Listing EMPTY = new Listing(Set.of());

    private final Map<Long, List<String>> byOrigin;

    private Listing(Set<String> names) {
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
}
