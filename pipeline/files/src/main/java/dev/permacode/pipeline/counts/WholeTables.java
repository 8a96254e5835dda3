package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.parquet.BitmapColumn;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Refuses some of a table's files without the others, whose groups would be missing unseen. */
final class WholeTables {
  private record Table(String folder, Optional<String> madeFrom, String files) {}

  private record Part(Table table, String name) {}

  private WholeTables() {}

  /** A catalog chooses the files of an Iceberg table, so none of those is missing. */
  static void check(List<InputFile> files) throws IOException, InterruptedException {
    List<InputFile> inFolders = files.stream().filter(it -> it.source().fields() == null).toList();
    Map<Table, Long> given =
        Parallel.map(inFolders, WholeTables::partOf).stream()
            .flatMap(Optional::stream)
            .distinct()
            .collect(Collectors.groupingBy(Part::table, LinkedHashMap::new, Collectors.counting()));
    given.forEach(
        (table, found) -> {
          if (!found.toString().equals(table.files())) {
            throw PermacodeException.invalid(
                "Codes would be missing: there are only %d of the %s files of the table in %s. Give all of them, in one folder."
                    .formatted(found, table.files(), table.folder()));
          }
        });
  }

  /** It is empty for a table of one file. */
  private static Optional<Part> partOf(InputFile file) {
    return BitmapColumn.part(file.source())
        .map(
            name ->
                new Part(
                    new Table(
                        String.valueOf(file.source().location().parent()),
                        BitmapColumn.madeFrom(file.source()),
                        name.substring(name.indexOf('/') + 1)),
                    name));
  }
}
