package dev.permacode.pipeline.output;

import dev.permacode.pipeline.input.Arrivals;
import dev.permacode.pipeline.input.FileNames;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.PathDigests;
import dev.permacode.pipeline.manifest.Sought;
import dev.permacode.pipeline.manifest.Standing;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What a run was sent to read. A job with no id is known by nothing else, so this says what word
 * its failure leaves, and which earlier failures it makes good.
 *
 * @param paths real ones
 * @param outputs a digest of the names of its files, once it has listed them
 */
record Errand(Set<Location> paths, String outputs) {
  Sought sought() {
    return Sought.of(textsOf(paths), outputs);
  }

  Errand writing(List<String> names) {
    return new Errand(paths, Job.digest(names.stream().sorted().toList()));
  }

  /** As a retry does that has fetched its input to another folder. No other job could join it. */
  boolean writesSameFilesAs(Claim word) {
    return !outputs.isEmpty() && outputs.equals(word.sought().orElseThrow().outputs());
  }

  /** What is left of the run's claim when it has failed. */
  Claim wordOf(Claim claim) throws IOException {
    Set<Location> absent = new HashSet<>();
    Set<Location> found = new HashSet<>();
    boolean staged = false;
    for (Location path : claim.listed().isEmpty() ? paths : Set.<Location>of()) {
      try {
        if (Arrivals.holdsNothing(path) || Arrivals.isStaging(path)) {
          absent.add(path);
        }
        found.addAll(Arrivals.dataAt(path));
        staged = staged || Arrivals.isStaging(path) || Arrivals.holdsUnfinished(path);
      } catch (FileSystemException unreadable) {
        // It may well hold rows.
      }
    }
    Claim listed =
        absent.isEmpty() && !found.isEmpty() && claim.names().isEmpty()
            ? claim.havingListed(found)
            : claim;
    // A restating job's next export may have the same paths.
    boolean isKnownByFiles =
        !claim.standing().restates() && absent.stream().anyMatch(Arrivals::isStaging);
    Sought sought = sought().lacking(textsOf(absent), isKnownByFiles ? textsOf(found) : Set.of());
    List<Location> places = paths.stream().map(Arrivals::destinationOf).toList();
    return listed.asFailed().seeking(staged ? sought.stagedAt(textsOf(places)) : sought);
  }

  /**
   * Whether the folder has all that the failed run was to read, or other word of it.
   *
   * @param needed whether the run is missed even if the folder has all the files that it listed
   */
  static boolean isAccountedFor(Location folder, Claim word, boolean needed) throws IOException {
    Sought sought = word.sought().orElseThrow();
    boolean knowsAll = !word.listed().isEmpty() || sought.paths().isEmpty();
    return (!needed
            && knowsAll
            && !(word.listed().isEmpty() && sought.absent().isEmpty())
            && lacking(folder, word.listed(), sought.absent(), _ -> true).isEmpty())
        || new Ledger(folder).claims().stream().anyMatch(other -> tells(other, word));
  }

  /**
   * Those of the listed files, and of the paths, from which no such job has a file in the folder.
   */
  static Set<String> lacking(
      Location folder, Set<String> listed, Set<String> paths, Predicate<Standing> counts)
      throws IOException {
    Set<String> unread = ConcurrentHashMap.newKeySet();
    unread.addAll(listed);
    unread.addAll(paths);
    Ledger.Interest crossingOff =
        (head, whole) -> {
          if (counts.test(head.standing())) {
            Set<String> read = inputsOf(whole.get());
            PathDigests.of(read).forEach(unread::remove);
            paths.stream().filter(path -> hasAnyBelow(read, path)).forEach(unread::remove);
          }
          return false;
        };
    if (!unread.isEmpty()) {
      var _ = new Ledger(folder, crossingOff).readOrFail(true);
    }
    return unread;
  }

  private static boolean tells(Claim other, Claim word) {
    return other.isFor(word.request())
        && other.listed().containsAll(word.listed())
        && (!other.names().isEmpty()
            || (other.speaksFor(word) && other.sought().equals(word.sought())));
  }

  private static Set<String> inputsOf(Manifest manifest) {
    return manifest.names().stream()
        .flatMap(name -> manifest.inputOf(name).stream())
        .map(Manifest.Input::path)
        .collect(Collectors.toSet());
  }

