package dev.permacode.server.witness;

import dev.permacode.core.PermacodeException;
import dev.permacode.records.WitnessEntry.Reached;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one reading of the witness showed of the copies that other clusters have of this one's
 * dictionaries. Each has either taken a dictionary over or may yet do so, and is then its
 * <em>standby</em>, or has been taken over by it.
 */
public final class OtherSides {
  /** A copy that has not been dropped, and the record that tells of it. */
  public record Copy(String file, Reached reached) {}

  private final List<Reached> own;
  private final Collection<Copy> copies;
  private final Optional<PermacodeException> unread;

  private OtherSides(
      List<Reached> own, Collection<Copy> copies, Optional<PermacodeException> unread) {
    this.own = own;
    this.copies = copies;
    this.unread = unread;
  }

  static OtherSides read(WitnessFiles files, WitnessFiles.Contents all) {
    WitnessFiles.Strangers strangers = files.readStrangers(all);
    List<Reached> own =
        all.entries().values().stream().flatMap(it -> it.dictionaries().stream()).toList();
    // A cluster that has moved leaves its last record behind, with the same dictionaries.
    Set<Long> noOthers =
        Stream.concat(
                all.reached().stream(),
                WitnessFiles.reachedIn(strangers.entries().values()).stream()
                    .filter(Reached::isDropped))
            .map(Reached::dictionary)
            .collect(Collectors.toSet());
    Map<Long, Copy> newest = new TreeMap<>();
    strangers.entries().entrySet().stream()
        .flatMap(
            file -> file.getValue().dictionaries().stream().map(it -> new Copy(file.getKey(), it)))
        .filter(it -> !noOthers.contains(it.reached().dictionary()))
        .sorted(
            Comparator.comparing((Copy it) -> !it.reached().isFreshRestore())
                .thenComparingLong(it -> it.reached().turn()))
        .forEach(it -> newest.put(it.reached().dictionary(), it));
    return new OtherSides(own, newest.values(), strangers.unread().values().stream().findFirst());
  }

  /** Why some cluster's record could not be read, which may tell of further copies. */
  public Optional<PermacodeException> unread() {
    return unread;
  }

  public Optional<Reached> recordOf(long dictionary) {
    return own.stream().filter(it -> it.dictionary() == dictionary).findAny();
  }

  public List<Copy> copiesOf(Reached dictionary) {
    return copies.stream().filter(it -> it.reached().origin() == dictionary.origin()).toList();
  }

  /** A restore that is not resumed has none, since it decodes only by the witness anyway. */
  public List<Copy> standbysOf(Reached dictionary) {
    return copiesOf(dictionary).stream()
        .filter(it -> !dictionary.isFreshRestore() && comesAfter(it.reached(), dictionary))
        .toList();
  }

  /** The copies that have taken loads, and that this one has taken over from or may yet. */
  public List<Copy> formerOwnersOf(Reached dictionary) {
    return copiesOf(dictionary).stream()
        .filter(it -> !it.reached().isFreshRestore())
        .filter(it -> dictionary.isFreshRestore() || !comesAfter(it.reached(), dictionary))
        .toList();
  }

  /** A resume by format 5 or earlier has no turn. */
  private static boolean comesAfter(Reached copy, Reached other) {
    return copy.isFreshRestore()
        || copy.turn() > other.turn()
        || (other.turn() == 0 && other.dictionary() == other.origin());
  }

  /** The ids of this cluster's dictionaries that have a standby. */
  public Set<Long> withStandbys() {
    return own.stream()
        .filter(it -> !standbysOf(it).isEmpty())
        .map(Reached::dictionary)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
