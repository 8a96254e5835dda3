package dev.permacode.server.witness;

import dev.permacode.records.WitnessEntry;
import dev.permacode.server.witness.WitnessFiles.Contents;
import java.util.Arrays;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * The relatives that a cluster passed over under format 4, and whose codes it may have given again
 * since. Their entries are still passed over, but no new history at their addresses is.
 *
 * @param rest the witness without them
 * @param ids for the next entry: their clusters', their entries', and {@link #ONLY_THESE}
 */
public record SetApart(Contents rest, long[] ids) {
  /** Without it, a list is format 4's, and has no entries' ids yet. */
  private static final long ONLY_THESE = 0;

  /** A fresh copy has another witness's identity, so it inherits no list from an earlier one. */
  public static SetApart in(Contents all, long identity) {
    Set<Long> listed = new TreeSet<>();
    all.entries().values().forEach(own -> Arrays.stream(own.apart()).forEach(listed::add));
    SortedMap<String, WitnessEntry> heeded = new TreeMap<>();
    Set<Long> next = new TreeSet<>();
    all.kin()
        .forEach(
            (name, theirs) -> {
              boolean isOfThatHistory =
                  !listed.contains(ONLY_THESE)
                      || idsOf(name).anyMatch(listed::contains)
                      || Arrays.stream(theirs.apart()).anyMatch(it -> it == all.cluster());
              if (all.vouchesAs(identity)
                  && listed.contains(WitnessFiles.clusterOf(name))
                  && isOfThatHistory) {
                LongStream.concat(
                        LongStream.of(ONLY_THESE, WitnessFiles.clusterOf(name)), idsOf(name))
                    .forEach(next::add);
              } else {
                heeded.put(name, theirs);
              }
            });
    return new SetApart(all.withKin(heeded), next.stream().mapToLong(Long::longValue).toArray());
  }

  /** A record has no id, since any later history at its addresses has the same file. */
  private static LongStream idsOf(String name) {
    return WitnessFiles.isEntry(name) ? LongStream.of(WitnessFiles.idOf(name)) : LongStream.empty();
  }
}
