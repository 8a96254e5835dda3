package dev.permacode.pipeline.folders.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.store.Location;
import dev.permacode.store.ManyFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Spark and Hive stage a partitioned job's files in the table's folder, which is above a partition
 * and beside a glob's files. A job that writes only the next hour must not stop this one.
 */
final class Staging {
  static final String SUCCESS = "_SUCCESS";
  static final String HADOOPS = "_temporary";
  static final List<String> FAILURES = List.of("_FAILED", "_FAILURE");

  /** Spark puts one in the names of all of a job's files. */
  private static final Pattern JOB_ID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){4}\\p{XDigit}{8}");

  /**
   * What jobs have left in one folder.
   *
   * @param success of the last job that finished, if one has
   * @param failure the flag that a failed job has left, if one has
   */
  private record Signs(
      Location.@Nullable Status success,
      @Nullable Location failure,
      boolean hasHadoops,
      List<Staged> files) {}

  /** The partition is such as {@code day=1/hour=7/}, or empty. */
  record Staged(Location file, String partition) {
    boolean isFor(String above, List<NamePattern> wanted) {
      return partition.startsWith(above)
          && NamePattern.agree(wanted, partition.substring(above.length()));
    }
  }

  private interface SignFinder {
    @Nullable Location in(Location table, String partition) throws IOException;
  }

  private final Map<Location, Signs> known = new HashMap<>();

  static PermacodeException arriving(Location sign) {
    return PermacodeException.invalid(
        sign
            + " shows that data is still arriving, or that its writer failed. Try again once it"
            + " is whole, remove it if it is stale, or pass over it with --allow-incomplete.");
  }

  /** Whether any folder has shown that such jobs write here. */
  boolean hasSeenAJob() {
    return known.values().stream()
        .anyMatch(it -> it.success != null || it.hasHadoops || !it.files.isEmpty());
  }

  /** What shows that a job above has more for this real folder than these files, or else null. */
  @Nullable Location signAbove(Location folder, Collection<Search.Found> files) throws IOException {
    return signAbove(folder, List.of(), files);
  }

  /** The same, where only the partitions below it that these patterns admit are wanted. */
  @Nullable Location signAbove(
      Location folder, List<NamePattern> wanted, Collection<Search.Found> files)
      throws IOException {
    return firstAbove(
        folder, (table, partition) -> signIn(table, partition, wanted, folder, files));
  }

  /** A file that a job above has staged for such a partition, or else null. */
  @Nullable Location stagedAbove(Location folder, List<NamePattern> wanted) throws IOException {
    return firstAbove(
        folder,
        (table, partition) ->
            filesIn(table, folder).stream()
                .filter(staged -> staged.isFor(partition, wanted))
                .map(Staged::file)
                .findFirst()
                .orElse(null));
  }

  private static @Nullable Location firstAbove(Location folder, SignFinder finder)
      throws IOException {
    String partition = "";
    for (Location below = folder; below.name().contains("="); ) {
      partition = below.name() + "/" + partition;
      below = Objects.requireNonNull(below.parent());
      Location sign = finder.in(below, partition);
      if (sign != null) {
        return sign;
      }
    }
    return null;
  }

  /** The same, or else what shows that in the folder itself. */
  @Nullable Location signAround(Location folder, Collection<Search.Found> files)
      throws IOException {
    Location sign = signIn(folder, "", List.of(), folder, files);
    return sign == null ? signAbove(folder, files) : sign;
  }

  /** The files that jobs have staged in this real folder. */
  List<Staged> filesIn(Location table, Location input) throws IOException {
    return signsIn(table, input).files;
  }

  /**
   * Refuses a sign of unfinished data, unless it is a staging folder that its job has left behind
   * with nothing but folders in it.
   */
  static void checkAbandoned(Location sign, Location.Status status, boolean besideSuccess)
      throws IOException {
    // Hadoop's is empty between two tasks.
    boolean running = sign.name().equals(HADOOPS) && !besideSuccess && !Search.isPhantom(sign);
    if (running || status.kind() != Location.Kind.FOLDER) {
      throw arriving(sign);
    }
    for (var entry : sign.list("").entrySet()) {
      if (!FileNames.isLeftover(entry.getKey())) {
        checkAbandoned(sign.resolve(entry.getKey()), entry.getValue(), false);
      }
    }
  }

  /**
   * Refuses a folder whose {@code _SUCCESS} is an earlier job's, while a later one has not ended.
   */
  static void checkNoJobSince(
      Location folder,
      Map<String, Location.Status> entries,
      Supplier<List<Search.Found>> filesBelow)
      throws IOException {
    Location.Status success = entries.get(SUCCESS);
    if (success != null
        && entries.containsKey(HADOOPS)
        && !vouchesFor(success, filesBelow.get())
        // The job may have ended just now, which the next look will show.
        && folder.resolve(HADOOPS).isFolder()) {
      throw arriving(folder.resolve(HADOOPS));
    }
  }

  /** A job writes its {@code _SUCCESS} last, so any newer file is another job's. */
  private static boolean vouchesFor(Location.Status success, Collection<Search.Found> files) {
    return files.stream()
        .map(Search.Found::status)
        .noneMatch(file -> file != null && file.changed().isAfter(success.changed()));
  }

  private @Nullable Location signIn(
      Location table,
      String partition,
      List<NamePattern> wanted,
      Location input,
      Collection<Search.Found> files)
      throws IOException {
    Signs signs = signsIn(table, input);
    Set<String> jobs = signs.files.isEmpty() ? Set.of() : jobsOf(files);
    for (Staged staged : signs.files) {
      if (staged.isFor(partition, wanted)
          || JOB_ID
              .matcher(staged.file.name())
              .results()
              .anyMatch(id -> jobs.contains(id.group()))) {
        return staged.file;
      }
    }
    // An earlier job's _SUCCESS above says nothing of a partition that has no files.
    if (signs.failure != null && !areVouchedFor(files, input, files.isEmpty() ? input : table)) {
      return signs.failure;
    }
    // Hadoop's is empty between two tasks, so only a _SUCCESS tells that the files' job has ended.
    return signs.hasHadoops && !areVouchedFor(files, input, table) ? table.resolve(HADOOPS) : null;
  }

  private static Set<String> jobsOf(Collection<Search.Found> files) {
    return files.stream()
        .flatMap(file -> JOB_ID.matcher(file.location().name()).results())
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }

  private boolean areVouchedFor(Collection<Search.Found> files, Location input, Location table)
      throws IOException {
    for (Location folder = input;
        folder != null && !folder.equals(table.parent());
        folder = folder.parent()) {
      Location.Status success = signsIn(folder, input).success;
      if (success != null && vouchesFor(success, files)) {
        return true;
      }
    }
    return false;
  }

  private Signs signsIn(Location folder, Location input) throws IOException {
    Signs signs = known.get(folder);
    if (signs == null) {
      signs = Denials.ask(input, () -> read(folder), new Signs(null, null, false, List.of()));
      known.put(folder, signs);
    }
    return signs;
  }

  private static Signs read(Location folder) throws IOException {
    Map<String, Location.Status> hidden =
        SomeEntries.starting(
            folder,
            Set.of("_", "."),
            name ->
                name.equals(SUCCESS) || (FileNames.isHidden(name) && FileNames.isUnfinished(name)));
    List<Staged> level = new ArrayList<>();
    hidden.forEach(
        (name, status) -> {
          if (status.kind() == Location.Kind.FOLDER && FileNames.isUnfinished(name)) {
            level.add(new Staged(folder.resolve(name), ""));
          }
        });
    List<Staged> files = new ArrayList<>();
    while (!level.isEmpty()) {
      var listings = ManyFiles.ask(level, each -> each.file.list(""));
      level.clear();
      listings.forEach((above, entries) -> sortOut(above, entries, level, files));
    }
    boolean hasHadoops = hidden.containsKey(HADOOPS) && !Search.isPhantom(folder.resolve(HADOOPS));
    Location failure =
        FAILURES.stream().filter(hidden::containsKey).findFirst().map(folder::resolve).orElse(null);
    return new Signs(hidden.get(SUCCESS), failure, hasHadoops, files);
  }

  private static void sortOut(
      Staged above,
      Map<String, Location.Status> entries,
      List<Staged> folders,
      List<Staged> files) {
    entries.forEach(
        (name, status) -> {
          Location entry = above.file.resolve(name);
          if (status.kind() == Location.Kind.FOLDER) {
            folders.add(
                new Staged(entry, above.partition + (name.contains("=") ? name + "/" : "")));
          } else if (!FileNames.isLeftover(name)) {
            files.add(new Staged(entry, above.partition));
          }
        });
  }
}