  /**
   * Whether a run that reads these files leaves nothing of that failed one's to be read.
   *
   * @param isLater whether the run began after that one had looked at its PATHs
   */
  boolean makesGood(Location out, Claim word, Set<Location> inputs, boolean isLater)
      throws IOException {
    Sought sought = word.sought().orElseThrow();
    if (word.listed().isEmpty()) {
      for (String absent : sought.absent()) {
        if (!readsAllAt(absent, out, word, inputs)) {
          return false;
        }
      }
      return hasPathsOf(sought) && (isLater || !sought.absent().isEmpty());
    }
    return (isLater && hasPathsOf(sought) && PathDigests.mayShare(word.listed(), textsOf(inputs)))
        || leaveNoneOf(out, word, inputs);
  }

  /** Whether these files are among those that the run had listed, and the rest are in or gone. */
  static boolean leaveNoneOf(Location out, Claim word, Set<Location> inputs) throws IOException {
    Set<Location> unlisted = unlistedAbove(inputs, word);
    boolean shares = PathDigests.mayShare(word.listed(), textsOf(inputs));
    if (word.listed().isEmpty() || (!shares && unlisted.isEmpty())) {
      return false;
    }
    Set<String> owed = new HashSet<>(word.listed());
    for (Location path : unlisted) {
      if (Arrivals.holdsUnfinished(path)) {
        return false;
      }
      owed.addAll(PathDigests.of(textsOf(Arrivals.dataAt(path))));
    }
    Set<String> unread = unreadOf(owed, out, word, inputs);
    // A glob gives other PATHs once the file that it failed on has been renamed or deleted.
    for (Location folder : shares ? foldersOf(inputs) : Set.<Location>of()) {
      Set<Location> beside = new HashSet<>();
      folder.names().forEach(name -> beside.add(folder.resolve(FileNames.onceWhole(name))));
      if (!Collections.disjoint(unread, PathDigests.of(textsOf(beside)))) {
        return false;
      }
      unread.removeIf(digest -> PathDigests.isIn(folder.toString(), digest));
    }
    return unread.isEmpty();
  }

  /** Those of the failed run's PATHs that hold these files, if it never got to list them. */
  private static Set<Location> unlistedAbove(Set<Location> inputs, Claim word) {
    Set<Location> above = new HashSet<>();
    for (Location folder : word.failedBeforeListing() ? foldersOf(inputs) : Set.<Location>of()) {
      for (Location path = folder; path != null; path = path.parent()) {
        if (word.sought().orElseThrow().hasPath(path.toString())) {
          above.add(path);
        }
      }
    }
    return above;
  }

  /** Whether the run reads what has come to a PATH that held nothing, or the last of that. */
  private boolean readsAllAt(String absent, Location out, Claim word, Set<Location> inputs)
      throws IOException {
    Set<String> read = textsOf(inputs);
    if (textsOf(paths).contains(absent)) {
      return true;
    }
    try {
      Location awaited = out.resolve(absent);
      Location destination = Arrivals.destinationOf(awaited);
      // More may yet come out of staging. A run that is given the whole folder has seen to that.
      if (Arrivals.isStaging(awaited)
          && !paths.contains(destination)
          && !Arrivals.holdsNothing(awaited)) {
        return false;
      }
      Set<String> come = textsOf(Arrivals.dataAt(destination));
      return (hasAnyBelow(read, absent) || !Collections.disjoint(read, come))
          && unreadOf(PathDigests.of(come), out, word, inputs).isEmpty();
    } catch (FileSystemException notThisUsers) {
      return false;
    }
  }

  /** Those that neither this run reads, nor any job has that began after the failed one. */
  private static Set<String> unreadOf(
      Set<String> listed, Location out, Claim word, Set<Location> inputs) throws IOException {
    Set<String> others = new HashSet<>(listed);
    others.removeAll(PathDigests.of(textsOf(inputs)));
    return lacking(out, others, Set.of(), other -> other.comesAfter(word.standing()));
  }

  /** Whether the run may be that one again, with the PATHs that held nothing put right. */
  boolean mayCorrect(Claim word) {
    return word.sought()
        .filter(sought -> !sought.absent().isEmpty() && !sought.passedOver() && hasPathsOf(sought))
        .isPresent();
  }

  /** With none at all, it had read standard input. */
  private boolean hasPathsOf(Sought other) {
    return (other.paths().isEmpty() && other.absent().isEmpty())
        ? paths.isEmpty()
        : other.passedOver() || sought().paths().containsAll(other.paths());
  }

  private static boolean hasAnyBelow(Set<String> files, String path) {
    return files.contains(path) || files.stream().anyMatch(file -> file.startsWith(path + "/"));
  }

  static Set<Location> foldersOf(Set<Location> files) {
    return files.stream()
        .map(file -> Objects.requireNonNull(file.parent()))
        .collect(Collectors.toSet());
  }

  private static Set<String> textsOf(Collection<Location> locations) {
    return locations.stream().map(Location::toString).collect(Collectors.toSet());
  }
}
