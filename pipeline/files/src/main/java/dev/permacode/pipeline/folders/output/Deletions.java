package dev.permacode.pipeline.folders.output;

import static java.util.stream.Collectors.toSet;

import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.folders.input.FileNames;
import dev.permacode.pipeline.folders.input.Floors;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records what a user has deleted, so that readers don't miss it and no late run brings it back.
 */
final class Deletions {
  /**
   * What has gone from one folder.
   *
   * @param lost the manifests that have gone with their files
   * @param isAll whether more may have gone than is known, so that the folder's revision must end
   */
  private record Gone(
      Map<ManifestName, Manifest> manifests, Set<String> files, Set<String> lost, boolean isAll) {}

  private final LogWriter writer;

  Deletions(LogWriter writer) {
    this.writer = writer;
  }

  /** Of those at or below the path. Returns how many it found. */
  int forget(Location path) throws IOException {
    Location real = path.real();
    Adoption.checkNoneAbove(real);
    Set<Location> folders = new LinkedHashSet<>();
    if (real.isFolder()) {
      folders.add(real);
      for (String below : Destinations.outputFoldersBelow(real)) {
        folders.add(Destinations.folderAt(real, below).location());
      }
    }
    Map<Location, Long> partitions = partitionsAtOrBelow(real, folders);
    folders.addAll(partitions.keySet());
    Floors floors = new Floors();
    int forgotten = 0;
    int itself = 0;
    Location parent = real.parent();
    if (!real.isFolder() && parent != null && hasHad(new OutputFolder(parent), real.name())) {
      forgotten += forgetIn(new OutputFolder(parent), real.name(), 0);
    } else if (real.isFolder()
        ? isToBeClosed(real)
        : !partitions.containsKey(real) && mayHaveBeenAnOutput(real)) {
      // It may have held more than its records and the partitions that are named above tell.
      itself =
          close(
              new OutputFolder(real),
              leastRevision(real, partitions.getOrDefault(real, 1L), floors));
    }
    for (Location folder : folders) {
      Long named = partitions.get(folder);
      long revision = named == null ? 0 : leastRevision(folder, named, floors);
      forgotten += forgetIn(new OutputFolder(folder), null, revision);
    }
    return Math.max(forgotten, itself);
  }

  private static boolean isToBeClosed(Location folder) throws IOException {
    return holdsNothing(folder) && !Forgetting.hasOnlyBeenBegun(folder);
  }

  /** Whether there is no file or manifest at or below the folder, whatever its logs say. */
  private static boolean holdsNothing(Location folder) throws IOException {
    for (var entry : folder.list("").entrySet()) {
      Location inner = folder.resolve(entry.getKey());
      boolean isNothing =
          entry.getValue().kind() == Location.Kind.FOLDER
              ? inner.name().equals(OutputFolder.RECORDS)
                  || (inner.real().equals(inner) && holdsNothing(inner))
              : !FileNames.isPlain(inner.name()) && !ManifestName.isManifest(inner.name());
      if (!isNothing) {
        return false;
      }
    }
    return true;
  }

  /** Returns how many files it was known to have had, or 1. A closed one gives 0. */
  private int close(OutputFolder folder, long revision) throws IOException {
    int files = forgetIn(folder, null, revision);
    if (folder.head().state().isClosed() || !holdsNothing(folder.location())) {
      return files;
    }
    writer.change(
        folder,
        Audience.EVERYONE,
        head -> {
          long highest = Math.max(revision, FolderChange.highestRevision(folder, head, ""));
          highest = Math.max(highest, folder.highestRevisionEver(""));
          return LogEntry.setting(
              writer.run, head.state().raisedTo(highest + 1, Optional.empty()).withClosed(true));
        });
    return Math.max(1, files);
  }

  /** What lay below a restated folder had its revision. A floor that forget set has no owner. */
  private static long leastRevision(Location folder, long known, Floors floors) throws IOException {
    return floors.above(folder).stream()
        .filter(above -> above.state().owner().isPresent())
        .mapToLong(above -> above.state().floor())
        .reduce(known, Math::max);
  }

  private static boolean hasHad(OutputFolder folder, String file) throws IOException {
    LogEntry last = folder.head().entry();
    return last.files().containsKey(file)
        || last.state().hasLost(file)
        || namesIn(folder.manifests("")).anyMatch(file::equals);
  }

