package dev.permacode.formats.text;

import dev.permacode.formats.Framing;
import dev.permacode.formats.Framing.Escape;
import dev.permacode.formats.text.StyleSigns.Sign;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Refuses a table whose rows can be told apart in two ways, until an option says which is meant.
 * {@link CellCheck} does the same for what is in a value. No message shows one.
 */
final class TableCheck implements RowCheck {
  static final String OPEN_LINE_BREAK =
      "a line break in it may or may not end a row." + CellStyle.SAY_QUOTE;
  private static final Pattern ABOVE_ROWS = Pattern.compile("#(\\w+:)? .*|[+|]?--[-+|,;\\t ]*+");

  private final Table table;
  private final RowShape shape;
  private final Framing framing;
  private final boolean startsFile;
  private final boolean ofValues;
  private final boolean mayHoldRows;
  private final boolean valueEndsRow;

  /** Whether a carriage return at the end of a value would be written as it is. */
  private final boolean leavesReturns;

  private final CellCheck cells;
  private final TableEvidence evidence;
  private final Consumer<TableEvidence> whenRead;
  private boolean startsWithName;

  TableCheck(Table table, boolean startsFile, boolean ofValues, Consumer<TableEvidence> whenRead) {
    this.table = table;
    this.startsFile = startsFile;
    this.ofValues = ofValues;
    this.whenRead = whenRead;
    shape = table.shape();
    framing = table.file().framing();
    mayHoldRows = ofValues && !table.hasHeader() && framing.delimiter() == null;
    valueEndsRow = ofValues && shape.wanted() == shape.columns() - 1;
    leavesReturns =
        shape.style() == CellStyle.ESCAPED || (shape.style() == CellStyle.RAW && !table.isLines());
    evidence = new TableEvidence(table);
    cells = new CellCheck(table, evidence);
  }

  @Override
  public void check(Rows row) {
    checkFraming(row);
    if (row.valueLength <= 0) {
      return;
    }
    if (startsFile && evidence.values.count() < 2) {
      checkTop(row);
    }
    int end = row.valueStart + row.valueLength;
    boolean plain = ByteSearch.findUnusual(row.value, row.valueStart, end) == end;
    if (!plain && shape.columns() == 1) {
      FailedExport.refuseIfError(row);
    }
    if (!plain && mayHoldRows) {
      evidence.wholeRows.add(row.value, row.valueStart, end);
    }
    if (!plain && table.isLines() && shape.style() == CellStyle.RAW) {
      evidence.wholeRows.addReturns(row.value, row.valueStart, end);
    }
    if (ofValues) {
      cells.check(row, plain);
    } else {
      cells.checkIsARow(row);
    }
    evidence.alreadyUtf8.add(row);
    if (row.lacksLineBreak() && valueEndsRow && !row.valueIsQuoted) {
      evidence.openEnd = OpenEnd.of(row);
    }
    evidence.values.add(row);
  }

  private void checkFraming(Rows row) {
    if ((row.hasQuotedLineBreak || row.endsInOddReturn) && mayBeOtherRows(row)) {
      throw new BadRow(OPEN_LINE_BREAK);
    }
    if (row.mayEscapeQuote && framing.escape() == null) {
      throw new BadRow(
          "a backslash before a quote may or may not escape it." + CellStyle.SAY_ESCAPE);
    }
    if (row.hasNullMarker) {
      evidence.signs.note(Sign.NULL_MARKER, row);
    }
    if (leavesReturns && valueEndsRow && row.valueLength > 0 && !row.lacksLineBreak()) {
      boolean hasReturn = row.window.bytes[row.rowEnd] == '\r';
      evidence.signs.note(hasReturn ? Sign.CRLF_AFTER_VALUE : Sign.LINE_FEED_ALONE, row);
    }
    if (shape.columns() > 1) {
      evidence.totals.add(row);
      if (mayHoldRows && shape.delimiter().first == ',') {
        evidence.otherDelimiters.add(row);
      }
    }
    evidence.wholeRows.addRow(row);
  }

  /** To a writer that doesn't quote, {@code "smart tv} and a later {@code 27"} are two rows. */
  private boolean mayBeOtherRows(Rows row) {
    return framing.quote() == null
        && framing.escape() != Escape.SPARK
        && ((row.endsInOddReturn && shape.columns() == 1)
            || (row.hasQuotedLineBreak && !cells.isHeaderQuoted() && shape.linesAreRows(row)));
  }

  private void checkTop(Rows row) {
    if (ABOVE_ROWS.matcher(row.text()).matches()) {
      throw BadRow.unlessExact("it is a rule or a comment. Pass over it with --skip-rows.");
    }
    if (evidence.values.count() == 0) {
      checkFirst(row);
    } else if (startsWithName) {
      throw table.suspicionAtTop(
          "the first row looks like a header. If it is one, give its name with --column"
              + (table.isLines() ? "; if not, use --no-header." : ", and leave out --no-header."));
    }
  }

  private void checkFirst(Rows row) {
    String value = row.valueText();
    if (table.hasHeader()) {
      if (TypeNames.areAllOf(row, shape.delimiter())
          && !table.file().options().kindGuardsValues()) {
        throw BadRow.unlessExact(
            "it looks like a row of the columns' types. Remove it, or use --skip-rows %d --no-header --column %d."
                .formatted(framing.skippedLines() + 2, shape.wanted() + 1));
      }
    } else if (framing.header() || !table.isLines()) {
      startsWithName = Table.isUsualName(value);
      evidence.firstLine = table.isLines() ? new FirstLine(row) : null;
    }
  }

  @Override
  public void finish() {
    whenRead.accept(evidence);
  }
}
