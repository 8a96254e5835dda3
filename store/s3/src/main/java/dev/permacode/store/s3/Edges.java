package dev.permacode.store.s3;

import dev.permacode.store.Location.Status;
import java.io.IOException;
import java.util.LinkedHashMap;

/** The first and last bytes of the objects that were read lately, in a sixteenth of the heap. */
final class Edges {
  private static final long MOST_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 16, 512 << 20);

  /** About what an entry takes beside its bytes. */
  private static final int ENTRY_BYTES = 400;

  private record Edge(Bucket bucket, String key, Status version, long start) {}

  @FunctionalInterface
  interface Fetch {
    byte[] get() throws IOException;
  }

  private static final LinkedHashMap<Edge, byte[]> KEPT = new LinkedHashMap<>(16, 0.75f, true);
  private static long keptBytes;

  private Edges() {}

  static byte[] get(S3Location file, Status version, long start, Fetch fetch) throws IOException {
    Edge edge = new Edge(file.bucket, file.key, version, start);
    byte[] bytes;
    synchronized (KEPT) {
      bytes = KEPT.get(edge);
    }
    if (bytes == null) {
      bytes = fetch.get();
      keep(edge, bytes);
    }
    return bytes;
  }

  private static void keep(Edge edge, byte[] bytes) {
    synchronized (KEPT) {
      if (KEPT.putIfAbsent(edge, bytes) == null) {
        keptBytes += bytes.length + ENTRY_BYTES;
      }
      while (keptBytes > MOST_BYTES) {
        keptBytes -= KEPT.pollFirstEntry().getValue().length + ENTRY_BYTES;
      }
    }
  }
}
