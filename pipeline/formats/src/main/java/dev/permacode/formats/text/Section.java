package dev.permacode.formats.text;

import dev.permacode.core.PermacodeException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A span of whole rows. It remembers its first pass, so that a later one can't see other rows. */
final class Section {
  private record Pass(long checksum, long rows) {}

  private final TextFile file;
  private final Dialect dialect;
  private final Span span;
  private final long countedFrom;
  private final AtomicLong bytesRead = new AtomicLong();
  private final AtomicReference<@Nullable Pass> firstPass = new AtomicReference<>();

  /** The first section also counts the header's bytes as its own. */
  Section(TextFile file, Dialect dialect, Span span, boolean first) {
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

  /** Like {@link #open}, for rows that another pass reads first and that are now only copied. */
  Rows openToCopy() {
    return dialect.rowsToCopy(file.window(span));
  }

  void noteProgress(Window window) {
    bytesRead.accumulateAndGet(window.filePosition() - countedFrom, Math::max);
  }

  long bytesRead() {
    return bytesRead.get();
  }

  /** The checksum catches a change that left the file's size and time as they were. */
  void finishPass(Window window, long rows) {
    file.source().checkUnchanged();
    Pass pass = new Pass(window.checksum(), rows);
    Pass first = firstPass.compareAndExchange(null, pass);
    if (first != null && !first.equals(pass)) {
      throw changed();
    }
  }

  /** Fails if a pass found another number of rows. */
  void checkRowCount(long rows) {
    Pass first = firstPass.get();
    if (first != null && first.rows() != rows) {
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
