package dev.permacode.pipeline.folders.output;

import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tells by names alone that a run can add no rows to its output. */
public final class Replays {
  private Replays() {}

  /** Whether its id, revision and part have a manifest in DIR. */
  public static boolean hasFinished(Location top, OutputRequest request) throws IOException {
    Revision revision = request.revision();
    return new OutputFolder(top)
        .manifestNames(revision.idDigest()).stream()
            .anyMatch(
                name -> name.revision() == revision.number() && name.part().equals(request.part()));
  }

  /** Whether its id and revision have a file for each of these inputs. */
  public static boolean hasAll(Location top, OutputRequest request, List<InputFile> inputs)
      throws IOException {
    Revision revision = request.revision();
    Map<String, Set<String>> byFolder = new TreeMap<>();
    for (InputFile input : inputs) {
      String below = Manifest.folderOf(input.name());
      byFolder
          .computeIfAbsent(below, _ -> new HashSet<>())
          .add(revision.nameFor(input.name().substring(below.length())));
    }
    for (var lacking : byFolder.entrySet()) {
      OutputFolder folder = Destinations.folderAt(top, lacking.getKey());
      for (ManifestName name : folder.manifestNames(revision.idDigest())) {
        try {
          if (name.revision() == revision.number()) {
            folder.read(name).files().keySet().forEach(lacking.getValue()::remove);
          }
        } catch (NoSuchFileException replaced) {
          return false;
        }
      }
      if (!lacking.getValue().isEmpty()) {
        return false;
      }
    }
    return true;
  }
}
