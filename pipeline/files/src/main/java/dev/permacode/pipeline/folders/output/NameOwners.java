package dev.permacode.pipeline.folders.output;

import static dev.permacode.pipeline.folders.output.OutputRequest.Option.OVERWRITE;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.folders.input.FileNames;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.pipeline.folders.manifest.VanishedGroups;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Whose the names in a folder are. A name belongs to one id, with or without a revision in it. */
final class NameOwners {
  private final OutputRequest request;
  private final Destinations destinations;
  private final Destinations.Folder target;
  private final OutputFolder folder;
  private final LogEntry.State state;
  private @Nullable Map<String, Manifest> writers;
  private @Nullable Set<String> inFolder;

  NameOwners(
      OutputRequest request,
      Destinations destinations,
      Destinations.Folder target,
      LogEntry.State state) {
    this.request = request;
    this.destinations = destinations;
    this.target = target;
    this.state = state;
    folder = target.folder();
  }

  /**
   * Refuses to write over a file that is not the run's to replace. Returns those of its names that
   * are taken.
   */
  Set<String> checkFree(Set<String> replaced) throws IOException {
    Map<String, Location.Status> found = folder.location().statuses(target.files().keySet());
    for (var each : new TreeMap<>(found).entrySet()) {
      String name = each.getKey();
      Location file = folder.location().resolve(name);
      if (each.getValue().kind() == Location.Kind.FOLDER) {
        throw Refusal.of(file + " exists already, as a folder. Choose another --out.");
      } else if (!replaced.contains(name)) {
        checkIsNobodys(name, name);
        if (!request.has(OVERWRITE) && !VanishedGroups.isEmptyBitmap(name, each.getValue())) {
          throw Refusal.of(
              file + " exists already. Choose another --out, or replace it with --overwrite.");
        }
      }
    }
    for (String name : target.files().keySet()) {
      // Its run's retry will write it, though it is not there yet.
      if (state.hasLost(name) && !replaced.contains(name)) {
        checkIsNobodys(name, name);
      }
    }
    return found.keySet();
  }

  /** Refuses a new name that another id has at another revision. */
  void checkNoNamesake(Set<String> replaced) throws IOException {
    Map<String, String> added = new HashMap<>();
    target.files().keySet().forEach(name -> added.put(Revision.nameBefore(name), name));
    replaced.forEach(name -> added.remove(Revision.nameBefore(name)));
    for (String other : added.isEmpty() ? Set.<String>of() : inFolder()) {
      String own = added.get(Revision.nameBefore(other));
      if (own != null) {
        checkIsNobodys(other, own);
      }
    }
  }

  /** The empty bitmaps that no manifest lists. */
  Set<String> vanishedGroups() throws IOException {
    Set<String> empty = new TreeSet<>();
    for (var file : folder.location().list("").entrySet()) {
      if (VanishedGroups.isEmptyBitmap(file.getKey(), file.getValue())
          && !writers().containsKey(file.getKey())) {
        empty.add(file.getKey());
      }
    }
    return empty;
  }

  Set<String> inFolder() throws IOException {
    if (inFolder == null) {
      inFolder = folder.location().names();
    }
    return inFolder;
  }

  private void checkIsNobodys(String name, String own) throws IOException {
    Location file = folder.location().resolve(name);
    Manifest writer = writers().get(name);
    if (writer != null) {
      throw belongsTo(writer, name, own);
    } else if (state.hasLost(name)) {
      throw Refusal.of(
          file
              + " belongs to a run that did not finish. Give the input another name, or choose another --out.");
    }
  }

  private PermacodeException belongsTo(Manifest writer, String name, String own) {
    String id = writer.revised().revision().id();
    String message =
        "%s belongs to %s. Give the input another name, or choose another --out."
                .formatted(folder.location().resolve(name), writer.job())
            + (id.isEmpty() || id.equals(request.revision().id())
                ? ""
                : " To restate that file, give --append, --id %s and a higher --revision."
                    .formatted(id));
    Manifest.Input input = destinations.inputOf(target, own);
    boolean isThere =
        writer.job().id().equals(request.revision().id())
            || (input != null
                && writer
                    .inputOf(name)
                    .filter(it -> it.fingerprint().equals(input.fingerprint()))
                    .isPresent());
    return isThere ? Refusal.withNoGap(message) : Refusal.of(message);
  }

  /** Of other programs. It passes over the names that are given. */
  Set<String> strangersBeside(Set<String> replaced) throws IOException {
    Set<String> strangers = dataIn(folder);
    strangers.removeAll(replaced);
    strangers.removeAll(target.files().keySet());
    strangers.removeAll(strangers.isEmpty() ? Set.of() : writers().keySet());
    strangers.removeAll(strangers.isEmpty() ? Set.of() : vanishedGroups());
    return strangers;
  }

  /** The files directly in it that other programs would read. */
  static Set<String> dataIn(OutputFolder folder) throws IOException {
    Set<String> names = new TreeSet<>();
    folder
        .location()
        .list("")
        .forEach(
            (name, status) -> {
              if (status.kind() != Location.Kind.FOLDER
                  && FileNames.isPlain(name)
                  && FileNames.hasKnownEnding(name)) {
                names.add(name);
              }
            });
    return names;
  }

  /** By the files' names. It opens every manifest, so it is asked only where something is amiss. */
  private Map<String, Manifest> writers() throws IOException {
    if (writers == null) {
      Map<String, Manifest> found = new HashMap<>();
      for (Manifest manifest : folder.manifests("").values()) {
        manifest.files().keySet().forEach(file -> found.put(file, manifest));
      }
      writers = found;
    }
    return writers;
  }
}
