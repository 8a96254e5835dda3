package dev.permacode.pipeline.files;

import dev.permacode.client.Snapshot;
import dev.permacode.client.values.Inspection;
import dev.permacode.core.values.Doubts;
import dev.permacode.core.values.Reading;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.Source;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The chosen column of one input file. */
public record Column(String fileName, Source source, Input input) {
  /** Opens the files, and puts the largest first so that none is left to run alone at the end. */
  public static List<Column> open(List<InputFile> files, @Nullable String name)
      throws IOException, InterruptedException {
    return Parallel.map(
        files.stream()
            .sorted(Comparator.comparingLong(file -> -file.source().sizeBytes()))
            .toList(),
        file -> new Column(file.name(), file.source(), Formats.open(file.source(), name)));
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
