package dev.permacode.formats.text;

import dev.permacode.core.PermacodeException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** A span of whole rows. It remembers how many its first pass found. */
final class TextSection {
  private static final long UNKNOWN = -1;

  private final TextFile file;
  private final Dialect dialect;
  private final Span span;
  private final Supplier<RowCheck> checks;
  private final long countedFrom;
  private final AtomicLong bytesRead = new AtomicLong();
  private final AtomicLong rowCount = new AtomicLong(UNKNOWN);

  /** The first section also counts the header's bytes as its own. */
  TextSection(TextFile file, Dialect dialect, Span span, boolean first, Supplier<RowCheck> checks) {
    this.checks = checks;
    this.file = file;
    this.dialect = dialect;
    this.span = span;
    countedFrom = first ? 0 : span.start();
  }

  boolean isFirst() {
    return countedFrom == 0;
  }

  /** Starts a pass. The caller closes the rows' window. */
  Rows open() {
    return dialect.rows(file.window(span));
  }

  /** For a pass over another column's window. */
  Rows openOn(Window window) {
    return dialect.rows(window);
  }

  boolean hasRowsOf(TextSection other) {
    return file.source().equals(other.file.source())
        && span.equals(other.span)
        && dialect.agreesWith(other.dialect);
  }

  RowCheck check() {
    return file.options().exact() ? _ -> {} : checks.get();
  }

  /** Like {@link #open}, for rows that another pass reads first and that are now only copied. */
  Rows openToCopy(List<String> dropped) {
    return dialect.rowsToCopy(file.window(span), dropped);
  }

  void noteProgress(Window window) {
    bytesRead.accumulateAndGet(window.filePosition() - countedFrom, Math::max);
  }

  long bytesRead() {
    return bytesRead.get();
  }

  void finishPass(long rows) {
    file.source().checkUnchanged();
    rowCount.compareAndSet(UNKNOWN, rows);
    checkRowCount(rows);
  }

  /** Fails if a pass found another number of rows. */
  void checkRowCount(long rows) {
    if (rowCount.get() != UNKNOWN && rowCount.get() != rows) {
      throw changed();
    }
  }

  PermacodeException changed() {
    return file.source().changed();
  }

  PermacodeException errorAt(Rows rows, BadRow cause) {
    return file.errorAt(rows.rowOffset(), 0, cause);
  }

  /** For formats that have one row on each line. */
  PermacodeException errorAtRow(long row, BadRow cause) {
    return file.errorAt(span.start(), row, cause);
  }
}
