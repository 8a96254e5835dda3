package dev.permacode.pipeline.folders.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Source;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the files of a selection. This is the one way to them, so an output is never taken for
 * whole unless it is: where there are manifests, they say which files there are and what bytes they
 * hold.
 */
record FolderSearch(Selection selection) {
  private static final int MOST_LOOKS = 5;

  /** For a load or an encoder. A writer that is given a part of an output needs no other part. */
  static Inputs ofValues(Selection selection, Part reader) throws IOException {
    return find(selection, false, reader).requireFiles();
  }

  /** The same, but its folders may have no files. */
  static Inputs ofValuesOrNone(Selection selection, Part reader) throws IOException {
    Set<Location> empty = new HashSet<>();
    Staging staging = new Staging();
    for (Location path : selection.literals()) {
      if (!FileNames.hasKnownEnding(path.name()) && path.mayBeAnEmptyFolder()) {
        Location sign =
            selection.allowIncomplete() ? null : staging.signAbove(path.real(), List.of());
        if (sign != null) {
          throw Staging.arriving(sign);
        }
        // A job may have ended just now.
        if (!staging.hasSeenAJob() || path.mayBeAnEmptyFolder()) {
          empty.add(path);
        }
      }
    }
    if (selection.globs().stream().anyMatch(glob -> empty.contains(glob.pattern()))) {
      checkPatterns(selection, false);
      Selection again = selection.expanded();
      if (!again.paths().equals(selection.paths())) {
        return ofValuesOrNone(again, reader);
      }
    }
    Selection rest = selection.without(empty);
    return rest.paths().isEmpty() && selection.piped() == null
        ? new Inputs(selection, List.of(), Set.of())
        : find(rest, false, reader);
  }

  /** Judges the folders that its patterns look in, for a caller who passes on only the matches. */
  static void checkPatterns(Selection selection, boolean codes) throws IOException {
    new Look(selection, List.of(), codes).judge(Part.WHOLE);
  }

  /** There may be none, as a finished output may have no files. */
  static Inputs ofCodes(Selection selection) throws IOException {
    return find(selection, true, Part.WHOLE);
  }

  /** No listing is atomic, so one counts only if no writer has changed its folders meanwhile. */
  private static Inputs find(Selection first, boolean codes, Part reader) throws IOException {
    Selection selection = first;
    for (int looks = 0; looks < MOST_LOOKS; looks++) {
      Look look = new Look(selection, selection.paths(), codes);
      try {
        look.judge(reader);
        Inputs inputs = among(look.searches, look.outputs, selection, codes);
        if (selection.allowIncomplete() || look.stillHolds()) {
          return inputs;
        }
      } catch (IOException | PermacodeException e) {
        if (look.stillHolds()) {
          throw e;
        }
      }
      selection = selection.expanded();
    }
    throw PermacodeException.invalid(
        "Other commands keep writing to the input's folders. Try again when they have finished.");
  }

  private static Inputs among(
      List<Search> searches, Outputs outputs, Selection selection, boolean codes)
      throws IOException {
    // With nothing else to apply to, a format can only be meant to overrule the names.
    boolean overrules =
        selection.piped() == null
            && searches.stream()
                .flatMap(search -> search.files.stream())
                .allMatch(file -> FileNames.hasKnownEnding(file.name()));
    Inputs inputs = new Inputs(selection, new ArrayList<>(), new HashSet<>());
    for (Search search : searches) {
      List<InputFile> found = new FolderSearch(selection).filesOf(search, outputs, overrules);
      if (codes && !selection.allowIncomplete()) {
        outputs.checkNoneAborted(search, !found.isEmpty());
      }
      if (search.folders.isEmpty()
          && !search.files.isEmpty()
          && outputs.hasVanished(search.files.getFirst())) {
        // It counts as a folder with no files does, so that its count is 0.
        inputs.folders().add(outputs.realOf(search.path));
      }
      inputs.files().addAll(found);
      inputs.folders().addAll(search.folders.keySet());
    }
    if (selection.piped() != null) {
      inputs.files().add(selection.piped());
    }
    return inputs.folders().isEmpty() ? inputs.requireFiles() : inputs;
  }

  private List<InputFile> filesOf(Search search, Outputs outputs, boolean overrules)
      throws IOException {
    SortedMap<String, Search.Found> byName = new TreeMap<>();
    for (String name : outputs.namesBelow(search)) {
      Location file = search.path.resolve(name);
      if (!selection.allowIncomplete() || file.status() != null) {
        byName.put(name, new Search.Found(name, file, false, null));
      }
    }
    for (Search.Found file : search.files) {
      if (outputs.hasVanished(file)) {
        continue;
      } else if (outputs.listingOf(file.location()) == null) {
        checkUnlisted(file, outputs);
      }
      byName.put(file.name(), file);
    }
    List<InputFile> found = new ArrayList<>();
    for (var file : byName.entrySet()) {
      InputFile input = inputFile(file.getValue(), outputs, overrules);
      // An output that was put aside has its manifest with it.
      if (input.listed() instanceof Listed listed
          && !search.folders.isEmpty()
          && hiddenIn(file.getKey()) > hiddenIn(listed.nameInOutput())) {
        checkMayBeHidden(file.getValue().location());
      }
      if (!isPlaceholder(input)) {
        found.add(input);
      }
    }
    return found;
  }

  private static long hiddenIn(String name) {
    return Stream.of(name.split("/")).filter(FileNames::isHidden).count();
  }

  private void checkMayBeHidden(Location file) {
    if (selection.hidden() == Hidden.REFUSE) {
      throw Hidden.refusal(file);
    }
  }

  private void checkUnlisted(Search.Found file, Outputs outputs) throws IOException {
    if (file.hidden()) {
      checkMayBeHidden(file.location());
    }
    if (!selection.allowIncomplete() && file.status() != null) {
      outputs.checkNotLeftOver(file.location());
    }
  }

  /** A name that gains an ending keeps it in the output, so that later commands can read that. */
  private InputFile inputFile(Search.Found found, Outputs outputs, boolean overrules)
      throws IOException {
    String name = found.name();
    Location file = found.location();
    String ending = "." + selection.format();
    boolean renamed =
        selection.format() != null
            && (overrules || !FileNames.hasKnownEnding(name))
            && !name.toLowerCase(Locale.ROOT).endsWith(ending.toLowerCase(Locale.ROOT));
    return new InputFile(
        renamed ? Formats.stem(name) + ending : name,
        new Source(file, file + (renamed ? " as " + ending : ""), found.status()),
        outputs.realOf(file),
        outputs.listingOf(file));
  }

  /**
   * Whether the file has no bytes, which no file of its format can. Hive leaves one with no ending
   * for an empty bucket, and so do schedulers as flags. One with an ending is what a crash or a
   * copy under way leaves.
   */
  private boolean isPlaceholder(InputFile file) {
    Source source = file.source();
    String name = source.location().name();
    if (source.sizeBytes() == 0 && !FileNames.hasKnownEnding(file.name()) && !name.contains(".")) {
      // On MinIO an empty object hides the folder of its name from every listing.
      return source.firstSeen().kind() == Location.Kind.FILE && !Globs.isOneOfMany(name);
    }
    if (source.sizeBytes() > 0 || !Formats.needsBytes(file.name())) {
      return false;
    }
    if (FileNames.hasKnownEnding(source.location().name()) && !selection.allowIncomplete()) {
      throw source.invalid(
          "it is empty, so it was cut short or is still being written. Copy or write it again, or"
              + " pass over it with --allow-incomplete.");
    }
    return true;
  }
}
