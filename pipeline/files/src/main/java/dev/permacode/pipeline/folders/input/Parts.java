package dev.permacode.pipeline.folders.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks that a load of several parts has all of them, in whichever folders are read. */
final class Parts {
  private record Placed(Location folder, Manifest manifest) {}

  /** The manifests that lie in their parts' DIRs, by their jobs' keys. */
  private final Map<String, List<Placed>> loads = new TreeMap<>();

  private final Set<OutputFolder> folders;
  private final Map<Location, List<Manifest>> manifests;

  /** The folders whose logs excuse parts, by those parts' keys. */
  private @Nullable Map<String, OutputFolder> excused;

  private Parts(Map<Location, List<Manifest>> manifests, Set<OutputFolder> touched) {
    this.manifests = manifests;
    folders = new LinkedHashSet<>(touched);
  }

  /**
   * Refuses a load that lacks one.
   *
   * @param reader a writer that passes on only its own part needs no other
   */
  static void checkAllThere(
      Map<Location, List<Manifest>> manifests, Set<OutputFolder> touched, Part reader)
      throws IOException {
    Parts parts = new Parts(manifests, touched);
    Set<List<Object>> fetched = new HashSet<>();
    for (var inFolder : manifests.entrySet()) {
      for (Manifest manifest : inFolder.getValue()) {
        if (manifest.job().parts() == 1) {
          continue;
        }
        if (!(manifest.place() instanceof Manifest.Revised place) || place.below().isEmpty()) {
          parts.add(inFolder.getKey(), manifest);
        } else {
          Location top = topOf(inFolder.getKey(), place.below());
          if (!manifests.containsKey(top) && fetched.add(List.of(top, place.revision()))) {
            parts.addFrom(new OutputFolder(top), place.revision());
          }
        }
      }
    }
    for (List<Placed> load : parts.loads.values()) {
      parts.check(load, reader);
    }
    for (var inFolder : manifests.entrySet()) {
      parts.checkPartition(inFolder.getKey(), inFolder.getValue());
    }
  }

  /** A part publishes in its DIR first, and that manifest names the folders that follow. */
  private void checkPartition(Location folder, List<Manifest> found) {
    Set<ManifestName> names =
        found.stream()
            .filter(it -> it.place() instanceof Manifest.Revised)
            .map(it -> it.name(false))
            .collect(Collectors.toSet());
    Set<String> checked = new HashSet<>();
    for (Manifest manifest : found) {
      if (manifest.job().parts() > 1
          && manifest.place() instanceof Manifest.Revised place
          && checked.add(manifest.job().partKey(0))) {
        for (Placed part : loads.getOrDefault(manifest.job().partKey(0), List.of())) {
          if (part.manifest.place() instanceof Manifest.Revised home
              && home.revision().equals(place.revision())
              && home.folders().contains(place.below())
              && part.folder.equals(topOf(folder, place.below()))
              && !names.contains(part.manifest.name(false))) {
            throw Outputs.incomplete(folder, part.manifest.job() + " has not finished writing");
          }
        }
      }
    }
  }

  private static Location topOf(Location folder, String below) {
    Location top = folder;
    for (int up = below.split("/").length; up > 0; up--) {
      top = Objects.requireNonNullElse(top.parent(), top);
    }
    return top;
  }

  private void add(Location folder, Manifest manifest) {
    Job job = manifest.job();
    loads.computeIfAbsent(job.partKey(0), _ -> new ArrayList<>()).add(new Placed(folder, manifest));
  }

  /** Every part has a manifest in its DIR, and only some in each folder below. */
  private void addFrom(OutputFolder top, Revision revision) throws IOException {
    folders.add(top);
    for (ManifestName name : top.manifestNames(revision.idDigest())) {
      // Adoption may have given a restated partition a higher revision than its DIR.
      if (name.revision() <= revision.number()) {
        add(top.location(), top.read(name));
      }
    }
  }

  private void check(List<Placed> load, Part reader) throws IOException {
    List<Placed> standing = load.stream().filter(each -> !each.manifest.isTombstone()).toList();
    boolean isWithdrawn =
        standing.size() < load.size()
            && standing.stream().allMatch(each -> each.manifest.files().isEmpty());
    if (isWithdrawn) {
      return;
    }
    Placed first = standing.getFirst();
    Job job = first.manifest.job();
    Set<Integer> finished = new HashSet<>();
    for (Placed each : load) {
      if (!(each.manifest.place() instanceof Manifest.Earlier place) || place.finished()) {
        finished.add(each.manifest.job().part());
      }
      if (!each.manifest.isTombstone() && each.manifest.listing() != first.manifest.listing()) {
        throw Outputs.incomplete(
            each.folder, each.manifest.job() + " shared out other files than another part did");
      }
    }
    if (reader.count() == job.parts() && finished.equals(Set.of(reader.index()))) {
      return;
    }
    for (int part = 0; part < job.parts(); part++) {
      if (finished.contains(part)) {
        continue;
      }
      OutputFolder excuser = excused().get(job.partKey(part));
      if (excuser != null) {
        checkNotSharedOutAfresh(standing, excuser);
      } else {
        throw Outputs.incomplete(
            first.folder,
            job.describe(part)
                + " is not in it (if its folder was deleted on purpose, run: permacode forget"
                + " FOLDER --id %s)".formatted(job.id()));
      }
    }
  }

  /**
   * One part's folder may be restated alone. But a restatement in several parts, or one that has
   * the input of a part that is left, has taken the place of the whole load.
   */
  private void checkNotSharedOutAfresh(List<Placed> left, OutputFolder restated)
      throws IOException {
    if (!(left.getFirst().manifest.place() instanceof Manifest.Revised old)) {
      return;
    }
    for (Manifest newer : manifests.getOrDefault(restated.location(), List.of())) {
      if (newer.place() instanceof Manifest.Revised place
          && place.revision().number() > old.revision().number()
          && (place.revision().id().equals(old.revision().id())
              || restated.head().state().owner().equals(Optional.of(place.revision().id())))) {
        Set<String> inputs = inputsOf(new Placed(restated.location(), newer));
        for (Placed part : left) {
          Set<String> own = inputsOf(part);
          boolean isShare = part.manifest.listing() != 0;
          if (!own.isEmpty()
              && (newer.job().parts() > 1 || (isShare && !Collections.disjoint(own, inputs)))) {
            throw PermacodeException.invalid(
                "%s still holds %s, though revision %d in %s has taken that load's place."
                        .formatted(
                            part.folder, part.manifest.job(), place.revision().number(), restated)
                    + " Delete that part's output, or take it too with --allow-incomplete.");
          }
        }
      }
    }
  }

  /** The paths that one part's files were made from, in its DIR and below. */
  private Set<String> inputsOf(Placed part) {
    Set<String> inputs = new HashSet<>();
    List<Manifest> all = new ArrayList<>(List.of(part.manifest));
    for (String below : part.manifest.revised().folders()) {
      all.addAll(manifests.getOrDefault(part.folder.resolve(below), List.of()));
    }
    for (Manifest each : all) {
      if (each.job().equals(part.manifest.job())) {
        each.files()
            .keySet()
            .forEach(name -> inputs.add(each.inputOf(name).map(Manifest.Input::path).orElse(name)));
      }
    }
    return inputs;
  }

  private Map<String, OutputFolder> excused() throws IOException {
    if (excused == null) {
      excused = new HashMap<>();
      for (OutputFolder folder : folders) {
        for (String part : folder.head().state().excusedParts()) {
          excused.put(part, folder);
        }
      }
    }
    return excused;
  }
}
