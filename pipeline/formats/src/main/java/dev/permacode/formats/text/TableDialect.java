package dev.permacode.formats.text;

import java.util.List;
import java.util.function.Consumer;

/** What delimited rows and plain lines share: both are a {@link Table}, under the same checks. */
abstract class TableDialect implements Dialect {
  final Table table;
  private final Rivals rivals;

  TableDialect(Table table) {
    this.table = table;
    rivals = new Rivals(table);
    Checks.ofStart(table);
  }

  @Override
  public final List<Span> sections(int sectionBytes) {
    return table.sections(sectionBytes);
  }

  @Override
  public final Rows rows(Window window) {
    return table.parser().apply(window);
  }

  @Override
  public final Consumer<Rows> watch() {
    return new Watch(table, rivals);
  }
}
