package dev.permacode.server.witness;

import dev.permacode.records.WitnessEntry;
import dev.permacode.server.witness.WitnessFiles.Contents;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Tells the entries that landed too late for anyone to be told of them. A writer confirms only if
 * all that it replaces is still there after its write. So one can't have, if another writer listed
 * the witness when some of that had been deleted, and the entry was not yet there.
 */
public final class LateWrites {
  /** One or two for each change of leader. */
  private static final int MOST_KEPT = 64;

  /** The last entries of earlier leaders, which their stray writes replace. */
  private final SequencedSet<Long> deleted = new LinkedHashSet<>();

  private String lastOwn = "";

  public static List<String> among(Contents contents) {
    Map<String, WitnessEntry> all = contents.entries();
    return all.entrySet().stream()
        .filter(it -> all.entrySet().stream().anyMatch(other -> overtook(other, it)))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean overtook(
      Map.Entry<String, WitnessEntry> first, Map.Entry<String, WitnessEntry> late) {
    return !has(first.getValue().replaces(), WitnessFiles.idOf(late.getKey()))
        && !has(late.getValue().replaces(), WitnessFiles.idOf(first.getKey()))
        && Arrays.stream(late.getValue().replaces())
            .anyMatch(it -> has(first.getValue().deleted(), it));
  }

  private static boolean has(long[] ids, long id) {
    return Arrays.stream(ids).anyMatch(it -> it == id);
  }

  public WitnessEntry stamp(WitnessEntry entry, Contents listed) {
    long[] replaces = listed.entries().keySet().stream().mapToLong(WitnessFiles::idOf).toArray();
    // A power cut may bring a deleted file back.
    return entry.after(
        replaces,
        deleted.stream().mapToLong(Long::longValue).filter(it -> !has(replaces, it)).toArray());
  }

  public void noteDeleted(Contents replaced, String own) {
    replaced
        .entries()
        .forEach(
            (name, entry) -> {
              if (!name.equals(lastOwn)) {
                Arrays.stream(entry.deleted()).forEach(deleted::add);
                deleted.add(WitnessFiles.idOf(name));
              }
            });
    while (deleted.size() > MOST_KEPT) {
      deleted.removeFirst();
    }
    lastOwn = own;
  }
}
