package dev.permacode.formats.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/**
 * Finds files that were joined end to end. The last one's footer then points into the first, whose
 * rows would pass for the whole. The last file starts no later than the number of bytes that its
 * footer doesn't account for, so an ordinary file, which has few or none, costs nothing.
 */
final class Joins {
  /** The end of a footer, its length, the two magic numbers, and the start of a header. */
  private static final Pattern SEAM = Pattern.compile("(?s)\\x00.{3}[\\x00-\\x3f]PAR1PAR1\\x15");

  private static final int SEAM_BYTES = 14;
  private static final int BLOCK_BYTES = 256 << 10;

  private Joins() {}

  static void check(FileMetaData metadata, RangeReader file, long footerStart) {
    long unaccounted = footerStart - accountedEnd(metadata);
    long end = Math.min(footerStart + 1, unaccounted + SEAM_BYTES);
    for (long start = 0; unaccounted > 0 && start < end; start += BLOCK_BYTES) {
      file.select(start, Math.min(end - start, BLOCK_BYTES + SEAM_BYTES));
      Slice block = file.take((int) file.remaining());
      String text = new String(block.bytes(), block.position(), block.remaining(), ISO_8859_1);
      if (text.contains("PAR1PAR1") && SEAM.matcher(text).find()) {
        throw new BadData("it is several Parquet files, joined end to end. Give them one by one.");
      }
    }
  }

  private static long accountedEnd(FileMetaData metadata) {
    long end = Footer.MAGIC.length();
    for (RowGroup group : metadata.row_groups) {
      for (ColumnChunk chunk : group.columns) {
        ColumnMetaData pages = Objects.requireNonNull(chunk.meta_data);
        end = Math.max(end, Footer.startOf(pages) + pages.total_compressed_size);
        end = Math.max(end, pages.bloom_filter_offset + pages.bloom_filter_length);
        end = Math.max(end, chunk.column_index_offset + chunk.column_index_length);
        end = Math.max(end, chunk.offset_index_offset + chunk.offset_index_length);
      }
    }
    return end;
  }
}
