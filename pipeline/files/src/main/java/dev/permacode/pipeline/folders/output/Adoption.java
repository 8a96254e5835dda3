package dev.permacode.pipeline.folders.output;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.folders.input.Unfinished;
import dev.permacode.pipeline.folders.manifest.Claim;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Gives the folders that a release before revisions wrote their first log entries, and manifests of
 * their own. It touches no data, and what readers refused before, they still refuse.
 */
public final class Adoption {
  static final String COMMAND = "adopt";

  /**
   * What was done.
   *
   * @param revision the highest that any of the folders now has
   */
  public record Result(int folders, long revision) {}

  /** An earlier manifest, which lies in the folder {@code home} below DIR. */
  private record Found(String home, String fileName, Manifest manifest, Audience audience) {
    Manifest.Earlier place() {
      return (Manifest.Earlier) manifest.place();
    }

    /** The same for all parts of one job. */
    String jobKey() {
      return Job.digestOf(
          manifest.job().wholeKey(), manifest.job().column(), manifest.job().parts());
    }

    /** Its files, by their folders below its home, which is always among those. */
    Map<String, SortedMap<String, Manifest.Entry>> filesByFolder() {
      Map<String, SortedMap<String, Manifest.Entry>> folders = new TreeMap<>();
      folders.put("", new TreeMap<>());
      manifest
          .files()
          .forEach(
              (name, entry) -> {
                String below = Manifest.folderOf(name);
                folders
                    .computeIfAbsent(below, _ -> new TreeMap<>())
                    .put(name.substring(below.length()), entry);
              });
      return folders;
    }
  }

  /** What one earlier manifest has in one folder. */
  private record Share(
      Found of, String below, SortedMap<String, Manifest.Entry> files, Set<String> folders) {}

  private final Location top;
  private final LogWriter writer;
  private final List<Found> found = new ArrayList<>();

  /** By the folders' names below DIR, so that each comes after those above it. */
  private final TreeMap<String, List<Share>> shares = new TreeMap<>();

  /** The folders in which a tombstone refuses late runs. Revision 2 does that from now on. */
  private final Set<String> restated = new HashSet<>();

  /** The ids that have tombstones, by the folders that they share with others. */
  private final Map<String, Set<String>> restatedIds = new HashMap<>();

  /** The names of the files that those have lost, by their folders. */
  private final Map<String, Set<String>> withdrawn = new HashMap<>();

  /** The jobs that would have another's id in some folder. */
  private final Set<String> namesakes = new HashSet<>();

  private Adoption(Location top, Scheduler scheduler, boolean isSoleWriter) {
    writer = new LogWriter(scheduler, true, COMMAND, isSoleWriter);
    this.top = top;
  }

  /** Refuses a folder with no log, if it has an earlier release's manifests, claims or files. */
  static void checkNotNeeded(OutputFolder folder) throws IOException {
    if (!folder.earlierManifests().isEmpty() || !folder.claims().isEmpty()) {
      throw needed(folder.location());
    } else if (!folder.location().names().stream().allMatch(OutputFolder::isBookkeeping)) {
      checkNoneAbove(folder.location());
    }
  }

  /** Refuses a file or folder that is part of an earlier release's output further up. */
  static void checkNoneAbove(Location path) throws IOException {
    Location real = path.real();
    for (Location above = real.parent(); above != null; above = above.parent()) {
      String below = above.nameOf(real).orElseThrow() + "/";
      try {
        if (new OutputFolder(above)
            .earlierManifests().values().stream()
                .flatMap(Adoption::namesIn)
                .anyMatch(name -> (name + "/").startsWith(below))) {
          throw needed(above);
        }
      } catch (AccessDeniedException notThisUsers) {
        // Such as a home that can only be passed through.
      }
    }
  }

  private static Stream<String> namesIn(Manifest earlier) {
    return Stream.concat(
        earlier.files().keySet().stream(),
        ((Manifest.Earlier) earlier.place()).withdrawnFiles().stream());
  }

  private static PermacodeException needed(Location folder) {
    return Refusal.withNoGap(
        "%s was written by a release before revisions. Once none of that release's commands"
                .formatted(folder)
            + " writes to it any more, run: permacode adopt "
            + folder);
  }

  /** Of the folder and all below it. After a failure, running it again finishes it. */
  public static Result adopt(Location top, Scheduler scheduler, boolean isSoleWriter)
      throws IOException {
    if (!top.isFolder()) {
      throw PermacodeException.invalid(top + " is not a folder. Give an earlier command's --out.");
    }
    checkNoneAbove(top);
    return new Adoption(top, scheduler, isSoleWriter).run();
  }

