package dev.permacode.formats.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.permacode.core.Bytes;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.TableFields;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.SortingColumn;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.jspecify.annotations.Nullable;

/** Writes one file from front to back: chunks, copied or new, and then the footer. */
final class TableWriter {
  /** Readers parse this, in this form, to decide whether to trust the statistics. */
  private static final String CREATED_BY = "permacode version 0.7.0 (build release)";

  private final OutputStream out;
  private final FileMetaData metadata;
  private final List<SchemaElement> added = new ArrayList<>();
  private final Map<String, Integer> newFieldIds;
  private long position;
  private List<ColumnChunk> chunks = new ArrayList<>();

  /** Starts a table that has no columns yet. */
  TableWriter(OutputStream out) throws IOException {
    this(out, Map.of());
  }

  /** The same, with field ids for its columns, by name. */
  TableWriter(OutputStream out, Map<String, Integer> newFieldIds) throws IOException {
    this(
        out,
        new FileMetaData(1, List.of(new SchemaElement("schema").setNum_children(0)), 0, List.of())
            .setColumn_orders(List.of())
            .setCreated_by(CREATED_BY),
        newFieldIds);
  }

  /**
   * Starts a table with another's columns. It keeps that file's {@code created_by}, by which
   * readers know the quirks of the chunks that are copied.
   *
   * @param newFieldIds of those new columns that are to have one, by name
   */
  TableWriter(OutputStream out, FileMetaData original, Map<String, Integer> newFieldIds)
      throws IOException {
    this.newFieldIds = newFieldIds;
    this.out = new BufferedOutputStream(out);
    metadata =
        new FileMetaData(original.version, new ArrayList<>(original.schema), 0, new ArrayList<>())
            .setKey_value_metadata(original.key_value_metadata)
            .setCreated_by(original.created_by);
    if (original.isSetColumn_orders()) {
      metadata.setColumn_orders(new ArrayList<>(original.column_orders));
    }
    write(Footer.MAGIC.getBytes(US_ASCII));
  }

  /** A column that is written here, in the order of the calls to {@link #addColumn}. */
  final class Column {
    private final SchemaElement element;

    private long chunkStart = -1;
    private int dictionaryBytes;
    private Statistics statistics = new Statistics();
    private long expandedBytes;
    private Page.Summary summary = Page.Summary.NO_ROWS;

    private Column(SchemaElement element) {
      this.element = element;
    }

    void write(Page page) throws IOException {
      if (chunkStart < 0) {
        chunkStart = position;
      }
      TableWriter.this.write(page.header());
      out.write(page.stored().bytes(), page.stored().position(), page.stored().remaining());
      position += page.stored().remaining();
      expandedBytes += page.expandedBytes();
      summary = summary.plus(page.summary());
    }

    /** It must be the chunk's first page, and all the others must refer to it. */
    void writeDictionary(Page page) throws IOException {
      write(page);
      dictionaryBytes = (int) (position - chunkStart);
    }

    /** Gives a chunk of text its least and greatest value. */
    void bound(byte[] least, byte[] greatest) {
      statistics.setMin_value(least).setMax_value(greatest);
    }

    private void becomeBinary() {
      element.unsetConverted_type();
      element.unsetLogicalType();
    }

    long rowsInChunk() {
      return summary.rows();
    }

    void endChunk() {
      if (!summary.text()) {
        // Readers refuse or mangle a string that isn't UTF-8, so the column becomes binary.
        becomeBinary();
      }
      statistics.setNull_count(summary.nulls());
      if (summary.least() <= summary.greatest()) {
        byte[] least = bytesOf(summary.least());
        byte[] greatest = bytesOf(summary.greatest());
        statistics.setMin_value(least).setMax_value(greatest).setMin(least).setMax(greatest);
      }
      ColumnMetaData chunk =
          new ColumnMetaData(
              element.type,
              dictionaryBytes == 0
                  ? List.of(Encoding.RLE, Encoding.PLAIN)
                  : List.of(Encoding.RLE, Encoding.PLAIN, Encoding.RLE_DICTIONARY),
              List.of(element.name),
              CompressionCodec.ZSTD,
              summary.rows(),
              expandedBytes,
              position - chunkStart,
              chunkStart + dictionaryBytes);
      if (dictionaryBytes > 0) {
        chunk.setDictionary_page_offset(chunkStart);
      }
      chunks.add(new ColumnChunk(0).setMeta_data(chunk.setStatistics(statistics)));
      chunkStart = -1;
      expandedBytes = 0;
      dictionaryBytes = 0;
      statistics = new Statistics();
      summary = Page.Summary.NO_ROWS;
    }
  }

