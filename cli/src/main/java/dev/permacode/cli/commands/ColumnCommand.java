package dev.permacode.cli.commands;

import dev.permacode.cli.support.ProgressLine;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.tasks.Coder;
import dev.permacode.pipeline.tasks.Coding;
import dev.permacode.pipeline.tasks.LocalCoder;
import dev.permacode.pipeline.tasks.Target;
import dev.permacode.pipeline.tasks.Task;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that reads a column of some files. */
abstract class ColumnCommand extends DictionaryCommand {
  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "PATH",
      description = PathOptions.PATH_HELP)
  List<String> paths = new ArrayList<>();

  @Option(names = "--column", paramLabel = "C", description = "Needed if there are several.")
  @Nullable String column;

  @Option(names = "--format", paramLabel = "ENDING", description = PathOptions.FORMAT_HELP)
  @Nullable String format;

  @Mixin final PathOptions input = new PathOptions();
  @Mixin final FramingOptions framing = new FramingOptions();
  @Mixin final MemoryOptions memory = new MemoryOptions();

  /** Makes the command's task. */
  @FunctionalInterface
  interface TaskMaker<R> {
    Task<R> make(Selection selection, List<Target> targets, ProgressLine progress);
  }

  @Override
  void checkUsage() {
    PathOptions.check(paths, column, "--format", format);
    var _ = framing.framing();
  }

  @Override
  ClientOptions clientOptions() throws IOException {
    return memory.pipeline().limit(super.clientOptions());
  }

  /** The files to read, of those that were named. */
  Selection toRead(Selection named) throws IOException {
    return named;
  }

  <R> R runTask(Permacode permacode, String standardInputStem, TaskMaker<R> maker)
      throws IOException, InterruptedException {
    // The cluster is asked while files are being opened, but before standard input is used up.
    List<Target> targets = targets(permacode);
    if (paths.contains(PathOptions.STANDARD_STREAM)) {
      for (Target target : targets) {
        var _ = target.dictionary().get();
      }
    }
    try (var opened = input.open(paths, standardInputStem, format, memory.spillFolder());
        ProgressLine progress = new ProgressLine()) {
      UsageException.check(
          format != null || !opened.standardInputLooksStructured(),
          "Standard input's first line doesn't look like one value. Give its --format, such as csv,"
              + " jsonl.gz or parquet, or --format txt to take each line whole.");
      Task<R> task = maker.make(toRead(opened.selection()), targets, progress);
      return memory.pipeline().run(task, progress, codersFor(permacode, opened.selection()));
    }
  }

  Coder.Maker codersFor(Permacode permacode, Selection files) {
    return LocalCoder::new;
  }

  /** The columns after the first. */
  List<AlsoOption.Also> also() {
    return List.of();
  }

  List<Target> targets(Permacode permacode) {
    return Stream.concat(
            Stream.of(new Target(name, Parallel.start(() -> dictionary(permacode)), column)),
            also().stream()
                .map(
                    it ->
                        new Target(
                            it.dictionary(),
                            Parallel.start(() -> permacode.dictionary(it.dictionary()).fixed()),
                            it.column())))
        .toList();
  }

  Coding coding(DatasetSource source, List<Target> targets, ReadingOptions values, Layout layout) {
    return new Coding(source, targets, values.reading(), framing.framing(), framing.asIs, layout);
  }
}
