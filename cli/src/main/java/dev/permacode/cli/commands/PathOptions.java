package dev.permacode.cli.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.cli.support.Invocation;
import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Formats;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.folders.input.Hidden;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.support.NamelessFile;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which of the files in a command's PATHs are read. */
final class PathOptions {
  static final String STANDARD_STREAM = "-";
  static final String PATH_HELP =
      "A file, folder or quoted pattern, local or s3://, an iceberg:// table, or - for standard input.";
  static final String FORMAT_HELP =
      "Such as csv, jsonl.gz or parquet, for standard input (default: txt) and files with no known ending. With neither, it overrules the names.";

  private static final Pattern STRUCTURED = Pattern.compile("[^\\n]*[,;{\\x00-\\x1f&&[^\\r\\n]]");

  @Option(
      names = "--hidden",
      paramLabel = "skip|read",
      description = "What to do with data whose file or folder name starts with . or _.")
  Hidden hidden = Hidden.REFUSE;

  @Option(
      names = "--allow-incomplete",
      description =
          "Take what there is of data that is still arriving, or of an output that is not whole.")
  boolean allowIncomplete;

  private final Invocation invocation = Invocation.current();

  /** A command's PATHs, with the copy of standard input if that is one of them. */
  record Opened(Selection selection, @Nullable NamelessFile copy) implements Closeable {
    /**
     * Whether standard input starts like a table, JSON or binary data, and not a list of values.
     */
    boolean standardInputLooksStructured() throws IOException {
      if (copy == null) {
        return false;
      }
      try (InputStream in = Files.newInputStream(copy.path())) {
        return STRUCTURED.matcher(new String(in.readNBytes(4096), ISO_8859_1)).lookingAt();
      }
    }

    @Override
    public void close() throws IOException {
      if (copy != null) {
        copy.close();
      }
    }
  }

  /** The {@code format} was given with {@code option}. */
  static void check(
      List<String> paths, @Nullable String column, String option, @Nullable String format) {
    int fromStandardInput = Collections.frequency(paths, STANDARD_STREAM);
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

  /** Standard input is read twice, as any file is, so it is copied into {@code scratch}. */
  Opened open(List<String> paths, String standardInputStem, @Nullable String format, Path scratch)
      throws IOException, InterruptedException {
    List<Location> locations = locationsOf(paths, invocation);
    NamelessFile copy = paths.contains(STANDARD_STREAM) ? copyStandardInput(scratch) : null;
    String name = standardInputStem + "." + Objects.requireNonNullElse(format, "txt");
    InputFile piped = copy == null ? null : InputFile.piped(name, new LocalFile(copy.path()));
    List<String> texts = paths.stream().filter(path -> !path.equals(STANDARD_STREAM)).toList();
    return new Opened(
        new Selection(locations, piped, format, hidden, allowIncomplete).spelled(texts).expanded(),
        copy);
  }

  static List<Location> locationsOf(List<String> paths, Invocation invocation) {
    return paths.stream()
        .filter(path -> !path.equals(STANDARD_STREAM))
        .map(invocation::location)
        .toList();
  }

  private NamelessFile copyStandardInput(Path scratch) throws InterruptedException {
    NamelessFile copy;
    try {
      copy = NamelessFile.createIn(scratch);
      // On another thread, because a read from a pipe can't be interrupted.
      Parallel.forEach(List.of(copy.out()), invocation.caller()::copyInput);
    } catch (IOException e) {
      throw PermacodeException.invalid(
          "Standard input can't be copied to %s: %s. Choose another folder with --spill-dir."
              .formatted(scratch, FileErrors.reason(e)));
    }
    // Ctrl-C also ends whatever feeds the pipe, and the cut input looks whole.
    invocation.caller().refuseIfAskedToStop();
    return copy;
  }
}
