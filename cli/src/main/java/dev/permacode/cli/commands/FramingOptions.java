package dev.permacode.cli.commands;

import dev.permacode.core.values.Doubts;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import dev.permacode.core.values.Wording;
import dev.permacode.formats.Framing;
import dev.permacode.formats.Framing.Escape;
import dev.permacode.formats.Framing.Quote;
import dev.permacode.formats.ReadOptions;
import dev.permacode.pipeline.support.UsageException;
import java.nio.charset.Charset;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How the files were written. */
final class FramingOptions {
  static final String EXACT_HELP = "Read the files in the usual way, and doubt nothing in them.";

  @Option(names = "--no-header", description = "The first row is data. C is a position from 1.")
  boolean noHeader;

  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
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

  ReadOptions toRead(Supplier<ValueKind> kind, Doubts doubts) {
    return new ReadOptions(framing(), kind, doubts);
  }

  /** For the commands that read codes, and no values. */
  ReadOptions toReadCodes(boolean exact) {
    Doubts doubts = new Doubts(Reading.DEFAULT.withExact(exact), Wording.COMMAND);
    return toRead(() -> ValueKind.BYTES, doubts);
  }

  Framing framing() {
    UsageException.check(
        quote != Quote.NONE || escape != Escape.SPARK, "--escape spark needs quotes.");
    return new Framing(
        !noHeader,
        delimiter == null ? null : character(delimiter),
        quote,
        escape,
        encoding == null ? null : charset(encoding),
        unquoteJson);
  }

  private static char character(String given) {
    String text = given;
    if (given.equalsIgnoreCase("tab") || given.equals("\\t")) {
      text = "\t";
    } else if (given.matches("\\\\[01][0-7]{2}")) {
      text = Character.toString(Integer.parseInt(given.substring(1), 8));
    } else if (given.matches("\\\\(x|u00)[0-7]\\p{XDigit}")) {
      text = Character.toString(Integer.parseInt(given.substring(given.length() - 2), 16));
    }
    UsageException.check(
        text.matches("[\\p{ASCII}&&[^\\p{Alnum}\"\\\\\\r\\n]]"),
        "--delimiter must be one ASCII character, but no letter, digit, quote, backslash or line break.");
    return text.charAt(0);
  }

  private static Charset charset(String name) {
    Charset charset = Charset.forName(name, null);
    // An output is written in it too, and a byte order mark must be a character like any other.
    UsageException.check(
        charset != null && charset.canEncode() && !charset.name().endsWith("-BOM"),
        "--encoding must be a name such as utf-8, utf-16, windows-1252, latin1 or gb18030.");
    return charset;
  }
}
