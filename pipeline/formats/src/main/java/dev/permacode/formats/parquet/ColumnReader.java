package dev.permacode.formats.parquet;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Source;
import java.util.Iterator;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Goes through a section's pages, in runs of rows that are all null or all have values. */
final class ColumnReader implements AutoCloseable {
  private final Source source;
  private final SchemaElement column;
  private final int presentLevel;
  private final Iterator<Section.Chunk> chunks;
  private final LongConsumer progress;
  private final RangeReader file;
  private final @Nullable PageMemory memory;
  private final Buffer pageBuffer = new Buffer();
  private final Buffer dictionaryBuffer = new Buffer();

  private CompressionCodec codec = CompressionCodec.UNCOMPRESSED;
  private Set<Encoding> allowedEncodings = Set.of();
  private Values.@Nullable Dictionary dictionary;
  private @Nullable Bounds bounds;
  private boolean entriesAreInBounds;
  private long rowsAfterPage;

  private @Nullable HybridDecoder presence;
  private Encoding encoding = Encoding.PLAIN;
  private @Nullable Slice encodedValues;
  private @Nullable Values values;
  private boolean hasChecksum;

  /** The same values again, to be held against the bounds as they are consumed. */
  private @Nullable Values unchecked;

  private int rowsAfterRun;

  private boolean nullRun;
  private int rowsInRun;
  private long rowsBefore;

  /**
   * Reads nothing yet.
   *
   * @param progress hears of each page's number of rows
   * @param takesTurns whether to wait for memory, which is safe if no other reader waits for it
   */
  ColumnReader(
      Source source,
      Footer.Column chosen,
      Section section,
      LongConsumer progress,
      boolean takesTurns) {
    memory = takesTurns ? new PageMemory(source) : null;
    this.source = source;
    column = chosen.element();
    presentLevel = chosen.optionalLevels();
    this.progress = progress;
    chunks = section.chunks().iterator();
    rowsBefore = section.firstRow();
    file = new RangeReader(source);
  }

  /** How many rows the current run has left, starting a run if need be; 0 at the section's end. */
  int run() {
    if (rowsInRun == 0 && (rowsAfterRun > 0 || nextDataPage())) {
      int level = presence == null ? 0 : presence.next();
      if (level > presentLevel) {
        throw BadData.damaged("a row is neither null nor not null");
      }
      nullRun = level < presentLevel;
      rowsInRun = presence == null ? rowsAfterRun : 1 + presence.skipRepeats(rowsAfterRun - 1);
      rowsAfterRun -= rowsInRun;
    }
    return rowsInRun;
  }

  /** The run's values, or null if its rows are null. */
  @Nullable Values values() {
    if (nullRun) {
      return null;
    }
    // Not sooner, because a page of nulls may lack even its encoding's header.
    if (values == null) {
      // No checksum covers a page's header, and another encoding can give other values.
      if (!allowedEncodings.contains(encoding)) {
        throw BadData.damaged(
            "a page is encoded as " + encoding + ", which its footer doesn't list");
      }
      Slice data = Objects.requireNonNull(encodedValues);
      boolean usesDictionary =
          encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY;
      if (bounds != null && !hasChecksum && !(usesDictionary && entriesAreInBounds)) {
        Slice copy = new Slice(data.bytes(), data.position(), data.remaining());
        unchecked = Values.of(column, encoding, copy, dictionary);
      }
      values = Values.of(column, encoding, data, dictionary);
    }
    return values;
  }

  Values.@Nullable Dictionary dictionary() {
    return dictionary;
  }

  /** Notes that the caller has been through that many of the run's rows. */
  void consumed(int rows) {
    if (bounds != null && unchecked != null && !nullRun) {
      bounds.check(unchecked, rows);
    }
    rowsInRun -= rows;
    rowsBefore += rows;
  }

  /** How many of the file's rows come before the first that was not consumed. */
  long rowsBefore() {
    return rowsBefore;
  }

  /** The error for the user, about the row that has the given number of rows before it. */
  PermacodeException failure(BadData cause, long earlierRows) {
    source.checkUnchanged();
    return source.invalid("row " + (earlierRows + 1), cause.problem());
  }

  private boolean nextDataPage() {
    while (rowsAfterRun == 0) {
      if (rowsAfterPage > 0) {
        readPage();
      } else if (chunks.hasNext()) {
        startChunk();
      } else {
        source.checkUnchanged();
        return false;
      }
    }
    return true;
  }

  private void startChunk() {
    Section.Chunk chunk = chunks.next();
    file.select(chunk.start(), chunk.length());
    codec = chunk.codec();
    allowedEncodings = chunk.encodings();
    bounds = chunk.bounds();
    rowsAfterPage = chunk.rows();
    dictionary = null;
  }

