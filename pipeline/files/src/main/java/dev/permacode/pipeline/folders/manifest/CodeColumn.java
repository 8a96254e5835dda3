package dev.permacode.pipeline.folders.manifest;

import dev.permacode.client.Mark;
import dev.permacode.pipeline.dataset.NamedMark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * How a manifest says whose codes a column holds.
 *
 * @param version one that has all of the column's codes, or 0 if that is not known yet
 * @param mark a position among the manifest's marks. The first release wrote none.
 */
record CodeColumn(
    String file,
    String column,
    String dictionary,
    String dictionaryIdentity,
    long version,
    Optional<Integer> mark) {

  /** Adds the marks that the list lacks to it. */
  static List<CodeColumn> listOf(Map<String, Map<String, NamedMark>> byFile, List<String> marks) {
    Map<Mark, Integer> positions = new HashMap<>();
    List<CodeColumn> columns = new ArrayList<>();
    byFile.forEach(
        (file, origins) ->
            origins.forEach(
                (column, origin) -> {
                  Mark mark = origin.mark();
                  if (positions.putIfAbsent(mark, marks.size()) == null) {
                    marks.add(mark.toString());
                  }
                  columns.add(
                      new CodeColumn(
                          file,
                          column,
                          origin.dictionary(),
                          mark.dictionary(),
                          mark.version(),
                          Optional.ofNullable(positions.get(mark))));
                }));
    return columns;
  }

  /** By file, and then by column. */
  static Map<String, Map<String, NamedMark>> originsOf(
      List<CodeColumn> columns, List<String> marks) {
    List<Mark> parsed = marks.stream().map(Mark::parse).toList();
    Map<String, Map<String, NamedMark>> byFile = new HashMap<>();
    for (CodeColumn each : columns) {
      Mark mark =
          each.mark
              .map(parsed::get)
              .orElseGet(() -> Mark.ofFirstRelease(each.dictionaryIdentity, each.version));
      byFile
          .computeIfAbsent(each.file, _ -> new TreeMap<>())
          .put(each.column, new NamedMark(each.dictionary, mark));
    }
    return byFile;
  }
}
