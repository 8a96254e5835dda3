package dev.permacode.formats.parquet;

import dev.permacode.formats.Source;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * The new column's pages for one section, cut where its row groups end. A spare core makes the
 * first ones ahead of time, and the writer the rest, so a row group of any size fits in memory.
 */
final class SectionPages implements AutoCloseable {
  private static final int MOST_BYTES_AHEAD = 64 << 20;

  private final Source source;

  private final Supplier<PageEncoder> opener;
  private final Iterator<RowGroup> groups;
  private final Queue<Page> ahead = new ArrayDeque<>();
  private @Nullable PageEncoder encoder;
  private long rowsLeftInChunk;
  private boolean closed;

  SectionPages(Source source, List<RowGroup> section, Supplier<PageEncoder> opener) {
    this.source = source;

    this.opener = opener;
    groups = section.iterator();
  }

  synchronized SectionPages workAhead(BooleanSupplier pays) {
    for (int bytes = 0; bytes < MOST_BYTES_AHEAD && hasMore() && pays.getAsBoolean(); ) {
      Page page = encode().detached();
      ahead.add(page);
      bytes += page.stored().remaining();
    }
    return this;
  }

  synchronized Page next() {
    return ahead.isEmpty() ? encode() : ahead.remove();
  }

  private boolean hasMore() {
    return rowsLeftInChunk > 0 || groups.hasNext();
  }

  private Page encode() {
    if (closed) {
      throw new CancellationException();
    }
    if (encoder == null) {
      encoder = opener.get();
    }
    if (rowsLeftInChunk == 0) {
      rowsLeftInChunk = groups.next().num_rows;
    }
    Page page = encoder.next(rowsLeftInChunk);
    if (page == null) {
      throw source.changed();
    }
    rowsLeftInChunk -= page.summary().rows();
    if (!hasMore()) {
      page = page.detached();
      if (encoder.next(1) != null) {
        throw source.changed();
      }
      close();
    }
    return page;
  }

  @Override
  public synchronized void close() {
    closed = true;
    PageEncoder open = encoder;
    encoder = null;
    if (open != null) {
      open.close();
    }
  }
}
