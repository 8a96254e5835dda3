package dev.permacode.formats;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.parquet.ParquetFormat;
import dev.permacode.formats.text.TextFormat;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The way into this module: it chooses a format by the end of a file's name. */
public final class Formats {
  /** The column of an {@link #export} that has the codes. */
  public static final String EXPORTED_CODES = "code";

  public static final String EXPORTED_VALUES = "value";

  private static final Map<String, Format> BY_ENDING = byEnding();

  private Formats() {}

  private static Map<String, Format> byEnding() {
    Map<String, Format> formats = new HashMap<>(TextFormat.byEnding());
    formats.put(".parquet", new ParquetFormat());
    return Map.copyOf(formats);
  }

  /** Whether the name ends as that of a file that can be read. */
  public static boolean knows(String fileName) {
    return !endingOf(fileName).isEmpty();
  }

  /** The name without the ending that gives its format, if it has one. */
  public static String stem(String fileName) {
    return fileName.substring(0, fileName.length() - endingOf(fileName).length());
  }

  /** The name without the ending that gives its compression, if it has one. */
  public static String withoutCodec(String fileName) {
    String ending = endingOf(fileName);
    int codec = ending.indexOf('.', 1);
    return codec < 0
        ? fileName
        : fileName.substring(0, fileName.length() - ending.length() + codec);
  }

  /** Whether the name is of a format in which even a file with no rows has some bytes. */
  public static boolean needsBytes(String fileName) {
    return knows(fileName) && of(fileName).needsBytes();
  }

  /** Opens the named column, or with null the only one. */
  public static Input open(Source source, @Nullable String column, ReadOptions options) {
    return of(source.name()).open(source, column, options);
  }

  public static Input open(Source source, @Nullable String column) {
    return open(source, column, ReadOptions.DEFAULT);
  }

  /** Like {@link #open}, but a column that the table lacks may be a {@link Partition}. */
  public static Input openOrPartition(Source source, @Nullable String column, ReadOptions options) {
    if (column == null || !hasColumns(source.name())) {
      return open(source, column, options);
    }
    try {
      Input own = open(source, column, options);
      return own.isAbsent() ? partition(source, column, options).orElse(own) : own;
    } catch (PermacodeException e) {
      if (!Columns.isAboutAMissingOne(e)) {
        throw e;
      }
      return partition(source, column, options).orElseThrow(() -> e);
    }
  }

  private static Optional<Input> partition(Source source, String column, ReadOptions options) {
    // The partition's kind says nothing of the file's cells.
    ReadOptions ofRows =
        new ReadOptions(options.framing(), () -> ValueKind.BYTES, options.exact(), false);
    return Optional.ofNullable(Partition.folderOf(source, column))
        .map(folder -> new Partition(source, of(source.name()).openRows(source, ofRows), folder));
  }

  public static boolean hasColumns(String fileName) {
    return of(fileName).hasColumns();
  }

  /** Writes a table with the columns {@code value} and {@code code}. */
  public static void export(String fileName, Destination to, Batches<Entries> entries)
      throws IOException {
    of(fileName).export(to, entries);
  }

  /** See {@link Format#copyMarked}. */
  public static void copyMarked(Source source, String column, Destination to) throws IOException {
    of(source.name()).copyMarked(source, column, to);
  }

  private static Format of(String fileName) {
    Format format = BY_ENDING.get(endingOf(fileName));
    if (format == null) {
      throw PermacodeException.invalid(
          "The format of "
              + fileName
              + " is unknown. Its name must end in .parquet, .csv, .tsv, .jsonl or .txt;"
              + " the last four may be followed by .gz, .zst, .bz2, .xz, .deflate, .lz4 or .snappy."
              + " Or give it with --format.");
    }
    return format;
  }

  private static String endingOf(String fileName) {
    String name = fileName.toLowerCase(Locale.ROOT);
    int lastDot = name.lastIndexOf('.');
    for (int dot : new int[] {lastDot, name.lastIndexOf('.', lastDot - 1)}) {
      if (dot >= 0 && BY_ENDING.containsKey(name.substring(dot))) {
        return name.substring(dot);
      }
    }
    return "";
  }
}
