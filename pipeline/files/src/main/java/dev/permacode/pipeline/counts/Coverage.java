package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Cells;
import dev.permacode.formats.Partition;
import dev.permacode.formats.ValueNumbering;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which of the required days or hours each table has. A table that a set's conditions rule out
 * can't stand in for one of that set's own, and nor can another group's.
 */
final class Coverage {
  private static final int MOST_NAMED = 5;

  private final List<RequiredRange> ranges;
  private final List<InputFile> tables;
  private final int steps;

  /** Each file's combinations of the ranges' steps. */
  private final IdentityHashMap<InputFile, int[]> covered = new IdentityHashMap<>();

  private final Map<String, Boolean> followers = new HashMap<>();

  Coverage(List<RequiredRange> ranges, List<InputFile> tables, GroupColumns columns)
      throws IOException, InterruptedException {
    double all =
        ranges.stream().mapToDouble(RequiredRange::steps).reduce(1, (one, other) -> one * other);
    UsageException.check(
        all <= RequiredRange.MOST_STEPS,
        "--require takes at most %,d days or hours.".formatted(RequiredRange.MOST_STEPS));
    this.ranges = ranges;
    this.tables = tables;
    steps = (int) all;
    List<int[]> each = Parallel.map(tables, file -> coveredBy(columns.of(file)).stream().toArray());
    IntStream.range(0, each.size()).forEach(i -> covered.put(tables.get(i), each.get(i)));
  }

  void check(BitmapTables given, List<String> by, Merging merging) {
    refuse(missingFrom(tables), "");
    for (List<Condition> set : given.question.sets().values()) {
      List<Condition> own = set.stream().filter(it -> !goesWithTheSteps(it.column())).toList();
      List<String> listed =
          own.stream().filter(it -> it.operator().equals("=")).map(Condition::column).toList();
      List<InputFile> files =
          tables.stream().filter(file -> given.filter.foldersAllow(file, own)).toList();
      for (var series : byFolders(files, listed, merging).entrySet()) {
        check(series.getValue(), set, series.getKey(), merging);
        List<InputFile> inRange = series.getValue().stream().filter(this::coversAny).toList();
        byFolders(inRange, by, merging)
            .forEach((group, some) -> check(some, set, series.getKey() + group, merging));
      }
    }
  }

  /** Whether the column tells the steps apart, so that none of its values can have them all. */
  private boolean goesWithTheSteps(String column) {
    return ranges.stream().anyMatch(it -> it.column().equalsIgnoreCase(column))
        || followers.computeIfAbsent(column, this::follows);
  }

  /** As folders such as {@code month=09} do, beside required days: one number for each step. */
  private boolean follows(String column) {
    Map<Integer, String> folders = new HashMap<>();
    for (InputFile file : tables) {
      String folder = Partition.folderOf(file.source(), column);
      for (int step : Objects.requireNonNull(covered.get(file))) {
        if (folder == null
            || !folder.matches(".*=\\d.*")
            || !folders.computeIfAbsent(step, _ -> folder).equals(folder)) {
          return false;
        }
      }
    }
    return folders.values().stream().distinct().count() > 1;
  }

  private boolean coversAny(InputFile file) {
    return Objects.requireNonNull(covered.get(file)).length > 0;
  }

  /** Goes by those of the columns that are a folder of every file, as in " region=eu". */
  private Map<String, List<InputFile>> byFolders(
      List<InputFile> files, List<String> columns, Merging merging) {
    if (files.isEmpty()) {
      return Map.of("", files);
    }
    List<String> folders =
        columns.stream()
            .distinct()
            .filter(column -> !goesWithTheSteps(column))
            .filter(
                column ->
                    files.stream().allMatch(it -> Partition.folderOf(it.source(), column) != null))
            .toList();
    return files.stream()
        .collect(
            Collectors.groupingBy(
                file ->
                    folders.stream()
                        .map(column -> " " + column + "=" + groupOf(file, column, merging))
                        .collect(Collectors.joining()),
                LinkedHashMap::new,
                Collectors.toList()));
  }