  Column addColumn(String name, NewColumn kind) {
    return addColumn(name, kind == NewColumn.CODE ? TableFields.Kind.LONG : TableFields.Kind.TEXT);
  }

  private static SchemaElement elementOf(String name, TableFields.Kind kind) {
    SchemaElement element =
        new SchemaElement(name).setRepetition_type(FieldRepetitionType.OPTIONAL);
    return switch (kind) {
      case TEXT ->
          element
              .setType(Type.BYTE_ARRAY)
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()));
      case BINARY -> element.setType(Type.BYTE_ARRAY);
      case LONG -> element.setType(Type.INT64);
      case DATE ->
          element
              .setType(Type.INT32)
              .setConverted_type(ConvertedType.DATE)
              .setLogicalType(LogicalType.DATE(new DateType()));
      case TIMESTAMP, INSTANT ->
          element
              .setType(Type.INT64)
              .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(
                          kind == TableFields.Kind.INSTANT, TimeUnit.MICROS(new MicroSeconds()))));
    };
  }

  Column addColumn(String name, TableFields.Kind kind) {
    Column column = new Column(elementOf(name, kind));
    Integer fieldId = newFieldIds.get(name);
    if (fieldId != null) {
      column.element.setField_id(fieldId);
    }
    metadata.schema.add(column.element);
    added.add(column.element);
    SchemaElement root = metadata.schema.getFirst();
    root.setNum_children(root.num_children + 1);
    if (metadata.isSetColumn_orders()) {
      metadata.column_orders.add(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()));
    }
    return column;
  }

  /** Copies a chunk's pages as they are. Its page indexes and Bloom filter are left behind. */
  void copy(ColumnMetaData chunk, RangeReader file) throws IOException {
    long start = Footer.startOf(chunk);
    file.select(start, chunk.total_compressed_size);
    file.copyRemaining(out);
    long shift = position - start;
    if (chunk.dictionary_page_offset > 0) {
      chunk.dictionary_page_offset += shift;
    } else {
      chunk.unsetDictionary_page_offset();
    }
    chunk.data_page_offset += shift;
    chunk.unsetIndex_page_offset();
    chunk.unsetBloom_filter_offset();
    chunk.unsetBloom_filter_length();
    chunks.add(new ColumnChunk(0).setMeta_data(chunk));
    position += chunk.total_compressed_size;
  }

  void endRowGroup(long rows, @Nullable List<SortingColumn> sortedBy) {
    long start = Footer.startOf(chunks.getFirst().meta_data);
    long expandedBytes =
        chunks.stream().mapToLong(chunk -> chunk.meta_data.total_uncompressed_size).sum();
    metadata.row_groups.add(
        new RowGroup(chunks, expandedBytes, rows)
            .setFile_offset(start)
            .setTotal_compressed_size(position - start)
            .setSorting_columns(sortedBy));
    metadata.num_rows += rows;
    chunks = new ArrayList<>();
  }

  /** Writes the footer, with these marks by their columns' names, and flushes. */
  void finish(Map<String, String> marks) throws IOException {
    if (metadata.isSetKey_value_metadata()) {
      for (SchemaElement column : added) {
        metadata.setKey_value_metadata(StoredSchemas.extend(metadata.key_value_metadata, column));
      }
    }
    marks.forEach((column, mark) -> FooterMarks.write(metadata, column, mark));
    writeFooter(metadata, out);
    out.flush();
  }

  /** Adds an entry to the footer. */
  void note(String key, String value) {
    metadata.addToKey_value_metadata(new KeyValue(key).setValue(value));
  }

  static void writeFooter(FileMetaData metadata, OutputStream out) throws IOException {
    byte[] footer = Thrift.write(metadata);
    byte[] length = new byte[Integer.BYTES];
    Bytes.setInt(length, 0, footer.length);
    out.write(footer);
    out.write(length);
    out.write(Footer.MAGIC.getBytes(US_ASCII));
  }

  private void write(byte[] bytes) throws IOException {
    out.write(bytes);
    position += bytes.length;
  }

  private static byte[] bytesOf(long number) {
    byte[] bytes = new byte[Long.BYTES];
    Bytes.setLong(bytes, 0, number);
    return bytes;
  }
}