  private Result run() throws IOException {
    Set<String> homes = Destinations.outputFoldersBelow(top);
    homes.add("");
    for (String home : homes) {
      read(home);
    }
    found.forEach(this::shareOut);
    found.forEach(this::noteTombstone);
    shares.values().forEach(this::findNamesakes);
    if (!found.isEmpty()) {
      recallNamesakes(homes);
    }
    int adopted = 0;
    for (String below : shares.descendingKeySet()) {
      adopted += convert(below) ? 1 : 0;
    }
    for (String home : homes) {
      OutputFolder folder = Destinations.folderAt(top, home);
      for (Claim passedOver : folder.claims()) {
        passedOver.deleteFrom(folder.location());
      }
    }
    return new Result(adopted, restated.isEmpty() && restatedIds.isEmpty() ? 1 : 2);
  }

  private void read(String home) throws IOException {
    OutputFolder folder = Destinations.folderAt(top, home);
    var _ = writer.settle(folder);
    for (Unfinished run : Unfinished.claimsIn(folder)) {
      throw PermacodeException.invalid(
          "%s can't be adopted yet: %s. Or finish it with the release that began it."
              .formatted(folder, run.reason()));
    }
    for (var manifest : folder.earlierManifests().entrySet()) {
      Audience audience = folder.location().resolve(manifest.getKey()).audience();
      found.add(new Found(home, manifest.getKey(), manifest.getValue(), audience));
    }
  }

  private void shareOut(Found each) {
    sharesIn(each.home);
    if (each.manifest.isTombstone() || (each.manifest.files().isEmpty() && isWithdrawn(each))) {
      return;
    }
    var folders = each.filesByFolder();
    Set<String> below = new TreeSet<>(folders.keySet());
    below.remove("");
    folders.forEach(
        (name, files) ->
            sharesIn(each.home + name)
                .add(new Share(each, name, files, name.isEmpty() ? below : Set.of())));
  }

  private List<Share> sharesIn(String below) {
    return shares.computeIfAbsent(below, _ -> new ArrayList<>());
  }

  /** Of a part with no files: whether the rest of its job has lost all of its own. */
  private boolean isWithdrawn(Found idle) {
    List<Manifest> parts =
        found.stream()
            .map(Found::manifest)
            .filter(other -> other.job().id().equals(idle.manifest.job().id()))
            .toList();
    return parts.stream().anyMatch(Manifest::isTombstone)
        && parts.stream().allMatch(part -> part.files().isEmpty());
  }

  /** One that doesn't say where its job had files speaks for its whole DIR. */
  private void noteTombstone(Found each) {
    if (!each.place().withdrawn()) {
      return;
    }
    Set<String> folders = new HashSet<>();
    for (String file : each.place().withdrawnFiles()) {
      String below = Manifest.folderOf(file);
      sharesIn(each.home + below);
      folders.add(each.home + below);
      withdrawn
          .computeIfAbsent(each.home + below, _ -> new TreeSet<>())
          .add(file.substring(below.length()));
    }
    if (isShared(each.home)) {
      // A floor would cover every id, so that all runs had to give revision 2, stragglers too.
      if (each.manifest.isTombstone() || folders.isEmpty()) {
        restatedIds.computeIfAbsent(each.home, _ -> new TreeSet<>()).add(each.place().id());
      }
      folders.stream().filter(below -> sharesIn(below).isEmpty()).forEach(restated::add);
    } else if (folders.isEmpty()) {
      shares.keySet().stream().filter(below -> below.startsWith(each.home)).forEach(restated::add);
    } else {
      restated.addAll(folders);
    }
  }

  private boolean isShared(String home) {
    return sharesIn(home).stream().map(share -> share.of.jobKey()).distinct().count() > 1;
  }

  private void findNamesakes(List<Share> inFolder) {
    Map<String, Set<String>> jobsById = new HashMap<>();
    for (Share share : inFolder) {
      jobsById.computeIfAbsent(share.of.place().id(), _ -> new HashSet<>()).add(share.of.jobKey());
    }
    jobsById.values().stream().filter(jobs -> jobs.size() > 1).forEach(namesakes::addAll);
  }

  /** An earlier try may have given a job its own id, and then deleted its namesake's manifest. */
  private void recallNamesakes(Set<String> homes) throws IOException {
    Set<String> given = new HashSet<>();
    for (String home : homes) {
      Destinations.folderAt(top, home).manifestsEver().forEach(name -> given.add(name.idDigest()));
    }
    found.stream()
        .map(Found::jobKey)
        .filter(key -> given.contains(new Revision(key, 1).idDigest()))
        .forEach(namesakes::add);
  }

