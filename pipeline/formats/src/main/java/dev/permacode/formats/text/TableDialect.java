package dev.permacode.formats.text;

import java.util.List;
import java.util.function.IntFunction;

/** What delimited rows and plain lines share: both are a {@link Table}, under the same checks. */
abstract class TableDialect implements Dialect {
  final Table table;

  TableDialect(Table table) {
    this.table = table;
  }

  @Override
  public final List<Span> sections(int sectionBytes) {
    return table.sections(sectionBytes);
  }

  @Override
  public final IntFunction<RowCheck> checks(int sections) {
    return checks(sections, true);
  }

  private IntFunction<RowCheck> checks(int sections, boolean ofValues) {
    FileEvidence<TableEvidence> whole = new FileEvidence<>(sections);
    return section ->
        new TableCheck(table, section == 0, ofValues, part -> whole.add(section, part));
  }

  @Override
  public final IntFunction<RowCheck> checksOfRows(int sections) {
    if (table.hasHeader()
        && !table.file().framing().headerIsCertain()
        && table.names().stream().noneMatch(Table::isUsualName)
        && !table.file().options().exact()) {
      throw table
          .file()
          .source()
          .invalid(
              "none of its own columns is named, so its first row may or may not be a header. If it is"
                  + " not, use --no-header. If it is, use --header.");
    }
    return checks(sections, false);
  }
}
