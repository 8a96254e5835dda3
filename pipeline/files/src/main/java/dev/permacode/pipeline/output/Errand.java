package dev.permacode.pipeline.output;

import dev.permacode.formats.store.Location;
import dev.permacode.pipeline.input.Arrivals;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.Sought;
import dev.permacode.pipeline.manifest.Withdrawal;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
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
    Set<String> unread = ConcurrentHashMap.newKeySet();
    unread.addAll(word.listed());
    unread.addAll(sought.absent());
    boolean knowsAll = !word.listed().isEmpty() || sought.paths().isEmpty();
    boolean mayBeRerun = !replaces && knowsAll && !unread.isEmpty();
    Ledger ledger =
        new Ledger(
            folder,
            (_, whole) -> {
              if (mayBeRerun) {
                Set<String> read = inputsOf(whole.get());
                Claim.digestsOf(read).forEach(unread::remove);
                sought.absent().stream()
                    .filter(path -> hasAnyBelow(read, path))
                    .forEach(unread::remove);
              }
              return false;
            });
    List<Claim> others = ledger.readOrFail(true).claims();
    return (mayBeRerun && unread.isEmpty())
        || others.stream().anyMatch(other -> other.isFor(word.request()) && tells(other, word));
  }

  private static boolean tells(Claim other, Claim word) {
    return other.listed().containsAll(word.listed())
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
    if (hasPathsOf(sought) && sought.absent().stream().allMatch(path -> hasAnyBelow(read, path))) {
      return true;
    }
    Set<String> unread = new HashSet<>(word.listed());
    if (!unread.removeAll(Claim.digestsOf(read))) {
      return false;
    }
    // A glob gives other PATHs once the file that it failed on has been renamed or deleted.
    for (Location folder : foldersOf(inputs)) {
      Set<Location> beside = new HashSet<>();
      folder.list("").keySet().forEach(name -> beside.add(folder.resolve(name)));
      if (!Collections.disjoint(unread, Claim.digestsOf(textsOf(beside)))) {
        return false;
      }
      String prefix = Claim.digestOfFolder(folder.toString());
      unread.removeIf(digest -> digest.startsWith(prefix));
    }
    return unread.isEmpty();
  }

  /** Whether the run may be that one again, with the PATHs that held nothing put right. */
  boolean mayCorrect(Claim word) {
    return word.sought()
        .filter(sought -> !sought.absent().isEmpty() && !sought.passedOver() && hasPathsOf(sought))
        .isPresent();
  }

  /** With none at all, it had read standard input. */
  private boolean hasPathsOf(Sought other) {
    return other.paths().isEmpty() && other.absent().isEmpty()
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
