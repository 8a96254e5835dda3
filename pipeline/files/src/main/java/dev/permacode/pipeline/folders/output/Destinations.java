package dev.permacode.pipeline.folders.output;

import static java.util.stream.Collectors.toSet;

import dev.permacode.formats.Source;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.folders.input.FileNames;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A plan's files, sorted into their folders, under the names that the run's revision gives them.
 */
final class Destinations {
  /**
   * One folder at or below DIR.
   *
   * @param below such as {@code day=1/}, or empty for DIR
   * @param files the run's own there: each one's position in the plan, by its name
   * @param isWrittenTo whether any part of the job is known to have a file for it
   */
  record Folder(
      OutputFolder folder, String below, Map<String, Integer> files, boolean isWrittenTo) {
    int depth() {
      return depthOf(below);
    }
  }

  static int depthOf(String below) {
    return (int) below.chars().filter(character -> character == '/').count();
  }

  private final Location top;
  private final OutputPlan plan;
  private final Job job;
  private final boolean retiresNames;
  private final Set<Location> inputs;
  private final List<String> names;
  private final Map<String, Map<String, Integer>> byFolder = new TreeMap<>();
  private final Set<String> foldersOfJob;

  Destinations(Location top, OutputRequest request, OutputPlan plan, Set<Location> inputs)
      throws IOException {
    this.top = top;
    retiresNames = request.sumsUp() && !top.publishesByRenaming();

    this.plan = plan;
    this.inputs = inputs;
    job =
        plan.job().id().isEmpty() && !request.sumsUp()
            ? plan.job().withId(request.revision().loadId())
            : plan.job();
    Set<String> retired = retiredAmong(plan.namesOfJob().collect(toSet()));
    names =
        plan.files().stream()
            .map(file -> file.name().substring(Manifest.folderOf(file.name()).length()))
            .map(
                name ->
                    (request.sumsUp() && !retired.contains(name)) || keepsName(name)
                        ? name
                        : request.revision().nameFor(name))
            .toList();
    for (int index = 0; index < names.size(); index++) {
      byFolder.computeIfAbsent(belowOf(index), _ -> new TreeMap<>()).put(names.get(index), index);
    }
    foldersOfJob =
        Stream.concat(plan.namesOfJob().map(Manifest::folderOf), request.foldersOfParts().stream())
            .collect(toSet());
  }

  /** A bitmap's name is its group, so no revision may change it. */
  static boolean keepsName(String name) {
    return BitmapFormat.of(name) != null;
  }

  /**
   * Whether a name of a table or an export is never used again once it has been deleted. That is so
   * in an object store, which has no {@link Bins} to stop a deletion that has stalled.
   */
  boolean retiresNames() {
    return retiresNames;
  }

  /** Those of the names that {@link #retiresNames} rules out in DIR. */
  Set<String> retiredAmong(Set<String> wanted) throws IOException {
    Set<String> changeable =
        wanted.stream().filter(name -> retiresNames && !keepsName(name)).collect(toSet());
    return changeable.isEmpty()
        ? Set.of()
        : Set.copyOf(new OutputFolder(top).retiredAmong(changeable));
  }

  long listing() {
    return plan.listing();
  }

  Job job() {
    return job;
  }

  String nameOf(int file) {
    return names.get(file);
  }

  String belowOf(int file) {
    return Manifest.folderOf(plan.files().get(file).name());
  }

  /** Of the folders that the run has files for. */
  Set<String> belows() {
    return byFolder.keySet();
  }

  /** Whether any part of the job is known to have a file at or below that folder. */
  boolean reaches(String below) {
    return foldersOfJob.stream().anyMatch(folder -> folder.startsWith(below));
  }

  /** How many files the run has for each folder. */
  Map<OutputFolder, Integer> counts() {
    Map<OutputFolder, Integer> counts = new HashMap<>();
    byFolder.forEach((below, files) -> counts.put(folderAt(top, below), files.size()));
    return counts;
  }

  Folder at(String below) {
    return new Folder(
        folderAt(top, below),
        below,
        byFolder.getOrDefault(below, Map.of()),
        foldersOfJob.contains(below));
  }

  static OutputFolder folderAt(Location top, String below) {
    return new OutputFolder(
        below.isEmpty() ? top : top.resolve(below.substring(0, below.length() - 1)));
  }

  /** Null if the run has no file of that name, or makes it of more than one input. */
  Manifest.@Nullable Input inputOf(Folder folder, String name) {
    Integer index = folder.files.get(name);
    return index == null
        ? null
        : plan.fingerprintOf(index)
            .map(input -> Manifest.Input.of(input, input.ofContent()))
            .orElse(null);
  }

  /** The one input of that file, if it has just one. */
  Optional<Source> sourceOf(int file) {
    return plan.fingerprintOf(file).map(input -> input.file().source());
  }

  int fileCount() {
    return names.size();
  }

  boolean isInput(Location file) throws IOException {
    return !inputs.isEmpty() && inputs.contains(file.real());
  }

  /** Fails if any file could not be written where it is to go. */
  void checkWritable() throws IOException {
    for (String below : belows()) {
      Location folder = folderAt(top, below).location();
      String above = Manifest.folderOf(below.substring(0, Math.max(0, below.length() - 1)));
      if (!below.isEmpty() && byFolder.getOrDefault(above, Map.of()).containsKey(folder.name())) {
        throw new FileAlreadyExistsException(folder.toString());
      }
      folder.resolve(OutputFolder.RECORDS).checkWritable();
    }
  }

  /** Those below the folder that have records, other than hidden ones and those behind a link. */
  static Set<String> outputFoldersBelow(Location top) throws IOException {
    return outputFoldersBelow(top, inner -> inner.real().equals(inner));
  }

  /** The same as readers find them, through links too. */
  static Set<String> outputFoldersReachedFrom(Location top) throws IOException {
    Location real = top.real();
    Set<Location> followed = new HashSet<>(Set.of(real));
    return outputFoldersBelow(
        top,
        inner ->
            inner.real().equals(inner)
                || (real.nameOf(inner.real()).isEmpty() && followed.add(inner.real())));
  }

  @FunctionalInterface
  private interface Entered {
    boolean test(Location folder) throws IOException;
  }

  private static Set<String> outputFoldersBelow(Location top, Entered entered) throws IOException {
    Set<String> found = new TreeSet<>();
    addOutputFolders(top.real(), "", entered, found);
    found.remove("");
    return found;
  }

  private static void addOutputFolders(
      Location folder, String below, Entered entered, Set<String> found) throws IOException {
    Map<String, Location.Status> entries;
    try {
      entries = folder.list("");
    } catch (AccessDeniedException notThisUsers) {
      // Such as lost+found. No reader of DIR gets past it either.
      return;
    }
    for (var entry : entries.entrySet()) {
      String name = entry.getKey();
      Location inner = folder.resolve(name);
      if (OutputFolder.isBookkeeping(name)) {
        found.add(below);
      } else if (entry.getValue().kind() == Location.Kind.FOLDER
          && FileNames.isPlainFolder(name)
          && entered.test(inner)) {
        addOutputFolders(inner.real(), below + name + "/", entered, found);
      }
    }
  }
}
