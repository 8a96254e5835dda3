package dev.permacode.core.legacy;

import dev.permacode.core.MarkSeals;
import java.util.List;

/** The chunks of Parquet that the command wrote up to 0.6.0, which have no seal. */
public final class UnsealedChunks {
  private UnsealedChunks() {}

  /**
   * Those releases all described a chunk in this way. Arrow's writers and parquet-java count its
   * pages too. The file's {@code created_by} can't tell, since an output keeps its input's.
   */
  public static boolean isOurs(MarkSeals.Chunk chunk) {
    return chunk.seal() == null
        && chunk.isPlacedByCommand()
        && !chunk.countsPages()
        && chunk.encodings().equals(List.of("RLE", "PLAIN"));
  }
}