  /** Nothing above a folder that was its own DIR names it. But it has others beside it. */
  private static boolean mayHaveBeenAnOutput(Location gone) throws IOException {
    Location parent = gone.parent();
    return parent != null
        && gone.status() == null
        && !FileNames.hasKnownEnding(gone.name())
        && !isPattern(gone)
        && !isRetired(gone)
        && (new OutputFolder(parent).hasRecords()
            || !Destinations.outputFoldersBelow(parent).isEmpty());
  }

  /** A shell passes one on as it is once its matches have been deleted. */
  static boolean isPattern(Location gone) throws IOException {
    Location parent = gone.parent();
    return gone.status() == null
        && (gone.name().matches("(?s).*[*?\\[].*") || (parent != null && isPattern(parent)));
  }

  /** Whether it is not there, or has nothing but empty folders. */
  static boolean isEmptied(Location path) throws IOException {
    if (!path.isFolder()) {
      return path.status() == null;
    }
    Location real = path.real();
    for (String name : real.names()) {
      Location inner = real.resolve(name);
      if (!inner.real().equals(inner) || !isEmptied(inner)) {
        return false;
      }
    }
    return true;
  }

  /** Whether it is a file that no run may write again. */
  static boolean isRetired(Location path) throws IOException {
    Location parent = path.real().parent();
    return parent != null
        && path.status() == null
        && !new OutputFolder(parent).retiredAmong(Set.of(path.name())).isEmpty();
  }

  /** The folders that a DIR's manifests name, each with the highest revision of those. */
  private static Map<Location, Long> partitionsAtOrBelow(Location path, Set<Location> inner)
      throws IOException {
    Set<Location> tops = new LinkedHashSet<>(inner);
    Stream.iterate(path.parent(), Objects::nonNull, Location::parent).forEach(tops::add);
    Map<Location, Long> partitions = new LinkedHashMap<>();
    for (Location top : tops) {
      OutputFolder folder = new OutputFolder(top);
      for (ManifestName name :
          folder.hasRecords() ? folder.manifestNames("") : List.<ManifestName>of()) {
        for (String below : folder.read(name).revised().folders()) {
          Location partition = Destinations.folderAt(top, below).location();
          if (partition.equals(path) || path.nameOf(partition).isPresent()) {
            partitions.merge(partition, name.revision(), Math::max);
          }
        }
      }
    }
    return partitions;
  }

  /** The revision above is that of the DIR that it is a partition of, or else 0. */
  private int forgetIn(OutputFolder folder, @Nullable String file, long revisionAbove)
      throws IOException {
    OutputFolder.Head first = writer.settle(folder);
    if (first.number() == 0 || !first.state().lostManifests().isEmpty()) {
      Adoption.checkNotNeeded(folder);
    }
    Gone gone = goneFrom(folder, first, file, revisionAbove);
    if (gone.files.isEmpty() && gone.lost.isEmpty() && !gone.isAll) {
      return 0;
    }
    Audience audience = Audience.EVERYONE;
    for (ManifestName name : gone.manifests.keySet()) {
      audience = audience.and(folder.location().resolve(name.toString()).audience());
    }
    Audience readers = audience;
    writer.change(
        folder,
        readers,
        head ->
            entryFor(
                folder, head, goneFrom(folder, head, file, revisionAbove), revisionAbove, readers));
    writer.discardLooseDrafts();
    return Math.max(1, gone.files.size());
  }

  /** Of that one file, or with none, of all. */
  private static Gone goneFrom(
      OutputFolder folder, OutputFolder.Head head, @Nullable String file, long revisionAbove)
      throws IOException {
    LogEntry.State state = head.state();
    Set<String> running = Notes.runsOf(folder.notes());
    Map<ManifestName, Manifest> all = folder.manifests("");
    Set<String> files =
        Published.absent(
            folder.location(),
            namesIn(all).filter(name -> file == null || file.equals(name)).collect(toSet()));
    if (file == null && !all.isEmpty()) {
      files = new TreeSet<>(files);
      files.addAll(goneWithTheirManifests(folder, state, all.keySet()));
    }
    Set<String> lost = new TreeSet<>();
    for (var each : state.lostManifests().entrySet()) {
      Set<String> names = each.getValue().files();
      if (!running.contains(each.getValue().run())
          && (file == null || names.equals(Set.of(file)))
          && Published.absent(folder.location(), names).equals(names)) {
        lost.add(each.getKey());
        files.addAll(names);
      }
    }
    // A partition that its run has yet to publish has no manifest either, but it has a note.
    boolean isAll =
        all.isEmpty()
            ? running.isEmpty()
                && (!lost.isEmpty()
                    || (revisionAbove > 0
                        && (state.floor() <= revisionAbove || isLeftOpen(folder, state))))
                && NameOwners.dataIn(folder).isEmpty()
            : revisionAbove > 0
                && !files.isEmpty()
                && namesIn(all).allMatch(files::contains)
                && awaitsAPart(folder, all.values());
    return new Gone(all, files, lost, file == null && isAll);
  }

