package dev.permacode.formats.text;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Entries;
import dev.permacode.formats.Format;
import dev.permacode.formats.Framing;
import dev.permacode.formats.Input;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.Source;
import dev.permacode.formats.TableFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** CSV, TSV, JSON Lines or plain text, with or without compression. */
public final class TextFormat implements Format {
  private static final int SECTION_BYTES = 8 << 20;
  private static final List<String> COMMA_FIRST = List.of(",", ";", "\t", "|");
  private static final List<String> TAB_FIRST = List.of("\t", ",", ";", "|");

  private enum Syntax {
    CSV,
    TSV,
    JSON_LINES,
    PLAIN
  }

  private static final Map<String, Syntax> SYNTAX_BY_ENDING =
      Map.of(
          ".csv", Syntax.CSV,
          ".tsv", Syntax.TSV,
          ".jsonl", Syntax.JSON_LINES,
          ".ndjson", Syntax.JSON_LINES,
          ".json", Syntax.JSON_LINES,
          ".txt", Syntax.PLAIN);

  private final Syntax syntax;
  private final Compression compression;
  private final int sectionBytes;

  private TextFormat(Syntax syntax, Compression compression, int sectionBytes) {
    this.syntax = syntax;
    this.compression = compression;
    this.sectionBytes = sectionBytes;
  }

  /** Every text format, by how its files' names end. */
  public static Map<String, Format> byEnding() {
    return byEnding(SECTION_BYTES);
  }

  static Map<String, Format> byEnding(int sectionBytes) {
    Map<String, Format> formats = new HashMap<>();
    for (Compression compression : Compression.values()) {
      if (compression.isChosenByName()) {
        SYNTAX_BY_ENDING.forEach(
            (ending, syntax) ->
                formats.put(
                    ending + compression.ending,
                    new TextFormat(syntax, compression, sectionBytes)));
      }
    }
    return formats;
  }

  @Override
  public Input open(Source source, @Nullable String column, ReadOptions options) {
    TextFile file = TextFile.open(source, compression, options);
    Dialect dialect =
        switch (syntax) {
          case CSV -> CsvDialect.open(file, column, COMMA_FIRST);
          case TSV -> CsvDialect.open(file, column, TAB_FIRST);
          case JSON_LINES -> JsonDialect.open(file, column);
          case PLAIN ->
              isList(options.framing(), column)
                  ? PlainDialect.open(file)
                  : CsvDialect.open(file, column, TAB_FIRST);
        };
    return new TextInput(file, dialect, sectionBytes);
  }

  @Override
  public TableFile openRows(Source source, ReadOptions options) {
    TextFile file = TextFile.open(source, compression, options);
    Dialect dialect =
        syntax == Syntax.JSON_LINES
            ? JsonDialect.openRows(file)
            : CsvDialect.openRows(file, syntax == Syntax.CSV ? COMMA_FIRST : TAB_FIRST);
    return new TextInput(file, dialect, sectionBytes);
  }

  /** A file that is to have a column must show that it has, whatever its ending. */
  private static boolean isList(Framing framing, @Nullable String column) {
    return framing.delimiter() == null
        && (column == null || (!framing.header() && column.equals("1")));
  }

  @Override
  public boolean needsBytes() {
    return compression != Compression.NONE;
  }

  @Override
  public boolean hasColumns() {
    return syntax != Syntax.PLAIN;
  }

  @Override
  public void export(Destination to, Batches<Entries> entries) throws IOException {
    if (syntax != Syntax.CSV && hasColumns()) {
      throw PermacodeException.invalid(
          "A dictionary can be exported only as Parquet, CSV or text.");
    }
    TextExport chunks = new TextExport(entries, hasColumns());
    TextOutput.write(to, compression, chunks.header(), 1, _ -> chunks);
  }
}
