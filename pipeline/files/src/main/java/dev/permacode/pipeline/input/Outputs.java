package dev.permacode.pipeline.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The jobs of the folders that some PATHs touch. A folder is touched if it is searched, or if a
 * PATH or a link names a file in it. Its jobs are those that it has the claims and manifests of,
 * and those of folders above it that put files there.
 */
final class Outputs {
  private record Placed(Location folder, Account account) {}

  /** How a search names what is in a folder. */
  private record Way(Search search, String prefix) {}

  private final List<Placed> jobs = new ArrayList<>();
  private final Set<Location> outputFolders = new HashSet<>();
  private final Map<Location, List<Listed>> listings = new HashMap<>();
  private final Map<Search, List<String>> namesBelow = new HashMap<>();

  /** The folders that are read with all that is below them. A glob's is in no search. */
  private final Map<Location, List<Way>> trees = new HashMap<>();

  /** The folders of which only some files are read. */
  private final Set<Location> parents = new HashSet<>();

  private final Map<Location, List<Location>> aliases = new HashMap<>();
  private final Map<Location, Location> realFolders = new ConcurrentHashMap<>();

  /**
   * Call it after the searches, so that it knows of every run that had put a file where they
   * looked.
   *
   * @param codes whether the files are to hold codes. Other input may just lie beside an output.
   * @param request of the command that reads, whose own claim may be on a folder above its input
   */
  Outputs(List<Search> searches, boolean codes, String request) throws IOException {
    Set<Location> files = new HashSet<>();
    Set<Location> spellings = new HashSet<>();
    for (Search search : searches) {
      search.folders.forEach((folder, prefix) -> waysTo(folder).add(new Way(search, prefix)));
      spellings.addAll(aliasesOf(search.path));
      if (search.folders.isEmpty()) {
        Location parent = realFolder(Objects.requireNonNull(search.path.parent()));
        parents.add(parent);
        if (Manifest.isManifest(search.path.name())) {
          var _ = waysTo(parent);
        }
      }
      for (Search.Found file : search.files) {
        files.addAll(aliasesOf(file.location()));
      }
    }
    for (Location file : files) {
      parents.add(realFolder(Objects.requireNonNull(file.parent())));
    }
    spellings.addAll(files);
    spellings.addAll(trees.keySet());
    Set<Location> folders = new LinkedHashSet<>(trees.keySet());
    for (Location above : foldersAbove(spellings)) {
      folders.add(realFolder(above));
    }
    for (Location folder : folders) {
      takeIn(folder, codes, request, files);
    }
  }

  private List<Way> waysTo(Location folder) {
    return trees.computeIfAbsent(folder, _ -> new ArrayList<>());
  }

  private void takeIn(Location folder, boolean codes, String request, Set<Location> files)
      throws IOException {
    boolean touched = isTouched(folder);
    Ledger ledger = new Ledger(folder, (head, _) -> touched || anyIsTouched(folder, head.names()));
    Ledger.View view = ledger.readOrFail(trees.containsKey(folder));
    boolean isRead = trees.containsKey(folder) || codes;
    List<Placed> found = new ArrayList<>();
    for (Account account : view.accounts()) {
      if (account instanceof Claim claim && !concerns(folder, claim, request)) {
        continue;
      }
      found.add(new Placed(folder, account));
      for (String name : account.names()) {
        Location file = entryOf(folder.resolve(name));
        listings
            .computeIfAbsent(file, _ -> new ArrayList<>())
            .add(new Listed(folder, account, name));
        isRead |= files.contains(file) || treeAbove(file) != null;
        if (account instanceof Manifest) {
          addToSearches(file);
        }
      }
    }
    if (isRead) {
      jobs.addAll(found);
      if (view.hasManifests() || !found.isEmpty()) {
        outputFolders.add(folder);
      }
    }
  }

  private boolean concerns(Location folder, Claim claim, String request) throws IOException {
    return claim.names().isEmpty()
        ? !claim.isFor(request) && Arrivals.isAwaited(folder, claim)
        : isTouched(folder) || anyIsTouched(folder, claim.changes().toList());
  }

