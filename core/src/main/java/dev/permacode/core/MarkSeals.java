package dev.permacode.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.legacy.UnsealedChunks;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.Collection;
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

  /** The seal of a chunk that the command has taken over from a file whose mark was a copy. */
  public static final String OF_COPY = "copy";

  /** Python keeps this much of the digest. */
  private static final int DIGEST_BYTES = 16;

  /**
   * What a footer says of one row group's cells of a column.
   *
   * @param encodings their names, in the footer's order
   * @param countsPages whether it has {@code encoding_stats}
   * @param indexesPages whether it has an offset index
   * @param isGroupNumbered whether its row group has an {@code ordinal}
   * @param fileOffset its {@code file_offset}
   */
  public record Chunk(
      @Nullable String seal,
      List<String> encodings,
      boolean countsPages,
      boolean indexesPages,
      boolean isGroupNumbered,
      long fileOffset) {
    /**
     * Every release has placed chunks in this way. A program that joins files may keep what they
     * say of their chunks, but places those anew.
     */
    public boolean isPlacedByCommand() {
      return !indexesPages && !isGroupNumbered && fileOffset == 0;
    }
  }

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

  /**
   * Whether the command or Spark wrote a column's mark for all of these chunks.
   *
   * @param keys those of the footer's own metadata
   */
  public static boolean isMarkOwn(
      List<Chunk> chunks,
      @Nullable String markInTable,
      @Nullable String createdBy,
      Collection<String> keys) {
    if (markInTable == null) {
      return chunks.isEmpty() || areSparks(chunks, createdBy, keys);
    }
    String seal = ofChunk(markInTable);
    return chunks.stream().allMatch(it -> seal.equals(it.seal))
        || chunks.stream().allMatch(UnsealedChunks::isOurs);
  }

  /**
   * Spark has no room for a seal, and other programs share its {@code created_by}. But those that
   * write through parquet-java add a key of their own, and those that append whole row groups drop
   * the pages' indexes. So does the command, when it adds a column to a file of Spark's.
   */
  private static boolean areSparks(
      List<Chunk> chunks, @Nullable String createdBy, Collection<String> keys) {
    return createdBy != null
        && createdBy.startsWith("parquet-mr")
        && keys.stream().allMatch(key -> key.contains(".spark.") || key.startsWith("permacode."))
        && chunks.stream().allMatch(it -> it.seal == null)
        && (chunks.stream().allMatch(Chunk::indexesPages)
            || chunks.stream().allMatch(Chunk::isPlacedByCommand));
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
