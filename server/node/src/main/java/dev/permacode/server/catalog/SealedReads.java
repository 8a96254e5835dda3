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
  private record Part(long file, int number) {}

  private static final class Unread extends RuntimeException {
    private static final long serialVersionUID = 1;
    final long file;
    final int number;

    Unread(long file, int number) {
      super(null, null, false, false);
      this.file = file;
      this.number = number;
    }
  }

  private final Object monitor;
  private final Archive files;

  /** For the query that has the monitor. Without it, parts are read at once. */
  private @Nullable Map<Part, byte[]> atHand;

  SealedReads(Object monitor, Archive files) {
    this.monitor = monitor;
    this.files = files;
  }

  /** Runs a query that changes nothing, under the monitor. A caller that holds that keeps it. */
  <T> T query(Supplier<T> query) {
    Map<Part, byte[]> parts = new HashMap<>();
    while (true) {
      try {
        return queryWith(parts, query);
      } catch (Unread wanted) {
        parts.put(new Part(wanted.file, wanted.number), files.read(wanted.file, wanted.number));
      }
    }
  }

  private <T> T queryWith(Map<Part, byte[]> parts, Supplier<T> query) {
    synchronized (monitor) {
      Map<Part, byte[]> outer = atHand;
      atHand = parts;
      try {
        return query.get();
      } finally {
        atHand = outer;
      }
    }
  }

  @Override
  public byte[] read(long id, int part) {
    byte[] bytes = atHand == null ? files.read(id, part) : atHand.get(new Part(id, part));
    if (bytes == null) {
      throw new Unread(id, part);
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
