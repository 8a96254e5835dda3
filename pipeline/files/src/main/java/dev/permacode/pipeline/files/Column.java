package dev.permacode.pipeline.files;

import dev.permacode.client.Snapshot;
import dev.permacode.client.values.Inspection;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Doubts;
import dev.permacode.core.values.Reading;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.Source;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The chosen column of one input file. */
public record Column(String fileName, Source source, Input input) {
  /** Opens the files, and puts the largest first so that none is left to run alone at the end. */
  public static List<Column> open(List<InputFile> files, @Nullable String name, ReadOptions options)
      throws IOException, InterruptedException {
    return open(files, files, name, options);
  }

  /** The same, for one writer's share of a table's files. */
  public static List<Column> open(
      List<InputFile> share, List<InputFile> table, @Nullable String name, ReadOptions options)
      throws IOException, InterruptedException {
    Function<InputFile, Input> open = file -> Formats.open(file.source(), name, options);
    List<Column> columns =
        Parallel.map(
            share.stream()
                .sorted(Comparator.comparingLong(file -> -file.source().sizeBytes()))
                .toList(),
            file -> new Column(file.name(), file.source(), open.apply(file)));
    Stream<Input> others = table.stream().filter(file -> !share.contains(file)).map(open);
    Optional<PermacodeException> absence =
        columns.stream().flatMap(column -> Stream.ofNullable(column.input.absence())).findFirst();
    if (absence.isPresent()
        && Stream.concat(columns.stream().map(Column::input), others)
            .noneMatch(input -> input.columnName() != null && input.absence() == null)) {
      throw absence.get();
    }
    return columns;
  }

  /** For the column's values on their way to a load, or to an encoder, at this version. */
  public Inspection inspection(Reading reading, Doubts doubts, Snapshot version) {
    Inspection.Subject subject = new Inspection.Subject(source.name(), input.emptyMayBeNull());
    return new Inspection(subject, reading, doubts, input.sections(), version::find);
  }

  public static long totalBytes(List<Column> columns) {
    return columns.stream().mapToLong(column -> column.source.sizeBytes()).sum();
  }

  public static long bytesRead(List<Column> columns) {
    return columns.stream().mapToLong(column -> column.input.bytesRead()).sum();
  }
}
