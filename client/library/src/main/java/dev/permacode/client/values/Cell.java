package dev.permacode.client.values;

import dev.permacode.core.values.Cells;

/**
 * One row that was kept to be looked at.
 *
 * @param row counts from 0, in its section or, once those are joined, in its source
 * @param value its bytes, as {@link Cells} holds them
 */
record Cell(long row, String value) {
  Cell after(long earlierRows) {
    return new Cell(earlierRows + row, value);
  }

  String shown() {
    return Cells.show(value);
  }
}
