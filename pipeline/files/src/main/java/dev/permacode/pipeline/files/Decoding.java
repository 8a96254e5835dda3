package dev.permacode.pipeline.files;

import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The values for one section of a column of codes. */
public final class Decoding implements Batches<Strings> {
  private final Column column;
  private final int section;
  private final Snapshot snapshot;
  private final LongAdder rowsDecoded;
  private final Batches<Codes> batches;
  private long rowsBefore;

  public Decoding(Column column, int section, Snapshot snapshot, LongAdder rowsDecoded) {
    this.column = column;
    this.section = section;
    this.snapshot = snapshot;
    this.rowsDecoded = rowsDecoded;
    batches = column.input().readCodes(section);
  }

  @Override
  public @Nullable Strings next() {
    Codes codes = batches.next();
    if (codes == null) {
      return null;
    }
    long first = snapshot.firstCode();
    long last = snapshot.size();
    for (int row = 0; row < codes.count(); row++) {
      if (codes.has(row) && (codes.get(row) < first || codes.get(row) > last)) {
        throw outside(codes.get(row), rowsBefore + row);
      }
    }
    rowsBefore += codes.count();
    rowsDecoded.add(codes.count());
    return snapshot.decode(codes);
  }

  private PermacodeException outside(long code, long rowInSection) {
    long row = rowInSection + 1;
    for (int earlier = 0; earlier < section; earlier++) {
      try (Batches<Codes> skipped = column.input().readCodes(earlier)) {
        for (Codes codes; (codes = skipped.next()) != null; ) {
          row += codes.count();
        }
      }
    }
    return column.source().invalid("row " + row, outside(code, snapshot));
  }

  /** What to say about a code that the version doesn't have. */
  public static String outside(long code, Snapshot snapshot) {
    return "code %s is not in version %d, whose highest is %d. Check the dictionary and --version."
        .formatted(Long.toUnsignedString(code), snapshot.version(), snapshot.size());
  }

  @Override
  public void close() {
    batches.close();
  }
}
