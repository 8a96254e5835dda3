package dev.permacode.pipeline.folders.output;

import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;

/** Which of the folders below DIR a run concerns, given what it does to DIR. */
final class Reach {
  /** Those that it must judge and change, by their names below DIR. */
  final Set<String> changed = new ConcurrentSkipListSet<>();

  /**
   * Those that its id has visited, and where later revisions and {@code forget} must still look.
   */
  final Set<String> passedOver = new ConcurrentSkipListSet<>();

  private final OutputRequest request;
  private final Destinations destinations;
  private final FolderChange top;
  private final LogWriter writer;
  private final Set<String> visited = new TreeSet<>();

  Reach(OutputRequest request, Destinations destinations, FolderChange top, LogWriter writer)
      throws IOException {
    this.request = request;
    this.destinations = destinations;
    this.top = top;
    this.writer = writer;
    top.visitedFolders().forEach(visited::add);
    Set<String> candidates = new TreeSet<>(visited);
    candidates.addAll(destinations.belows());
    if (!request.sumsUp()
        && (top.takes || request.revision().number() > 1 || !top.endedNotes.isEmpty())) {
      candidates.addAll(Destinations.outputFoldersBelow(top.folder.location()));
    }
    candidates.remove("");
    if (request.restatesAll()) {
      checkNoneBehindALink(candidates);
    }
    writer.forEach(candidates, this::sort);
  }

  private void sort(String below) throws IOException {
    Destinations.Folder target = destinations.at(below);
    OutputFolder folder = target.folder();
    if (!target.files().isEmpty()) {
      changed.add(below);
    } else if (!folder.location().isFolder()) {
      if (top.earlier != null && visited.contains(below)) {
        passedOver.add(below);
      }
    } else if (isRerun()
        && FolderChange.isOutranked(request.revision(), folder, writer.settle(folder))) {
      if (visited.contains(below)) {
        passedOver.add(below);
      }
    } else if (visited.contains(below)
        || holdsWhatItEnds(folder)
        || holdsOwnLowerRevision(target)) {
      changed.add(below);
    }
  }

  /** A folder that was deleted or restated by itself doesn't stop the rerun of the rest. */
  private boolean isRerun() {
    return !top.takes || top.retriedNotes().anyMatch(note -> note.serial() > Note.FIRST);
  }

  /** Not so a folder in which another run of its revision has only begun. */
  private boolean holdsWhatItEnds(OutputFolder folder) throws IOException {
    return !Collections.disjoint(Notes.runsOf(folder.notes()), Notes.runsOf(top.endedNotes))
        || (request.restatesAll() && (holdsLowerRevision(folder, request) || hasOnlyDrafts(folder)))
        || (top.takes && !(folder.manifestFiles().isEmpty() && folder.claims().isEmpty()));
  }

  /** DIR's list of them goes with the id's manifest, which an unfinished restatement may delete. */
  private boolean holdsOwnLowerRevision(Destinations.Folder target) throws IOException {
    for (ManifestName name : target.folder().manifestNames(request.revision().idDigest())) {
      try {
        if (name.revision() < request.revision().number()
            && target.folder().read(name).revised().below().equals(target.below())) {
          return true;
        }
      } catch (NoSuchFileException replaced) {
        // Its files may still be there.
        return true;
      }
    }
    return false;
  }

  /** As a run leaves them if the folder is deleted under it. */
  private static boolean hasOnlyDrafts(OutputFolder folder) throws IOException {
    return !folder.drafts().isEmpty() && folder.notes().isEmpty();
  }

  static boolean holdsLowerRevision(OutputFolder folder, OutputRequest request) throws IOException {
    long revision = request.revision().number();
    // In this order, since a note goes only once its run's manifest is there.
    return folder.notes().stream().anyMatch(note -> note.revision() < revision)
        || folder.manifestNames("").stream().anyMatch(name -> name.revision() < revision);
  }

  /** Readers follow links. But what lies behind one may be another table's too. */
  private void checkNoneBehindALink(Set<String> reached) throws IOException {
    for (String below : Destinations.outputFoldersReachedFrom(top.folder.location())) {
      OutputFolder folder = Destinations.folderAt(top.folder.location().real(), below);
      if (reached.contains(below) || folder.location().real().equals(folder.location())) {
        continue;
      }
      for (ManifestName name : folder.manifestNames("")) {
        if (name.revision() < request.revision().number() && !folder.read(name).files().isEmpty()) {
          throw Refusal.of(
              "%s is behind a link, so its rows of revision %d would stay. Remove the link, or first"
                      .formatted(destinations.at(below).folder(), name.revision())
                  + " restate that folder by itself, with this --revision.");
        }
      }
    }
  }
}