  private static String groupOf(InputFile file, String column, Merging merging) {
    byte[] value =
        Partition.valueOf(Objects.requireNonNull(Partition.folderOf(file.source(), column)));
    return GroupName.label(
        GroupLabel.stemOf(value == null ? null : merging.synonymsOf(column).nameOfGroup(value)));
  }

  private BitSet missingFrom(List<InputFile> files) {
    BitSet missing = new BitSet();
    missing.set(0, steps);
    files.forEach(
        file -> IntStream.of(Objects.requireNonNull(covered.get(file))).forEach(missing::clear));
    return missing;
  }

  /** A set needs no table for a step that its own conditions leave out. */
  private void check(List<InputFile> files, List<Condition> set, String folders, Merging merging) {
    BitSet missing = missingFrom(files);
    for (int step : missing.stream().toArray()) {
      long[] places = placesOf(step);
      for (int i = 0; i < places.length; i++) {
        for (Condition condition : set) {
          if (ranges.get(i).isLeftOutBy(condition, places[i], merging)) {
            missing.clear(step);
          }
        }
      }
    }
    refuse(missing, folders.isEmpty() ? " that the conditions allow" : " of" + folders);
  }

  private void refuse(BitSet missing, String whichTables) {
    if (!missing.isEmpty()) {
      throw PermacodeException.invalid(
          "The count would be too low: there is no table%s for %,d of the %,d that --require names: %s%s. Make those with 'permacode bitmap'."
              .formatted(
                  whichTables,
                  missing.cardinality(),
                  steps,
                  missing.stream()
                      .limit(MOST_NAMED)
                      .mapToObj(this::describe)
                      .collect(Collectors.joining(", ")),
                  missing.cardinality() > MOST_NAMED ? " and so on" : ""));
    }
  }

  /** A table with no rows covers its folders, since an hour may have had no events. */
  private BitSet coveredBy(List<Column> columns) {
    BitSet covered = new BitSet();
    if (columns.stream().allMatch(it -> it.input() instanceof Partition)) {
      note(covered, i -> placeOf(ranges.get(i), (Partition) columns.get(i).input()));
      return covered;
    }
    for (int section = 0; section < columns.getFirst().input().sections(); section++) {
      try (NumberedColumns cells = new NumberedColumns()) {
        for (int i = 0; i < ranges.size(); i++) {
          cells.add(columns.get(i), section, numbering(ranges.get(i)));
        }
        for (int[][] batch; (batch = cells.next()) != null; ) {
          int[][] places = batch;
          IntStream.range(0, batch[0].length)
              .forEach(row -> note(covered, i -> places[i][row] - 1));
        }
      }
    }
    return covered;
  }

  /** A cell's number is its place in the range plus one. */
  private static ValueNumbering numbering(RequiredRange range) {
    Map<String, Integer> known = new HashMap<>();
    return (cells, row) ->
        known.computeIfAbsent(Cells.of(cells, row), cell -> range.placeOf(cell) + 1);
  }

  private static int placeOf(RequiredRange range, Partition folder) {
    byte[] value = folder.value();
    return value == null ? -1 : range.placeOf(new String(value, StandardCharsets.ISO_8859_1));
  }

  private void note(BitSet covered, IntUnaryOperator placeInRange) {
    long combined = 0;
    for (int i = 0; i < ranges.size(); i++) {
      int place = placeInRange.applyAsInt(i);
      if (place < 0) {
        return;
      }
      combined = combined * ranges.get(i).steps() + place;
    }
    covered.set((int) combined);
  }

  private long[] placesOf(int combined) {
    long[] places = new long[ranges.size()];
    long rest = combined;
    for (int i = places.length - 1; i >= 0; i--) {
      places[i] = rest % ranges.get(i).steps();
      rest /= ranges.get(i).steps();
    }
    return places;
  }

  private String describe(int combined) {
    long[] places = placesOf(combined);
    return IntStream.range(0, places.length)
        .mapToObj(i -> ranges.get(i).column() + "=" + ranges.get(i).textAt(places[i]))
        .collect(Collectors.joining(" "));
  }
}
