package dev.permacode.cli.commands;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import dev.permacode.pipeline.files.CodeColumn;
import dev.permacode.pipeline.files.Column;
import dev.permacode.pipeline.files.Inputs;
import dev.permacode.pipeline.files.Job;
import dev.permacode.pipeline.files.Output;
import dev.permacode.pipeline.files.Provenance;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that reads a column of some files, and can write them again with a new one. */
abstract class FileCommand extends DictionaryCommand {
  static final String FORMAT_HELP =
      "Such as csv, jsonl.gz or parquet, for standard input (default: txt) and for files with no dot in their names.";

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "PATH",
      description = "A file, a folder, or - for standard input.")
  List<String> paths = new ArrayList<>();

  @Option(names = "--column", paramLabel = "C", description = "Needed if there are several.")
  @Nullable String column;

  @Option(names = "--format", paramLabel = "ENDING", description = FORMAT_HELP)
  @Nullable String format;

  @Mixin final FramingOptions framing = new FramingOptions();
  @Mixin final MemoryOptions memory = new MemoryOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @Override
  void checkUsage() {
    checkPaths(paths, column, "--format", format);
    var _ = framing.framing();
  }

  /** The {@code format} was given with {@code option}. */
  static void checkPaths(
      List<String> paths, @Nullable String column, String option, @Nullable String format) {
    int fromStandardInput = Collections.frequency(paths, Inputs.STANDARD_STREAM);
    UsageException.check(fromStandardInput <= 1, "Standard input can be read only once.");
    // An unset shell variable must not stand for the current folder.
    UsageException.check(!paths.contains(""), "A PATH is empty.");
    if (format == null) {
      UsageException.check(
          fromStandardInput == 0 || column == null,
          "Standard input is read as one value a line. For a table, add %s, such as csv."
              .formatted(option));
    } else {
      UsageException.check(
          format.matches("[\\w.]+") && Formats.knows("." + format),
          option
              + " must be parquet, csv, tsv, jsonl or txt; the last four may be compressed, as in csv.gz.");
    }
  }

  @Override
  ClientOptions clientOptions() throws IOException {
    return super.clientOptions().withSpillFolder(memory.spillFolder());
  }

  /** The cluster is asked while files are being opened, but before standard input is used up. */
  Parallel.Pending<Dictionary> findDictionary(Permacode permacode)
      throws IOException, InterruptedException {
    Parallel.Pending<Dictionary> found = Parallel.start(() -> dictionary(permacode));
    if (paths.contains(Inputs.STANDARD_STREAM)) {
      var _ = found.get();
    }
    return found;
  }

  Inputs findInputs(String standardInputStem) throws IOException, InterruptedException {
    Inputs inputs = Inputs.find(paths, standardInputStem, format, memory.spillFolder());
    if (format == null && inputs.standardInputLooksStructured()) {
      inputs.close();
      throw new UsageException(
          "Standard input's first line doesn't look like one value. Give its --format, such as csv,"
              + " jsonl.gz or parquet, or --format txt to take each line whole.");
    }
    return inputs;
  }

  /** For the files again, with the dictionary's codes. */
  Output openForCodes(
      Job job, Dictionary dictionary, Inputs inputs, List<Column> columns, Layout layout)
      throws IOException {
    List<CodeColumn> added = new ArrayList<>();
    for (Column opened : columns) {
      String name = opened.input().newColumnName(NewColumn.CODE, layout);
      if (name != null) {
        added.add(CodeColumn.added(opened.fileName(), name, dictionary));
      }
    }
    boolean keepsColumns = layout == Layout.WHOLE_TABLE && !added.isEmpty();
    List<CodeColumn> kept =
        keepsColumns && !output.isStandardOutput()
            ? new Provenance(inputs).codeColumnsOf(columns)
            : List.of();
    return openOutput(job, columns, NewColumn.CODE, layout, CodeColumn.join(kept, added));
  }

  Output openOutput(
      Job job, List<Column> columns, NewColumn added, Layout layout, List<CodeColumn> codeColumns) {
    columns.forEach(opened -> opened.input().checkWritable(added, layout));
    return output.open(job, columns.stream().map(Column::fileName).toList(), codeColumns, printer);
  }

  static List<String> request(List<String> paths, @Nullable Object... options) throws IOException {
    List<String> request = new ArrayList<>(Arrays.stream(options).map(String::valueOf).toList());
    for (String path : paths) {
      boolean neverTheSame = path.equals(Inputs.STANDARD_STREAM);
      request.add((neverTheSame ? UUID.randomUUID() : Path.of(path).toRealPath()).toString());
    }
    return request;
  }

  static Layout layout(boolean newColumnOnly) {
    return newColumnOnly ? Layout.NEW_COLUMN_ONLY : Layout.WHOLE_TABLE;
  }
}
