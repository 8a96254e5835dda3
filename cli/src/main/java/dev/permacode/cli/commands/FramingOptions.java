package dev.permacode.cli.commands;

import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.Framing;
import dev.permacode.formats.Framing.Escape;
import dev.permacode.formats.Framing.Quote;
import dev.permacode.formats.ReadOptions;
import dev.permacode.pipeline.support.UsageException;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How the files were written. */
final class FramingOptions {
  @Option(
      names = "--as-is",
      description = "Read files in the usual way, where they can be read in two.")
  boolean asIs;

  @Option(names = "--header", description = "The first row has names, though none of them is C.")
  boolean header;

  @Option(names = "--no-header", description = "The first row is data. C is a position from 1.")
  boolean noHeader;

  @Option(
      names = "--skip-rows",
      paramLabel = "N",
      description = "Pass over the first N lines of each text file.")
  int skipRows;

  @Option(
      names = "--delimiter",
      paramLabel = "TEXT",
      description = "Between cells, such as '|', tab or '\\001'. It makes a .txt file a table.")
  @Nullable String delimiter;

  @Option(names = "--quote", paramLabel = "double|none", description = "What encloses a cell.")
  @Nullable Quote quote;

  @Option(
      names = "--escape",
      paramLabel = "backslash|spark|none",
      description = "Backslashes escape as in PostgreSQL and MySQL, only in quotes, or never.")
  @Nullable Escape escape;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Such as windows-1252 or utf-16.")
  @Nullable String encoding;

  @Option(
      names = "--unquote-json",
      description = "Read a Parquet column of the JSON type as a JSON field is read.")
  boolean unquoteJson;

  @Option(
      names = "--allow-absent",
      description = "A JSON file that never has the field holds nulls.")
  boolean allowAbsent;

  /** For the commands that read codes, and no values. */
  ReadOptions toReadCodes(boolean exact) {
    return new ReadOptions(framing(), () -> ValueKind.BYTES, asIs || exact);
  }

  Framing framing() {
    UsageException.check(
        quote != Quote.NONE || escape != Escape.SPARK, "--escape spark needs quotes.");
    UsageException.check(skipRows >= 0, "--skip-rows can't be negative.");
    UsageException.check(!(header && noHeader), "Give --header or --no-header, not both.");
    return new Framing(
        !noHeader,
        header,
        skipRows,
        delimiter == null ? null : delimiter(delimiter),
        quote,
        escape,
        encoding == null ? null : charset(encoding),
        unquoteJson,
        allowAbsent);
  }

  private static String delimiter(String given) {
    String text = given;
    if (given.equalsIgnoreCase("tab") || given.equals("\\t")) {
      text = "\t";
    } else if (given.matches("\\\\[0-3][0-7]{2}")) {
      text = Character.toString(Integer.parseInt(given.substring(1), 8));
    } else if (given.matches("\\\\(x|u00)\\p{XDigit}{2}")) {
      text = Character.toString(Integer.parseInt(given.substring(given.length() - 2), 16));
    }
    UsageException.check(
        text.matches("[^\\p{Alnum}\"\\\\\\r\\n\\uFFFD]{1,8}"),
        "--delimiter must be 1 to 8 characters of UTF-8, with no ASCII letter or digit, quote, backslash or line break.");
    return text;
  }

  private static Charset charset(String name) {
    // Java gives IBM's tables for these, where Python and iconv give Microsoft's.
    UsageException.check(
        !name.matches("(?i)(cp)?(874|932|949|950)"),
        "--encoding %s names two encodings. Use ms%2$s for that of Windows and Python, or ibm%2$s for IBM's."
            .formatted(name, name.replaceAll("\\D", "")));
    Charset charset = Charset.forName(name, null);
    // An output is written in it too, and a byte order mark must be a character like any other.
    UsageException.check(
        charset != null && charset.canEncode() && !charset.name().endsWith("-BOM"),
        "--encoding must be a name such as utf-8, utf-16, windows-1252, latin1 or gb18030.");
    return charset;
  }
}
