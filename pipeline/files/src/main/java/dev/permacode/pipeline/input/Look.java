package dev.permacode.pipeline.input;

import dev.permacode.pipeline.manifest.Part;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** One picture of a selection's files and records. It counts only if it {@link #stillHolds}. */
final class Look {
  final List<Search> searches = new ArrayList<>();
  final Outputs outputs;
  private final Selection selection;
  private final Staging staging = new Staging();

  Look(Selection selection, boolean codes) throws IOException {
    this.selection = selection;
    Set<Location> noTables = new HashSet<>();
    for (Location path : selection.paths()) {
      searches.add(new Search(path, selection, noTables, staging));
    }
    outputs = new Outputs(searches, codes, selection);
  }

  /** Refuses it unless every job that it touches is whole, or that is not asked for. */
  void judge(Part reader) throws IOException {
    outputs.read();
    if (selection.allowIncomplete()) {
      return;
    }
    outputs.checkWhole(reader);
    Set<String> commands = outputs.commands();
    if (!commands.isEmpty()) {
      Globs.checkNoneSkipped(
          selection, run -> commands.contains(run.command()) && !run.isOf(selection.reader()));
    }
    List<Search.Found> named =
        searches.stream()
            .filter(search -> search.folders.isEmpty())
            .flatMap(search -> search.files.stream())
            .toList();
    Tables.refuseIfGlobbed(named.stream().map(Search.Found::location).toList());
    refuseIfGlobbedWhileStaged(named);
    for (Location pattern : selection.patterns()) {
      Glob.checkNoneStaged(pattern, selection.paths(), staging);
    }
  }

  private void refuseIfGlobbedWhileStaged(List<Search.Found> named) throws IOException {
    Map<Location, List<Search.Found>> byFolder = new LinkedHashMap<>();
    for (Search.Found file : named) {
      if (outputs.listingOf(file.location()) == null) {
        byFolder
            .computeIfAbsent(
                Objects.requireNonNull(file.location().parent()), _ -> new ArrayList<>())
            .add(file);
      }
    }
    for (var folder : byFolder.entrySet()) {
      Location sign = staging.signAround(folder.getKey().real(), folder.getValue());
      Set<String> names =
          folder.getValue().stream().map(Search.Found::name).collect(Collectors.toSet());
      if (sign != null && !Tables.entriesIfGlobbed(folder.getKey(), names).isEmpty()) {
        throw Staging.arriving(sign);
      }
    }
  }

  /** Where nothing shows that files belong together, those that come later are simply not read. */
  boolean stillHolds() throws IOException {
    boolean isStaged = staging.hasSeenAJob() || searches.stream().anyMatch(it -> it.hasSeenAJob);
    if (!isStaged && !outputs.hasSeenAny()) {
      return true;
    }
    for (Search search : searches) {
      if (search.hasMissed(isStaged)) {
        return false;
      }
    }
    return patternsMatchAsBefore() && outputs.logsAreUnchanged();
  }

  /** A match keeps the status that it was listed with. */
  private boolean patternsMatchAsBefore() throws IOException {
    List<Location> before = selection.paths();
    List<Location> now = selection.expanded().paths();
    Set<Location> literals = Set.copyOf(selection.literals());
    boolean same = now.equals(before);
    for (int i = 0; same && i < now.size(); i++) {
      same =
          literals.contains(now.get(i))
              || Objects.equals(now.get(i).status(), before.get(i).status());
    }
    return same;
  }
}
