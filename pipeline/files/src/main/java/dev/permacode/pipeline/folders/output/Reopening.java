package dev.permacode.pipeline.folders.output;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.folders.input.Floors;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Lets runs fill a folder that was deleted with its log. It is a command of its own, since any
 * option of a run would also be in that run's retry after the next deletion.
 *
 * @param floor the user's word for the least revision that the folder never had
 */
record Reopening(LogWriter writer, long floor) {
  /** Of those at or below the path. Returns how many were closed. */
  int reopen(Location path) throws IOException {
    Location top = path.real();
    for (Floors.Above above : new Floors().above(top).reversed()) {
      if (above.state().isClosed()) {
        throw PermacodeException.invalid(
            "%s was forgotten as a part of %s. Reopen that.".formatted(path, above.folder()));
      }
    }
    if (!top.isFolder()) {
      throw PermacodeException.invalid(path + " is not a folder. Give one that was forgotten.");
    }
    TreeSet<String> belows = new TreeSet<>(Destinations.outputFoldersBelow(top));
    belows.add("");
    List<OutputFolder> closed = new ArrayList<>();
    // The top comes last, and keeps runs out until then.
    for (String below : belows.descendingSet()) {
      OutputFolder folder = Destinations.folderAt(top, below);
      LogEntry.State state = writer.settle(folder).state();
      if (state.isClosed()) {
        checkFloor(folder, state);
        closed.add(folder);
      }
    }
    for (OutputFolder folder : closed) {
      raiseNotes(folder);
      writer.change(
          folder,
          Audience.EVERYONE,
          head -> LogEntry.setting(writer.run, opened(folder, head.state())));
    }
    return closed.size();
  }

  private void checkFloor(OutputFolder folder, LogEntry.State state) {
    if (floor < state.floor()) {
      throw PermacodeException.invalid(
          "%s may have had revision %d. Give --reopen %d or more."
              .formatted(folder, state.floor() - 1, state.floor()));
    }
  }

  private LogEntry.State opened(OutputFolder folder, LogEntry.State state) {
    if (!state.isClosed()) {
      return state;
    }
    checkFloor(folder, state);
    return state.raisedTo(floor, Optional.empty()).withClosed(false);
  }

  /** Readers are to miss the hours that were refused meanwhile, and heed no note below a floor. */
  private void raiseNotes(OutputFolder folder) throws IOException {
    for (Note note : folder.notes()) {
      if (note.depth() == 0 && note.revision() < floor) {
        folder.write(note.atRevision(floor).at(0, Note.FIRST));
        folder.write(note.atRevision(floor).at(0, Note.FAILED));
        Note.Work listing = note.serial() == Note.LISTED ? folder.workOf(note) : null;
        if (listing != null) {
          folder.write(note.atRevision(floor), listing, Audience.EVERYONE);
        }
        folder.fileOf(note).delete();
      }
    }
    folder.flushNotes();
  }
}
