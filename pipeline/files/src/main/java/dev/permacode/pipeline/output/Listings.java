package dev.permacode.pipeline.output;

import dev.permacode.pipeline.manifest.Note;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Holds a retry to the inputs that unfinished runs have listed. With another number of parts any
 * file may go to any part, so all of the retry's parts in the folder answer together.
 */
final class Listings {
  private final OutputRequest request;
  private final Notes notes;
  private final FolderChange top;
  private final boolean sharesOut;
  private final Set<String> own;

  Listings(OutputRequest request, Notes notes, FolderChange top, boolean sharesOut) {
    this.request = request;
    this.notes = notes;
    this.top = top;
    this.sharesOut = sharesOut;
    own = Set.copyOf(notes.listing().map(Note.Work::names).orElse(List.of()));
  }

  /**
   * Each part lists its inputs before it looks, so the last one sees all, and refuses in time.
   * Parts on separate disks never see each other, and learn only from the commit that no more will
   * come.
   */
  void check(List<Note> listings, boolean hasCommitted) throws IOException {
    Map<Note, Note.Work> owed = worksOf(listings);
    Map<Note, Note.Work> dealtAgain = new LinkedHashMap<>(owed);
    dealtAgain.values().removeIf(listed -> !isDealtAgain(listed));
    checkAgainst(
        own, owed.keySet().stream().filter(it -> !dealtAgain.containsKey(it)).toList(), owed);
    if (dealtAgain.isEmpty()) {
      return;
    }
    List<Note> found = top.folder.notes();
    Map<Note, Note.Work> parts = worksOf(found.stream().filter(this::isListingOfLoad).toList());
    parts.values().removeIf(listed -> listed.parts() != request.part().count());
    long partsAtWork =
        parts.keySet().stream()
            .filter(note -> !found.contains(note.at(0, Note.FAILED)))
            .map(Note::part)
            .distinct()
            .count();
    if (hasCommitted || partsAtWork == request.part().count()) {
      Set<String> together = new HashSet<>(own);
      parts.values().forEach(listed -> together.addAll(listed.names()));
      // A part that has finished takes its listing away, but only after those that it made good.
      dealtAgain.keySet().retainAll(Set.copyOf(top.folder.notes()));
      checkAgainst(together, dealtAgain.keySet(), owed);
    }
  }

  private Map<Note, Note.Work> worksOf(List<Note> some) throws IOException {
    Map<Note, Note.Work> works = new LinkedHashMap<>();
    for (Note note : some) {
      notes.workOf(note).ifPresent(work -> works.put(note, work));
    }
    return works;
  }

  private boolean isListingOfLoad(Note note) {
    return note.serial() == Note.LISTED
        && note.command().equals(request.command())
        && note.revision() == request.revision().number()
        && note.idDigest().equals(request.revision().idDigest());
  }

  private boolean isDealtAgain(Note.Work listed) {
    return request.part().count() > 1 && request.part().count() != listed.parts() && !sharesOut;
  }

  private boolean hasSamePaths(Note.Work listed) {
    return notes.listing().filter(it -> it.paths().equals(listed.paths())).isPresent();
  }

  private void checkAgainst(Set<String> names, Collection<Note> judged, Map<Note, Note.Work> owed)
      throws IOException {
    Set<String> excused = new HashSet<>(names);
    worksOf(top.retriedNotes().filter(note -> note.serial() == Note.FAILED).toList())
        .values()
        .forEach(atFault -> excused.addAll(atFault.names()));
    for (var listing : owed.entrySet()) {
      List<String> listed = listing.getValue().names();
      long lacking = listed.stream().filter(name -> !excused.contains(name)).count();
      if (lacking > 0
          && judged.contains(listing.getKey())
          && !isExportedAgain(listing.getKey(), listing.getValue(), names, owed)) {
        throw StandIn.keptFor(
            top,
            listing.getKey(),
            "had other inputs (this lacks %,d of its %,d) and ".formatted(lacking, listed.size()));
      }
    }
  }

  /** Spark gives all files new names whenever it writes a folder again. */
  private boolean isExportedAgain(
      Note note, Note.Work listed, Set<String> names, Map<Note, Note.Work> owed) {
    // One part's names would look new to a retry that has only the other parts' files.
    Map<Integer, List<String>> byPart = new HashMap<>();
    owed.forEach(
        (other, work) -> {
          if (work.parts() == listed.parts()) {
            byPart.merge(
                other.part(),
                work.names(),
                BinaryOperator.maxBy(Comparator.comparingInt(List::size)));
          }
        });
    byPart.put(note.part(), listed.names());
    Set<String> ofAllParts = new HashSet<>();
    byPart.values().forEach(ofAllParts::addAll);
    return note.command().equals(request.command())
        && hasSamePaths(listed)
        && Collections.disjoint(names, ofAllParts)
        && names.size() >= ofAllParts.size();
  }
}
