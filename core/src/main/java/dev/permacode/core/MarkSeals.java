package dev.permacode.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.legacy.UnsealedChunks;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Tells a Parquet file's own mark from one that a program has copied. A table that is joined of
 * several keeps the first one's mark, so a copied mark may refuse codes, but passes none by itself.
 *
 * <p>The command seals each chunk of a marked column, in the chunk's own metadata, which a program
 * that writes the cells anew drops. The Python package can't write there, and seals {@linkplain
 * OfCodes the codes}.
 */
public final class MarkSeals {
  /** In a chunk's metadata, or in that of a field of Arrow's. */
  public static final String KEY = "permacode.seal";

  /** Python keeps this much of the digest. */
  private static final int DIGEST_BYTES = 16;

  /**
   * What a footer says of one row group's cells of a column.
   *
   * @param encodings their names, in the footer's order
   * @param countsPages whether it has {@code encoding_stats}
   */
  public record Chunk(@Nullable String seal, List<String> encodings, boolean countsPages) {}

  private MarkSeals() {}

  /** Where the metadata of the whole table has Python's seal. */
  public static String inTable(String column) {
    return KEY + "." + column;
  }

  public static String ofChunk(String mark) {
    CRC32C checksum = new CRC32C();
    checksum.update(mark.getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }

  /** Spark has no room for a seal, and keeps a mark only in its schema. Its word is taken. */
  public static boolean isSparksOwn(@Nullable String createdBy, @Nullable String markInTable) {
    return markInTable == null && createdBy != null && createdBy.startsWith("parquet-mr");
  }

  /** Whether the command wrote this mark for all of these chunks. */
  public static boolean areSealed(List<Chunk> chunks, @Nullable String markInTable) {
    if (markInTable == null) {
      return chunks.isEmpty();
    }
    String seal = ofChunk(markInTable);
    return chunks.stream().allMatch(it -> seal.equals(it.seal))
        || chunks.stream()
            .allMatch(it -> it.seal == null && UnsealedChunks.isOurs(it.encodings, it.countsPages));
  }

  /** Works out Python's seal: the SHA-256 of a column's codes in order, with 0 for a null. */
  public static final class OfCodes {
    private final MessageDigest digest = Sha256.start();
    private final ByteBuffer waiting = ByteBuffer.allocate(8 << 10).order(ByteOrder.LITTLE_ENDIAN);

    public void add(long code) {
      if (!waiting.putLong(code).hasRemaining()) {
        digest.update(waiting.flip());
        waiting.clear();
      }
    }

    /** Call it once, after the last code. A seal goes on with a colon and its values' kind. */
    public boolean fitsAny(List<String> seals) {
      digest.update(waiting.flip());
      String start = HexFormat.of().formatHex(digest.digest(), 0, DIGEST_BYTES) + ":";
      return seals.stream().anyMatch(seal -> seal.startsWith(start));
    }
  }
}
