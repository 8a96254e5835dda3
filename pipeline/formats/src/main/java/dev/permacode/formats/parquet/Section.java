package dev.permacode.formats.parquet;

import dev.permacode.formats.Columns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * One column's chunks in a few neighbouring row groups: the work of one reader.
 *
 * @param firstRow how many of the file's rows come before
 */
record Section(long firstRow, List<Section.Chunk> chunks) {
  /** Small row groups are joined until a section has this many rows. */
  private static final int LEAST_ROWS = 200_000;

  /** {@code encodings} are those that the footer allows the chunk's data pages. */
  record Chunk(
      long start,
      long length,
      CompressionCodec codec,
      long rows,
      Set<Encoding> encodings,
      @Nullable Bounds bounds) {}

  /** The row groups of each of a file's sections. */
  static List<List<RowGroup>> groupsOf(FileMetaData file) {
    List<List<RowGroup>> sections = new ArrayList<>();
    long rows = LEAST_ROWS;
    for (RowGroup group : file.row_groups) {
      if (rows >= LEAST_ROWS) {
        sections.add(new ArrayList<>());
        rows = 0;
      }
      sections.getLast().add(group);
      rows += group.num_rows;
    }
    return sections;
  }

  /** With a null {@code boundsOf}, the chunks have no bounds. */
  static List<Section> of(Footer footer, Footer.Column column, @Nullable ValueType boundsOf) {
    List<Section> sections = new ArrayList<>();
    long firstRow = 0;
    for (List<RowGroup> groups : groupsOf(footer.metadata())) {
      List<Chunk> chunks = groups.stream().map(group -> chunkOf(group, column, boundsOf)).toList();
      sections.add(new Section(firstRow, chunks));
      firstRow += chunks.stream().mapToLong(Chunk::rows).sum();
    }
    return sections;
  }

  private static Chunk chunkOf(RowGroup group, Footer.Column column, @Nullable ValueType boundsOf) {
    ColumnMetaData chunk = Objects.requireNonNull(group.columns.get(column.chunkIndex()).meta_data);
    if (chunk.type != column.element().type || chunk.num_values != group.num_rows) {
      throw BadData.damaged("a column disagrees with the rest of the footer");
    }
    if (chunk instanceof LosslessProtocol.NewerChunk) {
      throw new BadData(
          "the column %s has an encoding or a codec that this release doesn't know. Write it again with the writer's defaults."
              .formatted(Columns.show(column.name())));
    }
    return new Chunk(
        Footer.startOf(chunk),
        chunk.total_compressed_size,
        chunk.codec,
        group.num_rows,
        encodingsOf(chunk),
        boundsOf == null ? null : Bounds.of(chunk.statistics, chunk.type, boundsOf));
  }

  /** By the chunk's counts of pages. Its list won't do: some writers give a fixed one, or none. */
  private static Set<Encoding> encodingsOf(ColumnMetaData chunk) {
    Set<Encoding> encodings = EnumSet.noneOf(Encoding.class);
    if (chunk.isSetEncoding_stats()) {
      chunk.encoding_stats.stream()
          .filter(pages -> pages.page_type != PageType.DICTIONARY_PAGE)
          .forEach(pages -> encodings.add(pages.encoding));
    }
    if (encodings.isEmpty()) {
      return EnumSet.allOf(Encoding.class);
    }
    // Writers mix up these two names for one encoding.
    Set<Encoding> dictionary = EnumSet.of(Encoding.PLAIN_DICTIONARY, Encoding.RLE_DICTIONARY);
    if (!Collections.disjoint(encodings, dictionary)) {
      encodings.addAll(dictionary);
    }
    return encodings;
  }
}