  /** Returns false if the folder has been adopted, or written to, already. */
  private boolean convert(String below) throws IOException {
    OutputFolder folder = Destinations.folderAt(top, below);
    List<Found> own = found.stream().filter(each -> each.home.equals(below)).toList();
    OutputFolder.Head head = writer.settle(folder);
    Set<String> running = Notes.runsOf(folder.notes());
    // An earlier try's drafts may have expired.
    boolean isUnfinished =
        !head.state().lostManifests().isEmpty()
            && head.state().lostManifests().values().stream()
                .allMatch(lost -> lost.files().isEmpty() && !running.contains(lost.run()));
    if (head.number() > 0 && !isUnfinished) {
      // Another try may have overtaken this one.
      if (own.isEmpty() || folder.earlierManifests().isEmpty()) {
        return false;
      }
      throw PermacodeException.invalid(
          "%s has manifests from before revisions beside newer ones. Move %s and its files away."
              .formatted(folder, own.getFirst().fileName));
    }
    long revision = restated.contains(below) ? 2 : 1;
    Audience audience =
        Stream.concat(own.stream(), sharesIn(below).stream().map(Share::of))
            .map(Found::audience)
            .reduce(Audience.EVERYONE, Audience::and);
    folder.make(audience);
    writer.checkIsFenced(folder);
    LogEntry.State state = LogEntry.State.NEW.excusing(partsWithdrawnAmong(own));
    SortedMap<String, String> drafts = new TreeMap<>();
    Map<String, Set<String>> files = new TreeMap<>();
    Set<String> ids = new HashSet<>();
    Set<String> retired = new TreeSet<>(withdrawn.getOrDefault(below, Set.of()));
    for (Share share : sharesIn(below)) {
      String id = namesakes.contains(share.of.jobKey()) ? share.of.jobKey() : share.of.place().id();
      boolean isRestated = restatedIds.getOrDefault(share.of.home, Set.of()).contains(id);
      retired.removeAll(share.files.keySet());
      Manifest manifest =
          share.of.manifest.with(
              new Manifest.Revised(
                  new Revision(id, isRestated ? 2 : revision),
                  writer.run,
                  share.below,
                  share.folders),
              share.files);
      ManifestName name = manifest.name(!share.of.fileName.endsWith(".json"));
      drafts.put(name.toString(), writer.draft(folder, name, manifest, share.of.audience));
      files.put(name.toString(), share.files.keySet());
      state = state.having(manifest.origin());
      ids.add(id);
    }
    List<Revision> emptied = new ArrayList<>();
    restatedIds.getOrDefault(below, Set.of()).stream()
        .filter(id -> !ids.contains(id))
        .forEach(id -> emptied.add(new Revision(id, 2)));
    if (drafts.isEmpty()) {
      // Only an entry with a manifest may delete the tombstones.
      emptied.add(new Revision("", 1));
    }
    for (Revision each : emptied) {
      Manifest empty = Forgetting.emptyManifest(each, writer.run);
      drafts.put(
          empty.name(true).toString(), writer.draft(folder, empty.name(true), empty, audience));
    }
    if (ids.size() == 1 || revision > 1) {
      state = state.raisedTo(revision, ids.stream().findAny().filter(_ -> ids.size() == 1));
    }
    List<String> earlier = own.stream().map(Found::fileName).toList();
    LogEntry entry =
        new LogEntry(
            writer.run,
            state,
            List.copyOf(retired),
            List.of(),
            earlier,
            Map.of(),
            drafts,
            Optional.empty(),
            Optional.of(files));
    if (!writer.append(folder, head, entry, audience)) {
      writer.discardLooseDrafts();
      throw PermacodeException.invalid(
          "Another command is writing to %s. Run this again when it has ended.".formatted(folder));
    } else if (!Collections.disjoint(
        writer.settle(folder).state().lostManifests().keySet(), drafts.keySet())) {
      throw PermacodeException.invalid(
          "A manifest in %s was removed while it was being written. Run this again."
              .formatted(folder));
    }
    return true;
  }

  private List<String> partsWithdrawnAmong(List<Found> manifests) {
    return manifests.stream()
        .filter(each -> each.manifest.job().parts() > 1 && each.manifest.files().isEmpty())
        .filter(each -> each.manifest.isTombstone() ? each.place().finished() : isWithdrawn(each))
        .map(each -> each.manifest.job().partKey(each.manifest.job().part()))
        .toList();
  }
}
