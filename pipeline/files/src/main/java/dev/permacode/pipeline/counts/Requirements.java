package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Partition;
import dev.permacode.formats.ReadOptions;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a reader requires of some tables, so that a count is refused and not silently low.
 *
 * @param ranges each combination of their steps must have a folder with a table, or a row
 * @param madeFrom the files that the tables must sum up as they are now, if any
 */
public record Requirements(List<RequiredRange> ranges, @Nullable DatasetSource madeFrom) {
  public static final Requirements NONE = new Requirements(List.of(), null);

  /** {@code by} has the columns that the answer is grouped by. */
  public void check(BitmapTables given, List<String> by, Merging merging)
      throws IOException, InterruptedException {
    if (ranges.isEmpty() && madeFrom == null) {
      return;
    }
    List<InputFile> tables = given.columns().stream().map(Column::file).toList();
    GroupColumns columns =
        new GroupColumns(
            tables,
            ranges.stream().map(RequiredRange::column).toList(),
            "--require",
            ReadOptions.DEFAULT,
            merging);
    if (!ranges.isEmpty()) {
      new Coverage(ranges, tables, columns).check(given, by, merging);
    }
    List<RequiredRange> ofFolders = rangesOfFolders(tables, columns);
    List<InputFile> chosen = tables.stream().filter(it -> mayBeIn(ofFolders, it)).toList();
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
