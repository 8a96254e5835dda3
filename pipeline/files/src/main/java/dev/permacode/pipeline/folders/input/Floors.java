package dev.permacode.pipeline.folders.input;

import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The floors that cover a folder from above, as one survey finds them. A run reads them after its
 * first note, and a restatement looks for notes after its entry, so one of the two sees the other.
 */
public final class Floors {
  public record Above(Location folder, LogEntry.State state) {}

  private final Map<Location, LogEntry.State> states = new ConcurrentHashMap<>();

  /** The nearest first. */
  public List<Above> above(Location folder) throws IOException {
    List<Above> found = new ArrayList<>();
    for (Location spelling : folder.aliases()) {
      Location inner = spelling;
      // Neither readers nor restatements enter a hidden folder.
      for (Location outer = inner.parent();
          outer != null && FileNames.isPlainFolder(inner.name());
          outer = outer.parent()) {
        LogEntry.State state = states.get(outer);
        if (state == null) {
          state = stateOf(new OutputFolder(outer), folder);
          states.put(outer, state);
        }
        found.add(new Above(outer, state));
        inner = outer;
      }
    }
    return found;
  }

  /** The outermost folder that keeps all rows out of this one, which has that state. */
  public Optional<Above> closing(Location folder, LogEntry.State state) throws IOException {
    return Stream.concat(Stream.of(new Above(folder, state)), above(folder).stream())
        .filter(each -> each.state.isClosed())
        .reduce((_, outer) -> outer);
  }

  private static LogEntry.State stateOf(OutputFolder folder, Location own) throws IOException {
    // A bucket's policy may allow a prefix, and nothing above it.
    if (!Denials.ask(own, folder::hasRecords, false)) {
      return LogEntry.State.NEW;
    }
    LogEntry.State state = folder.head().state();
    if (state.isClosed() && state.isSummedUp()) {
      return LogEntry.State.NEW;
    }
    return (state.floor() > 1 || state.isClosed()) && isSummedUp(folder)
        ? LogEntry.State.NEW
        : state;
  }

  /** The floors of {@code bitmap} and {@code export} rise at each run, and cover nothing else. */
  public static boolean isSummedUp(OutputFolder folder) throws IOException {
    // While one run replaces another, there may be only its note to tell.
    boolean hasNote = folder.notes().stream().anyMatch(note -> Job.sumsUp(note.command()));
    for (ManifestName name : folder.manifestNames("")) {
      try {
        return Job.sumsUp(folder.read(name).job().command());
      } catch (NoSuchFileException replaced) {
        // Any other tells the same.
      }
    }
    return hasNote && !folder.head().state().isClosed();
  }
}