  /**
   * In place of {@link #run}: the entries of the next chunk's dictionary, or null unless all of its
   * values are among them. It expands no other page.
   */
  @Nullable Values onlyEntriesOfNextChunk() {
    rowsBefore += rowsAfterPage;
    startChunk();
    Values entries = null;
    for (long left = rowsAfterPage; left > 0; ) {
      PageHeader header = Thrift.read(new PageHeader(), file, "a page header");
      Slice stored = takeChecked(header);
      DataPageHeader data = header.data_page_header;
      if (header.type == PageType.DICTIONARY_PAGE && dictionary == null) {
        entries = Values.of(column, Encoding.PLAIN, readDictionary(header, stored), null);
      } else if (header.type == PageType.DATA_PAGE
          && data != null
          && data.encoding == Encoding.RLE_DICTIONARY) {
        left -= data.num_values;
      } else {
        return null;
      }
    }
    return entries;
  }

  private Slice takeChecked(PageHeader header) {
    if (memory != null) {
      memory.reserve((long) header.compressed_page_size + header.uncompressed_page_size);
    }
    Slice stored = file.take(header.compressed_page_size);
    hasChecksum = header.isSetCrc();
    if (hasChecksum && header.crc != Page.checksum(stored)) {
      throw BadData.damaged("a page fails its checksum");
    }
    return stored;
  }

  private void readPage() {
    PageHeader header = Thrift.read(new PageHeader(), file, "a page header");
    Slice stored = takeChecked(header);
    int size = header.uncompressed_page_size;
    switch (header.type) {
      case DICTIONARY_PAGE -> readDictionary(header, stored);
      case DATA_PAGE -> startPage(required(header.data_page_header), stored, size);
      case DATA_PAGE_V2 -> startPage(required(header.data_page_header_v2), stored, size);
      case INDEX_PAGE -> {}
    }
  }

  private static <T> T required(@Nullable T part) {
    if (part == null) {
      throw BadData.damaged("a page header is incomplete");
    }
    return part;
  }

  /** Returns the page. */
  private Slice readDictionary(PageHeader header, Slice stored) {
    int size = header.uncompressed_page_size;
    Slice page = Decompression.expand(codec, stored, size, dictionaryBuffer);
    if (codec == CompressionCodec.UNCOMPRESSED) {
      // It must outlast the file's buffer.
      byte[] copy = dictionaryBuffer.atLeast(size);
      System.arraycopy(page.bytes(), page.position(), copy, 0, size);
      page = new Slice(copy, 0, size);
    }
    Values entries = Values.of(column, Encoding.PLAIN, page.fork(), null);
    dictionary =
        Values.Dictionary.read(
            column, page.fork(), required(header.dictionary_page_header).num_values);
    entriesAreInBounds =
        bounds != null && !hasChecksum && bounds.holdFor(entries, dictionary.entries().length);
    return page;
  }

  private void startPage(DataPageHeader header, Slice stored, int size) {
    Slice page = Decompression.expand(codec, stored, size, pageBuffer);
    if (isOptional() && header.definition_level_encoding != Encoding.RLE) {
      throw new BadData("its nulls are encoded in a way that was given up. Write the file again.");
    }
    Slice levels = page.takeSlice(isOptional() ? page.takeInt() : 0);
    startRows(header.num_values, levels, header.encoding, page);
  }

  /** In version 2, the levels come first and are not compressed. */
  private void startPage(DataPageHeaderV2 header, Slice stored, int size) {
    stored.take(header.repetition_levels_byte_length);
    Slice levels = stored.takeSlice(header.definition_levels_byte_length);
    Slice page =
        Decompression.expand(
            header.is_compressed ? codec : CompressionCodec.UNCOMPRESSED,
            stored,
            size - header.repetition_levels_byte_length - header.definition_levels_byte_length,
            pageBuffer);
    startRows(header.num_values, levels, header.encoding, page);
  }

  private void startRows(int rows, Slice levels, Encoding valueEncoding, Slice page) {
    if (rows < 0 || rows > rowsAfterPage) {
      throw BadData.damaged("a page has more rows than its row group");
    }
    rowsAfterPage -= rows;
    rowsAfterRun = rows;
    presence =
        isOptional()
            ? new HybridDecoder(levels, Integer.SIZE - Integer.numberOfLeadingZeros(presentLevel))
            : null;
    encoding = valueEncoding;
    encodedValues = page;
    values = null;
    unchecked = null;
    progress.accept(rows);
  }

  private boolean isOptional() {
    return presentLevel > 0;
  }

  @Override
  public void close() {
    // The next reader may take this one's memory before this one is garbage.
    dictionary = null;
    presence = null;
    encodedValues = null;
    values = null;
    unchecked = null;
    pageBuffer.close();
    dictionaryBuffer.close();
    try (var _ = memory) {
      file.close();
    }
  }
}
