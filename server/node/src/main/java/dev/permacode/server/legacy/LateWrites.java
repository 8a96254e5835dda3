package dev.permacode.server.legacy;

import dev.permacode.records.WitnessEntry;
import dev.permacode.server.witness.WitnessFiles;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Tells the entries of format 5 that landed too late for anyone to be told of them. A writer
 * confirmed only if all that it replaced was still there after its write. So one can't have, if
 * another writer listed the witness when some of that had been deleted, and the entry was not yet
 * there.
 */
public final class LateWrites {
  private LateWrites() {}

  public static List<String> among(Map<String, WitnessEntry> all) {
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
}
