package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Cursor;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Rewrite;
import dev.permacode.formats.text.SectionWriter.CellWriter;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.function.Function;

/** A text file with new columns. */
record TextRewrite(
    TextFile file,
    Dialect dialect,
    List<TextSection> sections,
    OutputStyle inUtf8,
    List<String> newNames)
    implements Rewrite {
  @Override
  public String keptName(String column) {
    return dialect.keptName(column, inUtf8.dropped());
  }

  @Override
  public void writeCodes(Destination to, Cells<Codes> codes) throws IOException {
    write(to, codes, Cursor::overCodes, TextRewrite::writeCode);
  }

  @Override
  public void writeValues(Destination to, Cells<Strings> values) throws IOException {
    write(to, values, Cursor::overValues, TextRewrite::writeValue);
  }

  private <T> void write(
      Destination to,
      Cells<T> cells,
      Function<Batches<T>, Cursor<T>> cursor,
      CellWriter<T> cellWriter)
      throws IOException {
    Charset encoding = inUtf8.copiesRows() ? file.encoding() : UTF_8;
    OutputStyle style = encoding.equals(UTF_8) ? inUtf8 : FromUtf8.adapt(inUtf8, encoding);
    TextOutput.write(
        to,
        file.compression(),
        style.header(),
        sections.size(),
        i -> {
          Chunks rows =
              new SectionWriter<>(
                  sections.get(i), style, column -> cursor.apply(cells.of(column, i)), cellWriter);
          return encoding.equals(UTF_8) ? rows : new FromUtf8(rows, encoding);
        });
  }

  private static void writeCode(Codes codes, int row, OutputStyle style, ChunkSink out) {
    if (codes.has(row)) {
      out.addDecimal(codes.get(row));
    } else {
      style.writeNull(out);
    }
  }

  private static void writeValue(Strings values, int row, OutputStyle style, ChunkSink out) {
    if (values.isNull(row)) {
      style.writeNull(out);
    } else {
      int start = values.start(row);
      style.values().write(values.bytes(), start, start + values.length(row), out);
    }
  }
}
