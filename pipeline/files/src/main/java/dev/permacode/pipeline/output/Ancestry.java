package dev.permacode.pipeline.output;

import dev.permacode.formats.Formats;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.Standing;
import dev.permacode.pipeline.manifest.Withdrawal;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the inputs of earlier loads have to do with a load's own, by their paths and their bytes.
 */
final class Ancestry {
  /** For the load's manifest. */
  final Map<String, String> links = new TreeMap<>();

  private final Plan plan;
  private final Set<String> inputs;
  private final Likeness likeness;
  private final Map<String, Location> paths = new HashMap<>();

  /** The folders of the inputs, by each one's path without its ending. */
  private final Map<String, Location> foldersByStem = new HashMap<>();

  Ancestry(Plan plan, Set<Location> files, Set<String> inputs, Likeness likeness)
      throws IOException {
    this.plan = plan;
    this.inputs = inputs;
    this.likeness = likeness;
    for (Location path : plan.paths()) {
      Location real = path.real();
      paths.put(real.toString(), real);
      String given = path.aliases().getFirst().toString();
      if (!given.equals(real.toString()) && real.isFolder()) {
        paths.put(given, real);
        links.put(given, real.toString());
      }
    }
    if (!plan.job().sumsUp()) {
      findLinksBelowPaths();
      files.forEach(
          file ->
              foldersByStem.put(
                  Formats.stem(file.toString()), Objects.requireNonNull(file.parent())));
    }
  }

  private void findLinksBelowPaths() throws IOException {
    Map<Location, List<Location>> folders = new HashMap<>();
    for (InputFile file : plan.files().stream().flatMap(each -> each.from().stream()).toList()) {
      Location real = file.real();
      if (real != null) {
        Location found = file.source().location();
        Location folder = Objects.requireNonNull(found.parent());
        if (!folders.containsKey(folder)) {
          folders.put(folder, folder.aliases());
        }
        List<Location> spellings = Objects.requireNonNull(folders.get(folder));
        if (!real.equals(spellings.getLast().resolve(found.name()))) {
          links.put(spellings.getFirst().resolve(found.name()).toString(), real.toString());
        } else if (spellings.size() > 1) {
          links.put(spellings.getFirst().toString(), spellings.getLast().toString());
        }
      }
    }
  }

  boolean isSameKind(Job other) {
    return other.command().equals(plan.job().command())
        && other.dictionaryIdentity().equals(plan.job().dictionaryIdentity());
  }

  /** Whether the two make a file of each input in the same way, whatever their dictionaries. */
  boolean mayRestate(Job other) {
    return !other.sumsUp() && !other.isExport() && other.command().equals(plan.job().command());
  }

  /** Where the input was, if that is below a PATH, or beside an input that has its stem. */
  private @Nullable Location placeOf(String was) {
    for (int end = was.indexOf('/'); end >= 0; end = was.indexOf('/', end + 1)) {
      Location path = paths.get(was.substring(0, end));
      if (path != null) {
        return path.resolve(was.substring(end + 1));
      }
    }
    Location beside = foldersByStem.get(Formats.stem(was));
    return beside == null ? null : beside.resolve(was.substring(was.lastIndexOf('/') + 1));
  }

  private static Map<String, Manifest.Input> inputsWithRows(Account other) {
    Map<String, Manifest.Input> found = new TreeMap<>();
    for (String name : other.names()) {
      other
          .inputOf(name)
          .filter(_ -> !(other instanceof Manifest manifest) || manifest.hasRows(name))
          .ifPresent(input -> found.put(name, input));
    }
    return found;
  }

  /**
   * For a load with no id: a file of that job's, with rows, which it would make under a new name.
   */
  @Nullable String renamedIn(Account other) throws IOException, InterruptedException {
    if (!plan.unnamed() || !isSameKind(other.job())) {
      return null;
    }
    Map<String, Manifest.Input> fromHere = inputsWithRows(other);
    fromHere.values().removeIf(input -> placeOf(input.path()) == null);
    likeness.compareWith(fromHere.values());
    for (var file : fromHere.entrySet()) {
      if (!likeness.namesOf(file.getValue()).isEmpty()) {
        return file.getKey();
      }
    }
    return null;
  }

