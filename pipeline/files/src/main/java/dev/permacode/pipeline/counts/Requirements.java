package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Cells;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Partition;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.ValueNumbering;
import dev.permacode.formats.parquet.BitmapColumn;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a reader requires of some tables, so that a count is refused and not silently low.
 *
 * @param ranges each combination of their steps must have a folder with a table, or a row
 * @param madeFrom the files that the tables must sum up as they are now, if any
 * @param areSnapshots whether a catalog chose the files. Then none is missing, though their footers
 *     may name others that it has since replaced or passed over.
 */
public record Requirements(
    List<RequiredRange> ranges, @Nullable DatasetSource madeFrom, boolean areSnapshots) {
  public static final Requirements NONE = new Requirements(List.of(), null, false);

  private static final int MOST_NAMED = 5;

  public void check(List<InputFile> tables, Merging merging)
      throws IOException, InterruptedException {
    if (ranges.isEmpty() && madeFrom == null) {
      return;
    }
    GroupColumns columns =
        new GroupColumns(
            tables,
            ranges.stream().map(RequiredRange::column).toList(),
            "--require",
            ReadOptions.DEFAULT,
            merging);
    if (!ranges.isEmpty()) {
      checkRanges(tables, columns);
    }
    List<RequiredRange> ofFolders = rangesOfFolders(tables, columns);
    List<InputFile> chosen = tables.stream().filter(it -> mayBeIn(ofFolders, it)).toList();
    if (!areSnapshots) {
      checkWhole(chosen);
    }
    if (madeFrom != null) {
      checkFresh(chosen, madeFrom.codes().files(), ofFolders);
    }
  }

  /** A file's own column comes before a folder's name, which then says nothing of its rows. */
  private List<RequiredRange> rangesOfFolders(List<InputFile> tables, GroupColumns columns) {
    return IntStream.range(0, ranges.size())
        .filter(
            i -> tables.stream().allMatch(it -> columns.of(it).get(i).input() instanceof Partition))
        .mapToObj(ranges::get)
        .toList();
  }

  private void checkRanges(List<InputFile> tables, GroupColumns columns)
      throws IOException, InterruptedException {
    double all =
        ranges.stream().mapToDouble(RequiredRange::steps).reduce(1, (one, other) -> one * other);
    UsageException.check(
        all <= RequiredRange.MOST_STEPS,
        "--require takes at most %,d days or hours.".formatted(RequiredRange.MOST_STEPS));
    BitSet missing = new BitSet();
    missing.set(0, (int) all);
    Parallel.map(tables, file -> coveredBy(columns.of(file))).forEach(missing::andNot);
    if (!missing.isEmpty()) {
      throw PermacodeException.invalid(
          "The count would be too low: there is no table for %,d of the %,d that --require names: %s%s. Make those with 'permacode bitmap'."
              .formatted(
                  missing.cardinality(),
                  (int) all,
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

  private String describe(int combined) {
    List<String> cells = new ArrayList<>();
    long rest = combined;
    for (RequiredRange range : ranges.reversed()) {
      cells.addFirst(range.column() + "=" + range.textAt(rest % range.steps()));
      rest /= range.steps();
    }
    return String.join(" ", cells);
  }

  /** Folders may be equal, so each that a table lists needs one of its own, and the other way. */
  private static void checkFresh(
      List<InputFile> tables, List<InputFile> rows, List<RequiredRange> ofFolders)
      throws IOException, InterruptedException {
    Map<String, Long> present =
        MadeFrom.of(rows).stream()
            .collect(Collectors.groupingBy(MadeFrom::portableName, Collectors.counting()));
    List<List<MadeFrom>> listed = Parallel.map(tables, MadeFrom::listedIn);
    Map<String, Set<String>> summedUp = new HashMap<>();
    for (int i = 0; i < tables.size(); i++) {
      for (MadeFrom output : listed.get(i)) {
        Set<String> folders = summedUp.computeIfAbsent(output.portableName(), _ -> new HashSet<>());
        folders.add(output.folder());
        if (folders.size() > present.getOrDefault(output.portableName(), 0L)) {
          throw tables
              .get(i)
              .source()
              .invalid(
                  "it is stale, or --made-from leaves out some of its rows: the files that it sums up of %s are not those that are there now. Run its 'permacode bitmap' again."
                      .formatted(Columns.show(output.folder())));
        }
      }
    }
    Map<String, Integer> needed = new HashMap<>();
    List<InputFile> due = rows.stream().filter(it -> mayBeIn(ofFolders, it)).toList();
    for (MadeFrom output : MadeFrom.ofOutputsWith(due, rows)) {
      String name = output.portableName();
      if (needed.merge(name, 1, Integer::sum) > summedUp.getOrDefault(name, Set.of()).size()) {
        throw PermacodeException.invalid(
            "The count would be too low: no table sums up %s as it is now. Run 'permacode bitmap' on it."
                .formatted(output.folder()));
      }
    }
  }

  /** One file of a table would pass for all: it is in the table's folder, and has its listing. */
  private static void checkWhole(List<InputFile> files) throws IOException, InterruptedException {
    record Table(String folder, Optional<String> madeFrom, String files) {}
    record Part(Table table, String name) {}
    List<Part> parts =
        Parallel.map(
            files,
            file -> {
              String name = BitmapColumn.part(file.source());
              return new Part(
                  new Table(
                      String.valueOf(file.source().location().parent()),
                      BitmapColumn.madeFrom(file.source()),
                      name.substring(name.indexOf('/') + 1)),
                  name);
            });
    Map<Table, Long> given =
        parts.stream()
            .distinct()
            .collect(Collectors.groupingBy(Part::table, LinkedHashMap::new, Collectors.counting()));
    given.forEach(
        (table, found) -> {
          if (!found.toString().equals(table.files())) {
            throw PermacodeException.invalid(
                "The count would be too low: it has only %d of the %s files of the table in %s. Give all of them, in one folder."
                    .formatted(found, table.files(), table.folder()));
          }
        });
  }

  /** By the names of its folders. */
  private static boolean mayBeIn(List<RequiredRange> ranges, InputFile file) {
    return ranges.stream()
        .allMatch(
            range -> {
              String folder = Partition.folderOf(file.source(), range.column());
              byte[] value = folder == null ? null : Partition.valueOf(folder);
              return folder == null
                  || (value != null
                      && !range.rulesOut(new String(value, StandardCharsets.ISO_8859_1)));
            });
  }
}
