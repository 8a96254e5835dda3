package dev.permacode.formats.parquet;

import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import org.jspecify.annotations.Nullable;

/** A section's rows as values. */
final class ValueBatches implements Batches<Strings> {
  private final ColumnReader reader;
  private final ValueText text;
  private final Strings batch;

  ValueBatches(ColumnReader reader, ValueText text, long rows) {
    int most = (int) Math.min(ROWS, rows);
    batch = new Strings(most, 40 * most);
    this.reader = reader;
    this.text = text;
  }

  @Override
  public @Nullable Strings next() {
    batch.clear();
    long earlierRows = reader.rowsBefore();
    try {
      while (batch.count() < ROWS && batch.totalBytes() < BYTES && reader.run() > 0) {
        int before = batch.count();
        int rows = Math.min(reader.run(), ROWS - before);
        Values values = reader.values();
        if (values == null) {
          addNulls(rows);
        } else {
          values.addTo(batch, text, Math.min(rows, Strings.STRIDE));
        }
        reader.consumed(batch.count() - before);
      }
    } catch (BadData e) {
      throw reader.failure(e, earlierRows + batch.count());
    }
    return batch.count() == 0 ? null : batch;
  }

  private void addNulls(int rows) {
    for (int i = 0; i < rows; i++) {
      batch.addNull();
    }
  }

  @Override
  public void close() {
    reader.close();
  }
}