  /**
   * Those of the load's files that would bring back that job's withdrawn ones.
   *
   * @param emptyToo whether files with no rows count, as they do where they replace others
   */
  Set<String> revivedOf(Manifest other, boolean emptyToo) throws IOException, InterruptedException {
    Withdrawal withdrawal = other.withdrawal();
    Set<String> revived = new HashSet<>();
    if (withdrawal != null && isSameKind(other.job())) {
      revived.addAll(madeAgain(withdrawal.inputs(), true));
      // All files with no rows have the same bytes, so those are known only under their names.
      revived.addAll(madeAgain(emptyToo ? withdrawal.emptyInputs() : Map.of(), false));
    }
    return revived;
  }

  /**
   * Those of the load's files that have these inputs' bytes, under the same names.
   *
   * @param renamedToo or under any, if the input lay where this load reads
   */
  private Set<String> madeAgain(Map<String, Manifest.Input> earlier, boolean renamedToo)
      throws IOException, InterruptedException {
    likeness.compareWith(earlier.values());
    Set<String> again = new HashSet<>();
    earlier.forEach(
        (name, input) ->
            likeness.namesOf(input).stream()
                .filter(own -> own.equals(name) || (renamedToo && placeOf(input.path()) != null))
                .forEach(again::add));
    return again;
  }

  /** Whether this is an earlier load with no id, to whose files that one has added. */
  boolean isOutgrownBy(Manifest other, Standing own) throws IOException, InterruptedException {
    List<String> names = plan.names();
    return plan.unnamed()
        && other.standing().hasOutgrown(names, own)
        && madeAgain(inputsOf(other), false).containsAll(names);
  }

  /** One of the load's files, with rows, which that job made from the same bytes. */
  Optional<String> sharedWith(Account other) throws IOException, InterruptedException {
    return madeAgain(inputsWithRows(other), other.job().isRunOf(plan.job())).stream()
        .sorted()
        .findFirst();
  }

  /** Those of the load's files whose bytes that job has or had, if only in an empty file. */
  Set<String> knownTo(Manifest other) throws IOException, InterruptedException {
    Set<String> known = madeAgain(inputsOf(other), true);
    Withdrawal withdrawal = other.withdrawal();
    known.addAll(madeAgain(withdrawal == null ? Map.of() : withdrawal.emptyInputs(), true));
    return known;
  }

  /** Takes out the files that have only changed their endings since that job read them. */
  void dropConverted(Set<Location> files, Manifest other) {
    List<Manifest.Input> read = new ArrayList<>(inputsOf(other).values());
    Withdrawal withdrawal = other.withdrawal();
    read.addAll(withdrawal == null ? List.of() : withdrawal.inputs().values());
    Map<String, String> pathsByStem = new HashMap<>();
    read.forEach(input -> pathsByStem.put(Formats.stem(input.path()), input.path()));
    files.removeIf(
        file -> {
          String was = pathsByStem.get(Formats.stem(file.toString()));
          return was != null && !inputs.contains(was);
        });
  }

  private static Map<String, Manifest.Input> inputsOf(Manifest other) {
    Map<String, Manifest.Input> found = new HashMap<>();
    other.names().forEach(name -> other.inputOf(name).ifPresent(input -> found.put(name, input)));
    return found;
  }

  /** For a load with no id: whether an earlier release restated that load, and so kept no input. */
  boolean mayHaveBeenOwn(Manifest other) {
    Withdrawal withdrawal = other.withdrawal();
    return plan.unnamed()
        && isSameKind(other.job())
        && withdrawal != null
        && withdrawal.restated()
        && withdrawal.inputs().isEmpty()
        && other.version() > 0
        && other.standing().version() == 0;
  }

  /**
   * That job's files whose inputs lay where this run reads, and have gone. They may have been
   * exported again, or only cleared away.
   */
  Set<String> orphansOf(Manifest other) throws IOException {
    Set<String> orphans = new TreeSet<>();
    if (mayRestate(other.job())) {
      for (var file : inputsWithRows(other).entrySet()) {
        String was = file.getValue().path();
        for (String spelling : inputs.contains(was) ? List.<String>of() : spellingsOf(was, other)) {
          Location place = placeOf(spelling);
          if (place != null && place.status() == null) {
            orphans.add(file.getKey());
          }
        }
      }
    }
    return orphans;
  }

  /** A link that a load was given may since have been pointed at another export. */
  private static List<String> spellingsOf(String input, Manifest load) {
    List<String> spellings = new ArrayList<>(List.of(input));
    load.links()
        .forEach(
            (given, real) -> {
              if ((input + "/").startsWith(real + "/")) {
                spellings.add(given + input.substring(real.length()));
              }
            });
    return spellings;
  }
}
