package dev.permacode.pipeline.folders.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.VanishedGroups;
import dev.permacode.store.Location;
import dev.permacode.store.ManyFiles;
import dev.permacode.store.RealFolders;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The jobs of the folders that some PATHs touch. A folder is touched if it is searched, if a PATH
 * or a link names a file in it, or if a pattern finds nothing there. The folders above it count
 * where a run there has yet to say where it writes, and where their manifests are from before
 * revisions, and name its files.
 */
final class Outputs {
  private record Placed(Location folder, Manifest manifest) {}

  /** How a search names what is in a folder. */
  private record Way(Search search, String prefix) {}

  private static final OutputFolder.Head NO_LOG =
      new OutputFolder.Head(0, LogEntry.setting("", LogEntry.State.NEW));

  private final List<Placed> jobs = new ArrayList<>();
  private final List<Unfinished> unfinished = new ArrayList<>();

  /** The last entry of each touched folder's log, from before anything else there was read. */
  private final Map<OutputFolder, OutputFolder.Head> heads = new LinkedHashMap<>();

  private final Set<Location> outputFolders = new HashSet<>();
  private final Map<Location, List<Listed>> listings = new HashMap<>();
  private final Set<Location> withManifests = new HashSet<>();
  private final Map<Search, List<String>> namesBelow = new HashMap<>();

  /** The folders that are read with all that is below them. A glob's is in no search. */
  private final Map<Location, List<Way>> trees = new HashMap<>();

  /** The folders of which only some files are read. */
  private final Set<Location> parents = new HashSet<>();

  /** The folders in which a pattern has looked, and has found nothing. */
  private final Set<Location> unmatched = new HashSet<>();

  private final Map<Location, List<Location>> aliases = new HashMap<>();
  private final Map<Location, Location> realFolders = new ConcurrentHashMap<>();

  private final List<Search> searches;
  private final boolean codes;
  private final Selection selection;

  /**
   * Of searches that have been made.
   *
   * @param codes whether the files are to hold codes. Other input may just lie beside an output.
   */
  Outputs(List<Search> searches, boolean codes, Selection selection) {
    this.searches = searches;
    this.codes = codes;
    this.selection = selection;
  }

  void read() throws IOException {
    Set<Location> files = new HashSet<>();
    Set<Location> spellings = new HashSet<>();
    RealFolders shared = new RealFolders();
    for (Search search : searches) {
      search.folders.forEach((folder, prefix) -> waysTo(folder).add(new Way(search, prefix)));
      spellings.addAll(aliasesOf(search.path));
      if (search.folders.isEmpty() && !OutputFolder.isInRecords(search.path)) {
        Location parent = realFolder(Objects.requireNonNull(search.path.parent()));
        parents.add(parent);
        if (ManifestName.isManifest(search.path.name())
            || search.path.name().equals(OutputFolder.RECORDS)) {
          var _ = waysTo(parent);
        }
      }
      aliases.putAll(
          ManyFiles.ask(
              search.files.stream().map(Search.Found::location).toList(),
              file -> file.aliases(shared)));
      for (Search.Found file : search.files) {
        files.addAll(aliasesOf(file.location()));
      }
    }
    for (Location file : files) {
      parents.add(realFolder(Objects.requireNonNull(file.parent())));
    }
    for (Glob glob : selection.globs()) {
      for (Glob.Folder folder : glob.folders) {
        if (!folder.hasMatch()) {
          unmatched.add(realFolder(folder.location()));
        }
      }
    }
    parents.addAll(unmatched);
    spellings.addAll(unmatched);
    spellings.addAll(files);
    spellings.addAll(trees.keySet());
    Set<Location> folders = new LinkedHashSet<>(trees.keySet());
    folders.addAll(unmatched);
    for (Location above : foldersAbove(spellings)) {
      folders.add(realFolder(above));
    }
    for (Location folder : folders) {
      try {
        takeIn(new OutputFolder(folder), files);
      } catch (AccessDeniedException e) {
        if (!mayPassOver(folder)) {
          throw e;
        }
        heads.remove(new OutputFolder(folder));
      }
    }
  }

  /**
   * A folder above, such as a home, may only let users pass through. One whose files are read must
   * show that it has no records.
   */
  private boolean mayPassOver(Location folder) throws IOException {
    Denials.Question<Boolean> isShut =
        () -> {
          var _ = folder.list(OutputFolder.RECORDS);
          return false;
        };
    return !trees.containsKey(folder)
        && Denials.ask(selection.paths().getFirst(), isShut, true)
        && (!parents.contains(folder)
            || selection.allowIncomplete()
            || !new OutputFolder(folder).hasRecords());
  }

