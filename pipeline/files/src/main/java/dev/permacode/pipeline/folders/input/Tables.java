package dev.permacode.pipeline.folders.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.TableSigns;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Refuses the folders and files of tables, by their {@linkplain TableSigns signs}, however they are
 * reached. One look shares it, so that no folder is asked about twice.
 */
final class Tables {
  /** The real folders with no sign among their entries. */
  private final Set<Location> plain = new HashSet<>();

  /** The real folders that have no log, and are no marker. */
  private final Set<Location> passed = new HashSet<>();

  /** Of a folder that has been listed. */
  void refuseFolder(Location folder, Location real, Collection<String> entries) throws IOException {
    refuseAmong(folder, entries, real);
    plain.add(real);
    for (Location each = real; each != null && passed.add(each); each = each.parent()) {
      refuseIfMarker(each);
      if (!plain.contains(each)) {
        refuseAmong(each, logsIn(each, real), real);
      }
    }
  }

  /** Of a file that is to be read, under one of its names. */
  void refuseFile(Location file) throws IOException {
    Location folder = Objects.requireNonNull(file.parent());
    if (!plain.contains(folder)) {
      Location real = folder.real();
      if (!plain.contains(real)) {
        refuseFolder(real, real, signsIn(real, file));
      }
      plain.add(folder);
    }
  }

  static PermacodeException refusalByName(Location file, TableSigns.Sign sign) {
    return PermacodeException.invalid(
        "%s is a file of %s, as its name shows. %s"
            .formatted(file, sign.table(), TableSigns.refusal()));
  }

  /** Of a PATH, which a shell may have found among a table's entries, or of a folder above one. */
  static void refuseIfMarker(Location path) throws IOException {
    TableSigns.Sign sign = TableSigns.among(List.of(path.name()), _ -> List.of()).orElse(null);
    if (sign != null) {
      throw refusal(Objects.requireNonNullElse(path.parent(), path), sign);
    }
  }

  /** A table's readers can read its log, so a folder that is shut only shares the name. */
  private static void refuseAmong(Location folder, Collection<String> names, Location input)
      throws IOException {
    TableSigns.Sign sign =
        TableSigns.among(
                names,
                name ->
                    Denials.ask(input, () -> namesIfFolder(folder.resolve(name)), Set.<String>of()))
            .orElse(null);
    if (sign != null) {
      throw refusal(folder, sign);
    }
  }

  private static Set<String> namesIfFolder(Location entry) throws IOException {
    return entry.isFolder() ? entry.names() : Set.of();
  }

  private static List<String> logsIn(Location folder, Location input) throws IOException {
    List<String> logs = new ArrayList<>();
    for (String name : folder.mayHave(TableSigns.NAMES_OF_LOGS)) {
      if (Denials.ask(input, () -> folder.resolve(name).status() != null, false)) {
        logs.add(name);
      }
    }
    return logs;
  }

  /** A folder that can't be listed can still be asked for each log by its name. */
  private static Set<String> signsIn(Location folder, Location input) throws IOException {
    Optional<Set<String>> listed =
        Denials.ask(
            input,
            () ->
                Optional.of(
                    SomeEntries.starting(folder, TableSigns.PREFIXES, TableSigns::mayBeOne)
                        .keySet()),
            Optional.empty());
    return listed.isPresent() ? listed.get() : Set.copyOf(logsIn(folder, input));
  }

  private static PermacodeException refusal(Location folder, TableSigns.Sign sign) {
    return PermacodeException.invalid(
        "%s is %s (see %s in it). %s"
            .formatted(folder, sign.table(), sign.name(), TableSigns.refusal()));
  }
}
