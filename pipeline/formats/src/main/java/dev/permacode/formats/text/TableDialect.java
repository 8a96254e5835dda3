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
    FileEvidence<TableEvidence> whole = new FileEvidence<>(sections);
    return section -> new TableCheck(table, section == 0, part -> whole.add(section, part));
  }
}
