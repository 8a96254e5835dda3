package dev.permacode.formats.text;

import org.jspecify.annotations.Nullable;

/** All that can be judged of a table only once every row has been seen. */
final class TableEvidence implements FileEvidence.Part<TableEvidence> {
  final ValueProfile values = new ValueProfile();
  final StyleSigns signs = new StyleSigns();
  final GluedHeader gluedHeader = new GluedHeader();
  final WholeRows wholeRows = new WholeRows();
  final Totals totals = new Totals();
  final OtherDelimiters otherDelimiters = new OtherDelimiters();
  final AlreadyUtf8 alreadyUtf8;
  @Nullable FirstLine firstLine;
  @Nullable OpenEnd openEnd;

  private final Table table;

  TableEvidence(Table table) {
    this.table = table;
    alreadyUtf8 = new AlreadyUtf8(table.file());
  }

  @Override
  public void add(TableEvidence other) {
    values.add(other.values);
    signs.add(other.signs);
    gluedHeader.add(other.gluedHeader);
    wholeRows.add(other.wholeRows);
    totals.add(other.totals);
    otherDelimiters.add(other.otherDelimiters);
    alreadyUtf8.add(other.alreadyUtf8);
    firstLine = firstLine == null ? other.firstLine : firstLine;
    openEnd = openEnd == null ? other.openEnd : openEnd;
  }

  @Override
  public void judge() {
    TextFile file = table.file();
    alreadyUtf8.judge();
    signs.judge(file);
    gluedHeader.judge(table, values);
    if (openEnd != null && openEnd.looksCut(values)) {
      throw file.errorAt(
          openEnd.offset(),
          0,
          BadRow.unlessExact(
              "the file ends with no line break, in a value that looks cut short. Copy the file"
                  + " again once it is whole. If it is whole, add the line break."));
    }
    wholeRows.judge(table, values.count());
    otherDelimiters.judge(table);
    totals.judge(file, values);
    if (firstLine != null && firstLine.mayBeHeader(values) && !file.options().kindGuardsValues()) {
      throw table.suspicionAtTop(
          "the first row is unlike the others. If it is a header, use --skip-rows 1; if not, use"
              + " --no-header.");
    }
  }
}