  private boolean anyIsTouched(Location folder, Collection<String> names) throws IOException {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (seen.add(Account.folderOf(name)) && isTouched(folderOf(folder.resolve(name)))) {
        return true;
      }
    }
    return false;
  }

  private boolean isTouched(Location real) {
    return parents.contains(real) || trees.containsKey(real) || treeAbove(real) != null;
  }

  private @Nullable Location treeAbove(Location location) {
    Location above = location.parent();
    return above == null || trees.containsKey(above) ? above : treeAbove(above);
  }

  private void addToSearches(Location file) {
    Location tree = treeAbove(file);
    if (tree != null) {
      for (Way way : waysTo(tree)) {
        namesBelow
            .computeIfAbsent(way.search, _ -> new ArrayList<>())
            .add(way.prefix + tree.nameOf(file).orElseThrow());
      }
    }
  }

  private static Set<Location> foldersAbove(Collection<Location> locations) {
    Set<Location> folders = new LinkedHashSet<>();
    for (Location location : locations) {
      Location above = location.parent();
      while (above != null && folders.add(above)) {
        above = above.parent();
      }
    }
    return folders;
  }

  private List<Location> aliasesOf(Location location) throws IOException {
    List<Location> known = aliases.get(location);
    if (known == null) {
      known = location.aliases();
      aliases.put(location, known);
    }
    return known;
  }

  Location realOf(Location location) throws IOException {
    return aliasesOf(location).getLast();
  }

  /** As an entry of its real folder. Tools that keep versions of data put a link in its place. */
  private Location entryOf(Location file) throws IOException {
    return folderOf(file).resolve(file.name());
  }

  private Location folderOf(Location file) throws IOException {
    return realFolder(Objects.requireNonNull(file.parent()));
  }

  private Location realFolder(Location folder) throws IOException {
    Location real = realFolders.get(folder);
    if (real == null) {
      real = folder.real();
      realFolders.put(folder, real);
    }
    return real;
  }

  /** A manifest's word, or else a claim's, under the first of the file's names that has either. */
  @Nullable Listed listingOf(Location file) throws IOException {
    for (Location alias : aliasesOf(file)) {
      List<Listed> found = listings.get(alias);
      if (found != null) {
        return found.getLast();
      }
    }
    return null;
  }

  /** The names, relative to the search's PATH, of the files that manifests put below it. */
  List<String> namesBelow(Search search) {
    return namesBelow.getOrDefault(search, List.of());
  }

  /** Those of the jobs that were found. */
  Set<String> commands() {
    return jobs.stream().map(placed -> placed.account.job().command()).collect(Collectors.toSet());
  }

  boolean hasManifestIn(Search search) {
    return search.folders.keySet().stream().anyMatch(outputFolders::contains);
  }

  /**
   * Refuses a job that is unfinished or lacks a part, and a touched folder that lacks a file or has
   * one twice.
   *
   * @param reader a writer that passes on only its own part needs no other
   */
  void checkWhole(Part reader) throws IOException {
    Map<String, Manifest> finished = new HashMap<>();
    Set<String> withdrawn = new HashSet<>();
    Set<String> withFiles = new HashSet<>();
    for (Placed placed : jobs) {
      if (placed.account instanceof Claim claim) {
        throw unfinished(placed.folder, claim);
      }
      Manifest manifest = (Manifest) placed.account;
      if (manifest.hadFinished()) {
        finished.merge(
            manifest.job().partAfter(0).key(),
            manifest,
            (one, two) -> one.isTombstone() ? two : one);
      }
      if (!manifest.files().isEmpty()) {
        withFiles.add(manifest.job().nameKey());
      } else if (manifest.isTombstone()) {
        withdrawn.add(manifest.job().nameKey());
      }
    }
    withdrawn.removeAll(withFiles);
    for (Placed placed : jobs) {
      Manifest manifest = (Manifest) placed.account;
      if (!manifest.isTombstone() && !withdrawn.contains(manifest.job().nameKey())) {
        checkNextPart(placed.folder, manifest, finished, reader);
        for (var file : manifest.files().entrySet()) {
          checkFile(placed.folder, file.getKey(), file.getValue().bytes());
        }
      }
    }
  }

  /** Each part vouches for the next that was not withdrawn, so together they vouch for all. */
  private static void checkNextPart(
      Location folder, Manifest manifest, Map<String, Manifest> finished, Part reader) {
    Job job = manifest.job();
    Job after = job.partAfter(1);
    Manifest next = finished.get(after.key());
    while (next != null && next.isTombstone()) {
      after = after.partAfter(1);
      next = finished.get(after.key());
    }
    if (next == null && !reader.equals(new Part(job.part(), job.parts()))) {
      throw incomplete(
          folder,
          after
              + " is not in it (if its folder was deleted on purpose, run: permacode forget FOLDER --id %s)"
                  .formatted(job.id()));
    } else if (next != null && next.listing() != manifest.listing()) {
      throw incomplete(folder, job + " shared out other files than the next part did");
    }
  }

  private void checkFile(Location folder, String name, long bytes) throws IOException {
    Location file = folder.resolve(name);
    if (!isTouched(folderOf(file))) {
      return;
    }
    if (listings.getOrDefault(entryOf(file), List.of()).size() > 1) {
      throw incomplete(
          folder, name + " is in two manifests, so one job's file has replaced another's");
    }
    Location.Status status = file.status();
    if (status == null) {
      Location gone = file;
      while (Objects.requireNonNull(gone.parent()).status() == null) {
        gone = gone.parent();
      }
      throw incomplete(
          folder,
          "%s is missing (if it was deleted on purpose, run: permacode forget %s)"
              .formatted(name, gone));
    } else if (status.sizeBytes() != bytes) {
      throw changed(folder, name);
    }
  }

  /** Refuses the empty folder of another program's failed write. */
  void checkNoneAborted(Search search) {
    for (Location folder : search.aborted()) {
      if (!outputFolders.contains(folder)
          && Collections.disjoint(outputFolders, foldersAbove(List.of(folder)))) {
        throw incomplete(
            folder,
            "it has neither data nor the _SUCCESS that other folders have (if it is not wanted, remove it)");
      }
    }
  }

  /** Refuses a file that no manifest lists, in a folder that has manifests. */
  void checkNotLeftOver(Location unlisted) throws IOException {
    for (Location folder : foldersAbove(aliasesOf(unlisted))) {
      if (outputFolders.contains(realFolder(folder))) {
        throw PermacodeException.invalid(
            "%s is left over: it is in the output %s, but in none of its manifests."
                    .formatted(unlisted, folder)
                + " Move it away, or take it too with --allow-incomplete.");
      }
    }
  }

  static PermacodeException changed(Location folder, String name) {
    return incomplete(folder, name + " was cut or changed");
  }

  static PermacodeException unfinished(Location folder, Claim claim) {
    return incomplete(
        folder,
        "%s %s (if it is not wanted any more, run: permacode forget %s)"
            .formatted(
                claim.job(),
                claim.failed() ? "failed" : "has not finished writing",
                folder.resolve(claim.fileName())));
  }

  static PermacodeException incomplete(Location folder, String reason) {
    return PermacodeException.invalid(
        "%s is incomplete: %s. Run the command that writes it again, or take what is there with --allow-incomplete."
            .formatted(folder, reason));
  }
}
