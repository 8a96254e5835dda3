package dev.permacode.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.Format;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Reads one column of an output, row by row. No input has a null, so a null here is an error. */
public interface ColumnReader extends Closeable {
  /** Moves to the next row; false at the end. */
  boolean next() throws IOException;

  long number();

  byte[] string();

  /** In CSV and TSV the column must be the last. */
  static ColumnReader open(Path file, Format format, String column) throws IOException {
    if (!Files.exists(file)) {
      throw new BenchException(file + " is missing.");
    }
    return format == Format.PARQUET ? new Parquet(file, column) : new Text(file, format, column);
  }

  /** Reads with parquet-java. */
  final class Parquet implements ColumnReader {
    private final Path file;
    private final ParquetFileReader groups;
    private final MessageType schema;
    private org.apache.parquet.column.@Nullable ColumnReader values;
    private long leftInGroup;

    private Parquet(Path file, String column) throws IOException {
      this.file = file;
      groups =
          ParquetFileReader.open(
              new LocalInputFile(file),
              ParquetReadOptions.builder(new PlainParquetConfiguration())
                  .usePageChecksumVerification(true)
                  .build());
      schema = new MessageType("wanted", groups.getFileMetaData().getSchema().getType(column));
      groups.setRequestedSchema(schema);
    }

    @Override
    public boolean next() throws IOException {
      if (values != null && leftInGroup > 0) {
        values.consume();
      } else {
        PageReadStore pages = groups.readNextRowGroup();
        if (pages == null) {
          return false;
        }
        leftInGroup = pages.getRowCount();
        values =
            new ColumnReadStoreImpl(
                    pages,
                    new GroupRecordConverter(schema).getRootConverter(),
                    schema,
                    groups.getFileMetaData().getCreatedBy())
                .getColumnReader(schema.getColumns().getFirst());
      }
      leftInGroup--;
      return true;
    }

    @Override
    public long number() {
      return present().getLong();
    }

    @Override
    public byte[] string() {
      return present().getBinary().getBytes();
    }

    private org.apache.parquet.column.ColumnReader present() {
      if (values == null
          || values.getCurrentDefinitionLevel() != values.getDescriptor().getMaxDefinitionLevel()) {
        throw new BenchException(file + " has a null.");
      }
      return values;
    }

    @Override
    public void close() throws IOException {
      groups.close();
    }
  }

  /** Reads a line for each row. */
  final class Text implements ColumnReader {
    private final Path file;
    private final BufferedReader lines;
    private final Function<String, String> cellOfLine;
    private String cell = "";

    private Text(Path file, Format format, String column) throws IOException {
      this.file = file;
      lines = new BufferedReader(new InputStreamReader(format.openText(file), UTF_8));
      cellOfLine =
          format.isJson()
              ? line -> JsonMapper.shared().readTree(line).required(column).asString()
              : line -> line.substring(Math.max(line.lastIndexOf(','), line.lastIndexOf('\t')) + 1);
      if (format.hasHeader() && !(next() && cell.equals(column))) {
        lines.close();
        throw new BenchException(file + "'s header does not end with " + column + ".");
      }
    }

    @Override
    public boolean next() throws IOException {
      String line = lines.readLine();
      if (line == null) {
        return false;
      }
      cell = cellOfLine.apply(line);
      return true;
    }

    @Override
    public long number() {
      try {
        return Long.parseLong(cell);
      } catch (NumberFormatException e) {
        throw new BenchException(file + " has '" + cell + "' in place of a code.");
      }
    }

    @Override
    public byte[] string() {
      return cell.getBytes(UTF_8);
    }

    @Override
    public void close() throws IOException {
      lines.close();
    }
  }
}
