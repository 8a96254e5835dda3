package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Selection;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that reads a column of some files, and can write them again with a new one. */
abstract class FileCommand extends ColumnCommand {

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Names the output's files, and a load, so that a rerun commits nothing more.")
  @Nullable String givenId;

  @Mixin final OutputOptions output = new OutputOptions();

  @Override
  Closeable beginOutput() throws IOException {
    return output.begin(givenId, Part.WHOLE, paths);
  }

  @Override
  void noteFailure(PermacodeException failure) {
    output.noteFailure(failure);
  }

  @Override
  Selection toRead(Selection named) throws IOException {
    return output.asReader(named);
  }

  /** What starts a column's line of a summary, if there are several. */
  String labelOf(@Nullable String chosen) {
    return also().isEmpty() ? "" : "Column " + Columns.show(String.valueOf(chosen)) + ": ";
  }

  static String versionOf(String dictionary, long version) {
    return "version " + version + " of " + dictionary;
  }

  static String noteOnInvalid(long rows, @Nullable String list) {
    return rows == 0
        ? ""
        : " %s got a null code%s."
            .formatted(counted(rows, "invalid row"), list == null ? "" : ": see " + list);
  }

  /** What follows a summary. */
  static String noteOf(boolean replayed) {
    return replayed ? " This was a replay of an earlier run." : "";
  }
}
