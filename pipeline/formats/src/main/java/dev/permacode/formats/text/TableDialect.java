package dev.permacode.formats.text;

import java.util.List;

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
  public final RowCheck check(boolean startsFile) {
    return table.file().options().exact() ? _ -> {} : new TableCheck(table, startsFile);
  }
}
