package dev.permacode.formats.text;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Rewrite;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One column of a text file, in any dialect. */
final class TextInput implements Input {
  private final TextFile file;
  private final Dialect dialect;
  private final List<TextSection> sections = new ArrayList<>();

  private final List<Span> spans;
  private final boolean isAlone;

  TextInput(TextFile file, Dialect dialect, int sectionBytes) {
    this(file, dialect, dialect.sections(sectionBytes), false);
  }

  private TextInput(TextFile file, Dialect dialect, List<Span> spans, boolean isAlone) {
    this.file = file;
    this.dialect = dialect;
    this.spans = spans;
    this.isAlone = isAlone;
    IntFunction<RowCheck> checks =
        isAlone ? dialect.checksOfRows(spans.size()) : dialect.checks(spans.size());
    for (Span span : spans) {
      int number = sections.size();
      sections.add(new TextSection(file, dialect, span, number == 0, () -> checks.apply(number)));
    }
  }

  TextSection section(int index) {
    return sections.get(index);
  }

  boolean hasRowsOf(TextInput other) {
    return sections() == other.sections()
        && IntStream.range(0, sections()).allMatch(i -> section(i).hasRowsOf(other.section(i)));
  }

  @Override
  public @Nullable String columnName() {
    return dialect.columnName();
  }

  @Override
  public boolean isAbsent() {
    return dialect instanceof JsonDialect json && json.lacksColumn();
  }

  @Override
  public boolean emptyMayBeNull() {
    return dialect.emptyMayBeNull();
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
        : sections.stream().mapToLong(TextSection::bytesRead).sum();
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
  public Batches<Strings> repeat(int section, byte @Nullable [] value) {
    return repeat(section, value, section(section).open());
  }

  /** Beside a column of the file's own, the rows are checked as that is read. */
  SectionReader.OfValues repeat(int index, byte @Nullable [] value, Rows parser) {
    TextSection section = section(index);
    return SectionReader.repeating(section, isAlone ? section.check() : _ -> {}, value, parser);
  }

  @Override
  public TextInput alone() {
    return new TextInput(file, dialect, spans, true);
  }

  @Override
  public Rewrite rewrite(List<Input> columns, NewColumn kind, Layout layout) {
    if (columns.stream()
        .anyMatch(it -> it instanceof TextInput other && !dialect.agreesWith(other.dialect))) {
      throw file.source()
          .invalid(
              "no one delimiter gives all of these columns. Say which it has, with --delimiter.");
    }
    List<String> originals = Columns.namesOf(columns);
    return new TextRewrite(
        file,
        dialect,
        sections,
        dialect.output(originals, kind, layout),
        dialect.newNames(originals, kind, layout));
  }
}