  /**
   * The names to retire for hours that have expired with their manifests, beside later hours. Where
   * the log doesn't name an hour's files, its id's whole revision is retired.
   */
  private static Set<String> goneWithTheirManifests(
      OutputFolder folder, LogEntry.State state, Set<ManifestName> present) throws IOException {
    Set<String> names = new TreeSet<>();
    Set<String> unlogged = folder.adoptedWithoutFiles();
    Set<String> revisions = new TreeSet<>();
    folder
        .filesByLog()
        .forEach(
            (manifest, files) -> {
              ManifestName name = ManifestName.parse(manifest);
              if (name != null && name.revision() >= state.floor() && !present.contains(name)) {
                names.addAll(files);
                if (unlogged.contains(manifest)) {
                  revisions.add(ManifestName.retirementOf(name.idDigest(), name.revision()));
                }
              }
            });
    names.removeIf(name -> OutputFolder.isBookkeeping(name) || state.hasLost(name));
    names.addAll(revisions);
    folder.retiredAmong(names).forEach(names::remove);
    return Published.absent(folder.location(), names);
  }

  /** As the {@code forget} of 0.5.0 left it. */
  private static boolean isLeftOpen(OutputFolder folder, LogEntry.State state) throws IOException {
    return state.forgotten().isEmpty() && !folder.hasEverHad("");
  }

  /** A part that was killed may have more files for the partition. */
  private static boolean awaitsAPart(OutputFolder folder, Collection<Manifest> manifests)
      throws IOException {
    for (Manifest manifest : manifests) {
      Manifest.Revised place = manifest.revised();
      if (manifest.job().parts() > 1
          && folder.above(Destinations.depthOf(place.below())).notes().stream()
              .anyMatch(note -> note.idDigest().equals(place.revision().idDigest()))) {
        return true;
      }
    }
    return false;
  }

  private LogEntry entryFor(
      OutputFolder folder, OutputFolder.Head head, Gone gone, long revisionAbove, Audience audience)
      throws IOException {
    SortedMap<String, String> drafts = new TreeMap<>();
    for (var each : gone.manifests.entrySet()) {
      Manifest manifest = each.getValue();
      SortedMap<String, Manifest.Entry> left = new TreeMap<>(manifest.files());
      if (left.keySet().removeAll(gone.files)) {
        Manifest amended = manifest.with(manifest.place(), left);
        drafts.put(
            each.getKey().toString(), writer.draft(folder, each.getKey(), amended, audience));
      }
    }
    LogEntry.State state = head.state().withoutLost(gone.lost);
    if (gone.isAll) {
      long highest = Math.max(revisionAbove, FolderChange.highestRevision(folder, head, ""));
      if (gone.manifests.isEmpty()) {
        long ever = folder.highestRevisionEver("");
        highest = Math.max(highest, ever);
        state = state.withClosed(state.isClosed() || ever == 0 || !folder.hasWholeLog());
      }
      state = state.raisedTo(highest + 1, Optional.empty());
    }
    if (isEmptiedBy(gone, folder, state)) {
      state = state.withClosed(true);
    }
    return new LogEntry(
        writer.run,
        state,
        List.copyOf(gone.files),
        List.of(),
        List.of(),
        Map.of(),
        drafts,
        Optional.empty(),
        Optional.empty());
  }

  /**
   * Whether the folder must be closed. No floor stops a retry of {@code bitmap} or {@code export},
   * which takes the next revision, and once the manifests have gone any command may have written
   * it.
   */
  private static boolean isEmptiedBy(Gone gone, OutputFolder folder, LogEntry.State state)
      throws IOException {
    boolean mayBeASum =
        gone.manifests.isEmpty()
            ? state.lostManifests().isEmpty()
                && (state.isSummedUp() || holdsNothing(folder.location()))
            : gone.manifests.values().stream().allMatch(it -> Job.sumsUp(it.job().command()));
    return mayBeASum
        && (gone.isAll || !gone.files.isEmpty())
        && namesIn(gone.manifests).allMatch(gone.files::contains);
  }

  private static Stream<String> namesIn(Map<ManifestName, Manifest> manifests) {
    return manifests.values().stream().flatMap(manifest -> manifest.files().keySet().stream());
  }
}