  private List<Way> waysTo(Location folder) {
    return trees.computeIfAbsent(folder, _ -> new ArrayList<>());
  }

  private void takeIn(OutputFolder output, Set<Location> files) throws IOException {
    Location folder = output.location();
    boolean touched = isTouched(folder);
    boolean mayBeOutput = output.mayHaveBookkeeping();
    OutputFolder.Head head = touched && mayBeOutput && output.hasRecords() ? output.head() : NO_LOG;
    if (touched) {
      heads.put(output, head);
    }
    if (!mayBeOutput) {
      return;
    }
    List<Unfinished> runs = new ArrayList<>();
    for (Unfinished run : Unfinished.in(output)) {
      if (!run.isOf(selection.reader())
          && (touched || run.isAnywhere() || anyIsTouched(folder, run.names()))) {
        runs.add(run);
      }
    }
    List<Manifest> manifests = touched ? manifestsIn(output) : earlierManifestsAbove(output);
    boolean isRead = trees.containsKey(folder) || unmatched.contains(folder) || codes;
    for (Manifest manifest : manifests) {
      withManifests.add(folder);
      for (String name : manifest.files().keySet()) {
        Location file = entryOf(folder.resolve(name));
        listings
            .computeIfAbsent(file, _ -> new ArrayList<>())
            .add(new Listed(folder, manifest, name));
        isRead |= files.contains(file) || treeAbove(file) != null;
        addToSearches(file);
      }
    }
    for (Unfinished run : runs) {
      isRead |= run.names().stream().map(folder::resolve).anyMatch(files::contains);
    }
    // Its manifest is published last.
    isRead |=
        Stream.concat(
                head.entry().files().keySet().stream(),
                head.state().lostManifests().values().stream()
                    .flatMap(lost -> lost.files().stream()))
            .map(folder::resolve)
            .anyMatch(files::contains);
    if (isRead) {
      manifests.forEach(manifest -> jobs.add(new Placed(folder, manifest)));
      unfinished.addAll(runs);
      if (head.number() > 0 || !manifests.isEmpty() || !runs.isEmpty()) {
        outputFolders.add(folder);
      }
    }
  }

  private static List<Manifest> manifestsIn(OutputFolder folder) throws IOException {
    List<Manifest> manifests = new ArrayList<>();
    for (String name : folder.manifestFiles()) {
      manifests.add(folder.read(name));
    }
    return manifests;
  }

  /** Those of the jobs that have a file in a touched folder, with all of their parts. */
  private List<Manifest> earlierManifestsAbove(OutputFolder folder) throws IOException {
    Collection<Manifest> all = folder.earlierManifests().values();
    Set<String> wanted = new HashSet<>();
    for (Manifest manifest : all) {
      if (anyIsTouched(folder.location(), manifest.files().keySet())) {
        wanted.add(manifest.job().wholeKey());
      }
    }
    if (codes && !all.isEmpty()) {
      outputFolders.add(folder.location());
    }
    return all.stream().filter(manifest -> wanted.contains(manifest.job().wholeKey())).toList();
  }

  boolean hasSeenAny() {
    return !outputFolders.isEmpty() || heads.values().stream().anyMatch(head -> head.number() > 0);
  }

  boolean logsAreUnchanged() throws IOException {
    for (var head : heads.entrySet()) {
      if (!head.getKey().isAt(head.getValue())) {
        return false;
      }
    }
    return true;
  }

