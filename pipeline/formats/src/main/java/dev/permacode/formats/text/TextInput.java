package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Cursor;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.text.SectionWriter.CellWriter;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One column of a text file, in any dialect. */
final class TextInput implements Input {
  private final TextFile file;
  private final Dialect dialect;
  private final List<Section> sections = new ArrayList<>();

  TextInput(TextFile file, Dialect dialect, int sectionBytes) {
    this.file = file;
    this.dialect = dialect;
    List<Span> spans = dialect.sections(sectionBytes);
    IntFunction<RowCheck> checks = dialect.checks(spans.size());
    for (Span span : spans) {
      int number = sections.size();
      sections.add(new Section(file, dialect, span, number == 0, () -> checks.apply(number)));
    }
  }

  @Override
  public @Nullable String columnName() {
    return dialect.columnName();
  }

  @Override
  public boolean emptyMayBeNull() {
    return dialect.emptyMayBeNull();
  }

  @Override
  public @Nullable String newColumnName(NewColumn column, Layout layout) {
    return dialect.newColumnName(column, layout);
  }

  @Override
  public long fingerprintOfColumn() {
    return file.source().fingerprint();
  }

  @Override
  public int sections() {
    return sections.size();
  }

  @Override
  public long sectionBytes(int section) {
    return file.source().sizeBytes() / sections.size();
  }

  @Override
  public long bytesRead() {
    return sections.isEmpty()
        ? file.source().sizeBytes()
        : sections.stream().mapToLong(Section::bytesRead).sum();
  }

  @Override
  public Batches<Strings> readValues(int section) {
    return SectionReader.values(sections.get(section));
  }

  @Override
  public Batches<Codes> readCodes(int section) {
    return SectionReader.codes(sections.get(section));
  }

  @Override
  public void checkWritable(NewColumn column, Layout layout) {
    var _ = dialect.output(column, layout);
  }

  @Override
  public void writeCodes(Destination to, Layout layout, IntFunction<Batches<Codes>> codes)
      throws IOException {
    OutputStyle style = dialect.output(NewColumn.CODE, layout);
    write(to, style, section -> Cursor.overCodes(codes.apply(section)), TextInput::writeCode);
  }

  @Override
  public void writeValues(Destination to, Layout layout, IntFunction<Batches<Strings>> values)
      throws IOException {
    OutputStyle style = dialect.output(NewColumn.VALUE, layout);
    write(to, style, section -> Cursor.overValues(values.apply(section)), TextInput::writeValue);
  }

  private <T> void write(
      Destination to, OutputStyle inUtf8, IntFunction<Cursor<T>> cells, CellWriter<T> cellWriter)
      throws IOException {
    Charset encoding = inUtf8.copiesRows() ? file.encoding() : UTF_8;
    OutputStyle style = encoding.equals(UTF_8) ? inUtf8 : FromUtf8.adapt(inUtf8, encoding);
    TextOutput.write(
        to,
        file.compression(),
        style.header(),
        sections.size(),
        i -> {
          Chunks rows = new SectionWriter<>(sections.get(i), style, cells.apply(i), cellWriter);
          return encoding.equals(UTF_8) ? rows : new FromUtf8(rows, encoding);
        });
  }

  private static void writeCode(Codes codes, int row, OutputStyle style, Sink out) {
    if (codes.has(row)) {
      out.addDecimal(codes.get(row));
    } else {
      style.writeNull(out);
    }
  }

  private static void writeValue(Strings values, int row, OutputStyle style, Sink out) {
    if (values.isNull(row)) {
      style.writeNull(out);
    } else {
      int start = values.start(row);
      style.values().write(values.bytes(), start, start + values.length(row), out);
    }
  }
}
