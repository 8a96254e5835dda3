package dev.permacode.pipeline.folders.output;

import dev.permacode.core.env.Scheduler;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.Revision;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The wait of a run that another has beaten to a folder's next entry. All parts of a load are
 * released at one moment, so they then go in the order of their numbers. It decides only when to
 * try again, so a wrong guess costs only time. See journal/fleet-hour.md.
 */
final class Turn {
  /** A try that took longer was paused, and says nothing of how long its rivals need. */
  private static final Duration LONGEST_TRY = Duration.ofSeconds(2);

  /** An entry takes longer than so many looks at the log, so no part sleeps past its turn. */
  private static final int LOOKS_PER_ENTRY = 4;

  private final Scheduler scheduler;
  private final OutputFolder folder;
  private final OutputRequest request;

  Turn(Scheduler scheduler, OutputFolder folder, OutputRequest request) {
    this.scheduler = scheduler;
    this.folder = folder;
    this.request = request;
  }

  /** After so many earlier losses, and a try that took so long. */
  void await(int losses, Duration lostTry) throws IOException {
    Duration oneTry = Collections.min(List.of(lostTry, LONGEST_TRY));
    if (losses > 0) {
      // The rival is of another load, or has missed its turn.
      scheduler.sleep(scheduler.randomUpTo(oneTry));
    }
    if (request.part().index() > 0) {
      OutputFolder.Head head = folder.head();
      awaitParts(partsAhead(head), head.number(), oneTry);
    }
  }

  /** The parts with lower numbers that have a note in the folder, and no entry yet. */
  private NavigableSet<Integer> partsAhead(OutputFolder.Head head) throws IOException {
    Revision revision = request.revision();
    NavigableSet<Integer> ahead = new TreeSet<>();
    for (Note note : folder.notes()) {
      if (note.revision() == revision.number()
          && note.idDigest().equals(revision.idDigest())
          && note.part() < request.part().index()) {
        ahead.add(note.part());
      }
    }
    published().forEach(ahead::remove);
    partsIn(head).forEach(ahead::remove);
    return ahead;
  }

  private Stream<Integer> published() throws IOException {
    return partsAmong(folder.manifestNames(request.revision().idDigest()).stream());
  }

  private Stream<Integer> partsIn(OutputFolder.Head head) {
    return partsAmong(
        head.entry().manifests().keySet().stream()
            .map(ManifestName::parse)
            .filter(Objects::nonNull));
  }

  private Stream<Integer> partsAmong(Stream<ManifestName> names) {
    Revision revision = request.revision();
    return names
        .filter(it -> it.revision() == revision.number())
        .filter(it -> it.idDigest().equals(revision.idDigest()))
        .map(it -> it.part().index());
  }

  /**
   * It gives up once the log has stood still for longer than the rest of them should take. A part
   * that has been overtaken is no longer waited for, so one that has died costs only one such wait.
   */
  private void awaitParts(NavigableSet<Integer> ahead, long lastNumber, Duration oneTry)
      throws IOException {
    long movedNanos = scheduler.nanoTime();
    Duration quickestLook = oneTry;
    for (long seen = lastNumber; !ahead.isEmpty(); ) {
      long startNanos = scheduler.nanoTime();
      boolean hasMoved = folder.lastNumber() != seen;
      quickestLook = Collections.min(List.of(quickestLook, scheduler.since(startNanos)));
      if (hasMoved) {
        OutputFolder.Head head = folder.head();
        boolean hasMissedSome = head.number() > seen + 1;
        seen = head.number();
        movedNanos = scheduler.nanoTime();
        partsIn(head).filter(ahead::contains).forEach(part -> ahead.headSet(part, true).clear());
        if (hasMissedSome) {
          published().forEach(ahead::remove);
        }
      } else if (scheduler.since(movedNanos).compareTo(oneTry.multipliedBy(ahead.size() + 1L))
          > 0) {
        return;
      }
      scheduler.sleep(quickestLook.multipliedBy((long) LOOKS_PER_ENTRY * ahead.size()));
    }
  }
}
