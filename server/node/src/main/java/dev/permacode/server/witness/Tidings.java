package dev.permacode.server.witness;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What a node that hears no leader can learn from the witness. It can't tell a cut from an outage,
 * in which pinned reads go on, but the witness shows what others have done without it.
 */
public final class Tidings {
  /** Two pulses of the largest cluster. */
  private static final Duration SILENCE = Duration.ofSeconds(2);

  private final Scheduler scheduler;
  private volatile Deadline nextPulse;
  private volatile Map<String, WitnessEntry> entries = Map.of();
  private volatile long[] lackingErasures = {};

  /** Ends with the first word of the leader or the witness. The node's disk may be an old one. */
  private volatile Deadline firstWord;

  Tidings(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.nextPulse = new Deadline(scheduler, Duration.ZERO);
    this.firstWord = new Deadline(scheduler, SILENCE);
  }

  void notePulse(NodeRequest.Pulse pulse) {
    if (pulse.erasures().awaitsWitness()) {
      lackingErasures =
          LongStream.concat(
                  Arrays.stream(lackingErasures), Arrays.stream(pulse.erasures().lackedBy()))
              .distinct()
              .toArray();
      return;
    }
    lackingErasures = pulse.erasures().lackedBy();
    nextPulse =
        new Deadline(
            scheduler, pulse.resting() ? NodeRequest.SamePulse.INTERVAL.plus(SILENCE) : SILENCE);
    entries = Map.of();
    firstWord = new Deadline(scheduler, Duration.ZERO);
  }

  /** Only voters know the name that their cluster has there. Others go by all entries. */
  void readIfCutOff(WitnessFiles files, long cluster) {
    if (nextPulse.passed()) {
      WitnessFiles.Contents all = files.read(cluster, 0);
      Map<String, WitnessEntry> read =
          new TreeMap<>(
              all.entries().isEmpty() ? files.readStrangers(all, Set.of()) : all.entries());
      // A cluster whose entry can't be read this time has taken nothing back.
      Set<Long> heard =
          read.keySet().stream().map(WitnessFiles::clusterOf).collect(Collectors.toSet());
      entries.forEach(
          (name, entry) -> {
            if (!heard.contains(WitnessFiles.clusterOf(name))) {
              read.put(name, entry);
            }
          });
      entries = read;
      firstWord = new Deadline(scheduler, Duration.ZERO);
    }
  }

  /** Whether it has been renamed or dropped since. */
  public boolean hasLostItsName(DictionarySpec spec) {
    return entries.values().stream()
        .flatMap(
            entry ->
                Stream.concat(
                        entry.dictionaries().stream(),
                        entry.lost().stream().filter(Reached::isDropped))
                    .filter(it -> it.dictionary() == spec.id())
                    .limit(1))
        .anyMatch(it -> it.isDropped() || it.renames() > spec.formerNames().size());
  }

  /** Refuses a decode that could show an erased value, or adds the erasure that it must heed. */
  public NodeRequest.Decode admit(NodeRequest.Decode decode) {
    if (!firstWord.passed()) {
      throw PermacodeException.unavailable("It is starting, and has yet to hear of erasures.");
    }
    // Before the leader's list, which takes its place.
    long erasure = lastErasure(decode.dictionary());
    if (Arrays.stream(lackingErasures).anyMatch(it -> it == decode.dictionary())) {
      throw PermacodeException.unavailable(
          "The dictionary has lost an erasure, so decoding could show erased values. See 'permacode status'.");
    }
    return decode.knowingErasure(erasure);
  }

  /** The version of the newest that they tell of, or 0. */
  private long lastErasure(long dictionary) {
    return entries.values().stream()
        .flatMap(entry -> entry.dictionaries().stream())
        .filter(it -> it.dictionary() == dictionary)
        .mapToLong(Reached::lastErasure)
        .max()
        .orElse(0);
  }

  public String nameOf(DictionarySpec spec) {
    if (hasLostItsName(spec)) {
      throw PermacodeException.unavailable(
          "It is cut off from the catalog, and has missed a rename or drop of the dictionary.");
    }
    return spec.name();
  }
}
