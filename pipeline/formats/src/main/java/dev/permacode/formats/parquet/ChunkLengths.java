package dev.permacode.formats.parquet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;

/**
 * Puts right the lengths in a footer before its chunks are copied. Early writers left a dictionary
 * page's header out of them. Readers make up for that by reading on, which in a copy would lead
 * into another column. A chunk that ends just where the next thing starts needs no look.
 */
final class ChunkLengths {
  private ChunkLengths() {}

  static void mend(Footer footer, RangeReader file) {
    NavigableSet<Long> starts = new TreeSet<>(Set.of(footer.start()));
    List<ColumnMetaData> chunks = new ArrayList<>();
    for (RowGroup group : footer.metadata().row_groups) {
      for (ColumnChunk chunk : group.columns) {
        ColumnMetaData pages = Objects.requireNonNull(chunk.meta_data);
        chunks.add(pages);
        Collections.addAll(
            starts,
            Footer.startOf(pages),
            pages.bloom_filter_offset,
            chunk.column_index_offset,
            chunk.offset_index_offset);
      }
    }
    for (ColumnMetaData chunk : chunks) {
      long start = Footer.startOf(chunk);
      Long next = starts.higher(start);
      if (next == null) {
        throw BadData.damaged("its footer points outside the file");
      } else if (start + chunk.total_compressed_size != next) {
        long length = measure(file, start, next, chunk.num_values);
        chunk.total_uncompressed_size += length - chunk.total_compressed_size;
        chunk.total_compressed_size = length;
      }
    }
  }

  /** The length of the pages that hold so many values. */
  private static long measure(RangeReader file, long start, long limit, long values) {
    long end = start;
    for (long left = values; left > 0; ) {
      file.select(end, limit - end);
      PageHeader header = Thrift.read(new PageHeader(), file, "a page header");
      if (header.compressed_page_size < 0 || header.compressed_page_size > file.remaining()) {
        throw BadData.damaged("a column runs into the next");
      }
      end = limit - file.remaining() + header.compressed_page_size;
      if (header.data_page_header != null) {
        left -= header.data_page_header.num_values;
      } else if (header.data_page_header_v2 != null) {
        left -= header.data_page_header_v2.num_values;
      }
    }
    return end - start;
  }
}
