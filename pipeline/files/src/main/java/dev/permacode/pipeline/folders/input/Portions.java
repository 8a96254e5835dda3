package dev.permacode.pipeline.folders.input;

import dev.permacode.core.TableSigns;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * Cuts a selection of bitmaps into smaller ones, so that a year's manifests and listings need not
 * be in memory together. It cuts only between the folders of a folder that has nothing else. A
 * bitmap job keeps to one folder, so each portion can be judged alone.
 */
public final class Portions {
  private final long mostFiles;
  private final List<List<Location>> portions = new ArrayList<>(List.of(new ArrayList<>()));
  private long filesInLast;

  private Portions(long mostFiles) {
    this.mostFiles = mostFiles;
  }

  public static List<Selection> of(Selection whole, long mostFiles) throws IOException {
    Portions cut = new Portions(mostFiles);
    Map<Location, Location.Status> matched = whole.matched();
    for (Location path : whole.paths()) {
      Location.Status status = matched.get(path);
      boolean searched =
          !FileNames.isUnfinished(path.name())
              && !FileNames.isLeftoverFolder(path.name())
              && (status == null ? path.isFolder() : status.kind() == Location.Kind.FOLDER);
      if (!searched || !cut.addBelow(path)) {
        cut.add(path, 1);
      }
    }
    if (cut.portions.size() == 1 || whole.piped() != null) {
      return List.of(whole);
    }
    FolderSearch.checkPatterns(whole, true);
    return cut.portions.stream()
        .map(
            paths ->
                new Selection(paths, null, whole.format(), whole.hidden(), whole.allowIncomplete()))
        .toList();
  }

  /** Returns whether there was anything to add. */
  private boolean addBelow(Location folder) throws IOException {
    SortedMap<String, Location.Status> entries = folder.list("");
    entries.entrySet().removeIf(entry -> isPassedOver(entry.getKey(), entry.getValue()));
    for (var entry : entries.entrySet()) {
      String name = entry.getKey();
      // A link may lead round in a circle, which is for the search to find.
      if (entry.getValue().kind() != Location.Kind.FOLDER
          || !FileNames.isPlain(name)
          || !folder.resolve(name).real().equals(folder.real().resolve(name))) {
        add(folder, entries.size());
        return true;
      }
    }
    boolean added = false;
    for (String name : entries.keySet()) {
      added |= addBelow(folder.resolve(name));
    }
    return added;
  }

  private static boolean isPassedOver(String name, Location.Status status) {
    if (OutputFolder.isBookkeeping(name) || FileNames.isUnfinished(name)) {
      return false;
    }
    return FileNames.isLeftover(name, status)
        || (FileNames.isHidden(name)
            && status.kind() == Location.Kind.FILE
            && status.sizeBytes() == 0
            && !TableSigns.mayBeOne(name));
  }

  private void add(Location path, int files) {
    // A glob's files stay together, as some of what it brings are not data.
    if (filesInLast >= mostFiles && files > 1) {
      portions.add(new ArrayList<>());
      filesInLast = 0;
    }
    portions.getLast().add(path);
    filesInLast += files;
  }
}
