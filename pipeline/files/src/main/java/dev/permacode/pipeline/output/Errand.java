package dev.permacode.pipeline.output;

import dev.permacode.formats.store.Location;
import dev.permacode.pipeline.input.Arrivals;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.PathDigests;
import dev.permacode.pipeline.manifest.Sought;
import dev.permacode.pipeline.manifest.Withdrawal;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a run was sent to read. A job with no id is known by nothing else, so this says what word
 * its failure leaves, and which earlier failures it makes good.
 *
 * @param paths real ones
 */
record Errand(Set<Location> paths) {
  Sought sought() {
    return Sought.of(textsOf(paths));
  }

  /** What is left of the run's claim when it has failed. */
  Claim wordOf(Claim claim) throws IOException {
    Set<Location> absent = new HashSet<>();
    for (Location path : claim.listed().isEmpty() ? paths : Set.<Location>of()) {
      try {
        if (Arrivals.holdsNothing(path)) {
          absent.add(path);
        }
      } catch (FileSystemException unreadable) {
        // It may well hold rows.
      }
    }
    return claim.asFailed().seeking(sought().lacking(textsOf(absent)));
  }

  /**
   * Whether the folder has all that the failed run was to read, or other word of it. Of two runs
   * that fail together, the word of the first by name stays.
   *
   * @param replaces whether the run was to replace what earlier ones made from the same paths
   */
  static boolean isAccountedFor(Location folder, Claim word, boolean replaces) throws IOException {
    Sought sought = word.sought().orElseThrow();
    boolean knowsAll = !word.listed().isEmpty() || sought.paths().isEmpty();
    return (!replaces && knowsAll && hasHadAll(folder, word.listed(), sought.absent()))
        || new Ledger(folder).claims().stream().anyMatch(other -> tells(other, word));
  }

  /** Whether the manifests tell of all those files, and of some at or below each of the paths. */
  static boolean hasHadAll(Location folder, Set<String> listed, Set<String> paths)
      throws IOException {
    Set<String> unread = ConcurrentHashMap.newKeySet();
    unread.addAll(listed);
    unread.addAll(paths);
    if (unread.isEmpty()) {
      return false;
    }
    Ledger.Interest crossingOff =
        (_, whole) -> {
          Set<String> read = inputsOf(whole.get());
          PathDigests.of(read).forEach(unread::remove);
          paths.stream().filter(path -> hasAnyBelow(read, path)).forEach(unread::remove);
          return false;
        };
    var _ = new Ledger(folder, crossingOff).readOrFail(true);
    return unread.isEmpty();
  }

  private static boolean tells(Claim other, Claim word) {
    return other.isFor(word.request())
        && other.listed().containsAll(word.listed())
        && (!other.names().isEmpty()
            || (other.failed()
                && other.sought().equals(word.sought())
                && other.run().compareTo(word.run()) < 0));
  }

  private static Set<String> inputsOf(Manifest manifest) {
    Withdrawal gone = manifest.withdrawal();
    Stream<Manifest.Input> withdrawn =
        gone == null
            ? Stream.empty()
            : Stream.of(gone.inputs(), gone.emptyInputs()).flatMap(each -> each.values().stream());
    return Stream.concat(withdrawn, inputsOfFiles(manifest))
        .map(Manifest.Input::path)
        .collect(Collectors.toSet());
  }

  private static Stream<Manifest.Input> inputsOfFiles(Account account) {
    return account.names().stream().flatMap(name -> account.inputOf(name).stream());
  }

  /** Whether a run that reads these files leaves nothing of that failed one's to be read. */
  boolean makesGood(Claim word, Set<Location> inputs) throws IOException {
    Sought sought = word.sought().orElseThrow();
    Set<String> read = textsOf(inputs);
    if (!PathDigests.mayShare(word.listed(), read)) {
      return false;
    } else if (hasPathsOf(sought)
        && sought.absent().stream().allMatch(path -> hasAnyBelow(read, path))) {
      return true;
    }
    Set<String> unread = new HashSet<>(word.listed());
    unread.removeAll(PathDigests.of(read));
    // A glob gives other PATHs once the file that it failed on has been renamed or deleted.
    for (Location folder : foldersOf(inputs)) {
      Set<Location> beside = new HashSet<>();
      folder.names().forEach(name -> beside.add(folder.resolve(name)));
      if (!Collections.disjoint(unread, PathDigests.of(textsOf(beside)))) {
        return false;
      }
      unread.removeIf(digest -> PathDigests.isIn(folder.toString(), digest));
    }
    return unread.isEmpty() && !word.listed().isEmpty();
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

  private static Set<Location> foldersOf(Set<Location> files) {
    return files.stream()
        .map(file -> Objects.requireNonNull(file.parent()))
        .collect(Collectors.toSet());
  }

  private static Set<String> textsOf(Collection<Location> locations) {
    return locations.stream().map(Location::toString).collect(Collectors.toSet());
  }
}