  private boolean anyIsTouched(Location folder, Collection<String> names) throws IOException {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (seen.add(Manifest.folderOf(name)) && isTouched(folderOf(folder.resolve(name)))) {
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

  List<Location> aliasesOf(Location location) throws IOException {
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

  /** A manifest's word, under the first of the file's names that has one. */
  @Nullable Listed listingOf(Location file) throws IOException {
    for (Location alias : aliasesOf(file)) {
      List<Listed> found = listings.get(alias);
      if (found != null) {
        return found.getLast();
      }
    }
    return null;
  }

  /** Whether the file is the empty bitmap of a group that its folder no longer has. */
  boolean hasVanished(Search.Found file) throws IOException {
    if (listingOf(file.location()) == null) {
      for (Location alias : aliasesOf(file.location())) {
        if (withManifests.contains(alias.parent())
            && VanishedGroups.isEmptyBitmap(alias.name(), file.status())) {
          return true;
        }
      }
    }
    return false;
  }

  /** The names, relative to the search's PATH, of the files that manifests put below it. */
  List<String> namesBelow(Search search) {
    return namesBelow.getOrDefault(search, List.of());
  }

  /** Those of the jobs that were found. */
  Set<String> commands() {
    return jobs.stream().map(placed -> placed.manifest.job().command()).collect(Collectors.toSet());
  }

  private boolean hasManifestIn(Search search) {
    return search.folders.keySet().stream().anyMatch(outputFolders::contains);
  }

  /**
   * Refuses a job that is unfinished or lacks a part, and a touched folder that lacks a file or has
   * one twice.
   *
   * @param part a writer that passes on only its own part needs no other
   */
  void checkWhole(Part part) throws IOException {
    for (Unfinished run : unfinished) {
      // Whoever reads nothing but forgotten folders expects them to be filled again.
      if (listings.isEmpty() || !run.isShutOut()) {
        throw run.refusal();
      }
    }
    Map<Location, List<Manifest>> byFolder = new LinkedHashMap<>();
    for (Placed placed : jobs) {
      byFolder.computeIfAbsent(placed.folder, _ -> new ArrayList<>()).add(placed.manifest);
    }
    Parts.checkAllThere(byFolder, heads.keySet(), part);
    for (var head : heads.entrySet()) {
      Location folder = head.getKey().location();
      if (head.getValue().number() > 0 && outputFolders.contains(folder)) {
        AgainstTheLog.check(
            head.getKey(), head.getValue(), byFolder.getOrDefault(folder, List.of()));
      }
    }

    for (var folder : byFolder.entrySet()) {
      checkFiles(folder.getKey(), folder.getValue());
      if (trees.containsKey(folder.getKey())) {
        checkFoldersBelow(folder.getKey(), folder.getValue(), List.of());
      }
    }
  }

  /**
   * A copy that was cut short lacks them, and {@code forget} leaves a log in each. Only those count
   * that the patterns, if any, admit.
   */
  void checkFoldersBelow(Location top, List<Manifest> manifests, List<NamePattern> wanted)
      throws IOException {
    Set<String> seen = new HashSet<>();
    for (Manifest manifest : manifests) {
      if (manifest.place() instanceof Manifest.Revised place) {
        for (String withSlash : place.folders()) {
          String name = withSlash.substring(0, withSlash.length() - 1);
          Location below = top.resolve(name);
          if (seen.add(name)
              && NamePattern.agree(wanted, withSlash)
              && !outputFolders.contains(realFolder(below))
              && new OutputFolder(below).lastNumber() == 0) {
            throw missing(top, name);
          }
        }
      }
    }
  }

  private static PermacodeException missing(Location folder, String name) throws IOException {
    Location gone = folder.resolve(name);
    while (Objects.requireNonNull(gone.parent()).status() == null) {
      gone = gone.parent();
    }
    return incomplete(
        folder,
        "%s is missing (if it was deleted on purpose, run: permacode forget %s)"
            .formatted(name, gone));
  }

  private void checkFiles(Location folder, List<Manifest> manifests) throws IOException {
    Map<String, Long> sizes = new TreeMap<>();
    for (Manifest manifest : manifests) {
      for (var file : manifest.files().entrySet()) {
        if (isTouched(folderOf(folder.resolve(file.getKey())))) {
          sizes.put(file.getKey(), file.getValue().bytes());
        }
      }
    }
    Map<String, Location.Status> found = folder.statuses(sizes.keySet());
    for (var file : sizes.entrySet()) {
      checkFile(folder, file.getKey(), file.getValue(), found.get(file.getKey()));
    }
  }

  private void checkFile(Location folder, String name, long bytes, Location.@Nullable Status status)
      throws IOException {
    Location file = folder.resolve(name);
    if (listings.getOrDefault(entryOf(file), List.of()).size() > 1) {
      throw incomplete(
          folder, name + " is in two manifests, so one job's file has replaced another's");
    }
    if (status == null) {
      throw missing(folder, name);
    } else if (status.sizeBytes() != bytes) {
      throw changed(folder, name);
    }
  }

  /**
   * For a reader of codes. It refuses the empty folder that another program's failed write leaves.
   */
  void checkNoneAborted(Search search, boolean hasFiles) {
    if (!hasFiles && !search.folders.isEmpty() && !hasManifestIn(search)) {
      throw incomplete(search.path, "there are no input files in it, and no manifest");
    }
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

  static PermacodeException incomplete(Location folder, String reason) {
    return PermacodeException.invalid(
        "%s is incomplete: %s. Run the command that writes it again, or take what is there with --allow-incomplete."
            .formatted(folder, reason));
  }
}
