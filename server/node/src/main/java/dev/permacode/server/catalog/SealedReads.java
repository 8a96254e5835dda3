package dev.permacode.server.catalog;

import dev.permacode.consensus.Archive;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the archive's disk out of the catalog's monitor, where a read that hangs would hold up
 * every request. A query that needs a part is broken off, and run again once that has been read.
 */
final class SealedReads implements Archive {
  private record Parts(long file, int first, int count) {}

  private static final class Unread extends RuntimeException {
    private static final long serialVersionUID = 1;
    final transient Parts parts;

    Unread(Parts parts) {
      super(null, null, false, false);
      this.parts = parts;
    }
  }

  private final Object monitor;
  private final Archive files;

  /** For the query that has the monitor. Without it, parts are read at once. */
  private @Nullable Map<Parts, List<byte[]>> atHand;

  SealedReads(Object monitor, Archive files) {
    this.monitor = monitor;
    this.files = files;
  }

  /** Runs a query that changes nothing, under the monitor. A caller that holds that keeps it. */
  <T> T query(Supplier<T> query) {
    Map<Parts, List<byte[]>> parts = new HashMap<>();
    while (true) {
      try {
        return queryWith(parts, query);
      } catch (Unread unread) {
        Parts wanted = unread.parts;
        parts.put(wanted, files.read(wanted.file, wanted.first, wanted.count));
      }
    }
  }

  private <T> T queryWith(Map<Parts, List<byte[]>> parts, Supplier<T> query) {
    synchronized (monitor) {
      Map<Parts, List<byte[]>> outer = atHand;
      atHand = parts;
      try {
        return query.get();
      } finally {
        atHand = outer;
      }
    }
  }

  @Override
  public List<byte[]> read(long id, int first, int count) {
    Parts wanted = new Parts(id, first, count);
    List<byte[]> bytes = atHand == null ? files.read(id, first, count) : atHand.get(wanted);
    if (bytes == null) {
      throw new Unread(wanted);
    }
    return bytes;
  }

  @Override
  public int smallestFileBytes() {
    return files.smallestFileBytes();
  }

  @Override
  public void write(long id, List<byte[]> parts) {
    files.write(id, parts);
  }
}
