package dev.permacode.pipeline.folders.input;

import dev.permacode.core.TableSigns;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.store.Location;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One picture of a selection's files and records. It counts only if it {@link #stillHolds}. */
final class Look {
  private static final Location.Status A_FOLDER =
      new Location.Status(Location.Kind.FOLDER, 0, Instant.EPOCH);

  final List<Search> searches = new ArrayList<>();
  final Outputs outputs;

  /** Of the {@linkplain Glob#bareFolders bare folders}, which are judged but not read. */
  private final List<Search> bare = new ArrayList<>();

  private final boolean codes;
  private final Selection selection;
  private final Map<Location, Location.Status> matched;
  private final Staging staging = new Staging();
  private final Tables tables = new Tables();

  /** Of these of the selection's paths, and of all the folders that its patterns look in. */
  Look(Selection selection, List<Location> paths, boolean codes) throws IOException {
    this.selection = selection;
    this.codes = codes;
    matched = selection.matched();
    for (Location path : paths) {
      Location.Status status = matched.get(path);
      searches.add(
          new Search(path, status == null ? path.status() : status, selection, tables, staging));
    }
    for (Glob glob : selection.allowIncomplete() ? List.<Glob>of() : selection.globs()) {
      for (Location folder : glob.bareFolders()) {
        bare.add(new Search(folder, A_FOLDER, selection, tables, staging));
      }
    }
    outputs =
        new Outputs(Stream.concat(searches.stream(), bare.stream()).toList(), codes, selection);
  }

  /** Refuses a table's files, and unless that is allowed, any job that is not whole. */
  void judge(Part reader) throws IOException {
    GlobCheck patterns = new GlobCheck(selection, searches, tables, staging);
    for (Glob glob : selection.globs()) {
      patterns.check(glob);
    }
    outputs.read();
    refuseTables();
    if (selection.allowIncomplete()) {
      return;
    }
    outputs.checkWhole(reader);
    for (Glob glob : selection.globs()) {
      GlobCheck.checkNoneGone(glob, outputs);
    }
    if (codes) {
      bare.forEach(search -> outputs.checkNoneAborted(search, !search.files.isEmpty()));
    }
    Set<String> commands = outputs.commands();
    if (!commands.isEmpty()) {
      Globs.checkNoneSkipped(
          selection, run -> commands.contains(run.command()) && !run.isOf(selection.reader()));
    }
    refuseIfGlobbedWhileStaged(
        searches.stream()
            .filter(search -> search.folders.isEmpty() && !matched.containsKey(search.path))
            .flatMap(search -> search.files.stream())
            .toList());
  }

  /** Under each of a file's names, since a link may lead into a table. */
  private void refuseTables() throws IOException {
    for (Search search : searches) {
      for (Search.Found file : search.files) {
        List<Location> aliases =
            file.status() == null ? List.of() : outputs.aliasesOf(file.location());
        boolean isInASearchedFolder = !search.folders.isEmpty() && aliases.size() == 1;
        for (Location alias : aliases) {
          if (!isInASearchedFolder) {
            tables.refuseFile(alias);
          }
          TableSigns.Sign sign = TableSigns.inFileName(alias.name()).orElse(null);
          // An output keeps its input's name, whatever that was.
          if (sign != null && outputs.listingOf(file.location()) == null) {
            throw Tables.refusalByName(alias, sign);
          }
        }
      }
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
      if (sign != null && Globs.areAllOfTheirKind(folder.getKey(), names)) {
        throw Staging.arriving(sign);
      }
    }
  }

  /** Where nothing shows that files belong together, those that come later are simply not read. */
  boolean stillHolds() throws IOException {
    boolean isStaged =
        staging.hasSeenAJob()
            || searches.stream().anyMatch(it -> it.hasSeenAJob)
            || selection.globs().stream().anyMatch(GlobCheck::hasSeenAJob);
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

  private boolean patternsMatchAsBefore() throws IOException {
    return selection.globs().isEmpty() || selection.expanded().matched().equals(matched);
  }
}
