package dev.permacode.pipeline.columns;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Framing;
import dev.permacode.formats.Input;
import dev.permacode.formats.Partition;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.Source;
import dev.permacode.pipeline.dataset.FileRecord;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The chosen column of one input file. */
public record Column(InputFile file, Input input) {
  public String fileName() {
    return file.name();
  }

  public Source source() {
    return file.source();
  }

  /** Opens the files, and puts the largest first so that none is left to run alone at the end. */
  public static List<Column> open(List<InputFile> files, @Nullable String name, ReadOptions options)
      throws IOException, InterruptedException {
    List<Column> columns =
        Parallel.map(
            files.stream()
                .sorted(Comparator.comparingLong(file -> -file.source().sizeBytes()))
                .toList(),
            files.stream().mapToInt(it -> it.source().location().requestsAtOnce()).max().orElse(1),
            file -> new Column(file, open(file, name, options)));
    if (name == null
        && !options.exact()
        && columns.stream().anyMatch(c -> c.input.columnName() != null)) {
      columns.forEach(Column::refuseIfList);
    }
    return columns;
  }

  /** With no column named, only its company shows that a README is not a list of ids. */
  private void refuseIfList() {
    if (input.columnName() == null
        && !Formats.hasColumns(fileName())
        && file.listed() == null
        && source().sizeBytes() > 0) {
      throw source()
          .invalid(
              "it has one value a line, and the other files are tables. If it is not data, leave it out."
                  + ReadOptions.OR_EXACT);
    }
  }

  /** An output has no lines above its rows, and its manifest knows if it is a list of codes. */
  private static Input open(InputFile file, @Nullable String name, ReadOptions options) {
    FileRecord listed = file.listed();
    if (file.real() == null) {
      return Formats.open(file.source(), name, options);
    } else if (listed == null) {
      return Formats.openOrPartition(file.source(), name, options);
    }
    boolean listsCodes =
        !Formats.hasColumns(file.name())
            && listed.origin() != null
            && listed.codeColumns().isEmpty();
    return Formats.openOrPartition(
        file.source(), listsCodes ? null : name, options.fromFirstLine());
  }

  /** Opens a second column of the same files, in the same order. The option is what named it. */
  public static List<Column> openAnother(
      List<InputFile> files, String name, String option, ReadOptions options)
      throws IOException, InterruptedException {
    List<Column> columns;
    try {
      columns = open(files, name, options);
    } catch (PermacodeException e) {
      throw new PermacodeException(e.kind(), e.getMessage().replace("--column", option), e);
    }
    for (Column column : columns) {
      if (column.input.columnName() == null
          && !Formats.hasColumns(column.fileName())
          && options.framing().delimiter() == null) {
        throw column
            .source()
            .invalid("it has one value a line, and so no column for " + option + ".");
      }
    }
    return columns;
  }

  /** Opens {@code --code-column}, in the same order as the files' values. */
  public static List<Column> openCodes(
      List<InputFile> files, String name, Framing framing, boolean exact)
      throws IOException, InterruptedException {
    return openAnother(
        files, name, "--code-column", new ReadOptions(framing, () -> ValueKind.BYTES, exact));
  }

  /** Opens {@code --column} and each of {@code --also}. All have the files in one order. */
  public static List<List<Column>> openEach(
      List<InputFile> files, List<@Nullable String> names, IntFunction<ReadOptions> options)
      throws IOException, InterruptedException {
    List<List<Column>> columns =
        new ArrayList<>(List.of(open(files, names.getFirst(), options.apply(0))));
    for (int i = 1; i < names.size(); i++) {
      columns.add(
          openAnother(files, Objects.requireNonNull(names.get(i)), "--also", options.apply(i)));
    }
    columns.replaceAll(ArrayList::new);
    IntStream.range(0, files.size())
        .filter(
            file -> columns.stream().allMatch(each -> each.get(file).input instanceof Partition))
        .forEach(file -> columns.getFirst().set(file, columns.getFirst().get(file).alone()));
    return columns;
  }

  private Column alone() {
    return new Column(file, ((Partition) input).alone());
  }

  /** The file as it is, with this column's codes called the job's. */
  public OutputPlan.File markedCopy() {
    List<String> codes = Optional.ofNullable(input.columnName()).stream().toList();
    return new OutputPlan.File(
        file.name(),
        List.of(file),
        new OutputPlan.NewColumns(List.of(), codes),
        CopiedMarks.withoutCopies(this),
        null);
  }

  public static long totalBytes(List<Column> columns) {
    return columns.stream().mapToLong(column -> column.source().sizeBytes()).sum();
  }

  public static long bytesRead(List<Column> columns) {
    return columns.stream().mapToLong(column -> column.input.bytesRead()).sum();
  }
}
