package dev.permacode.formats.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.Options;
import dev.permacode.formats.Source;
import dev.permacode.formats.ValueNumbering;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** Files written and read by DuckDB, by parquet-java and by the code under test. */
final class Tables {
  private Tables() {}

  static Input open(Path file, String column) {
    return Formats.open(new Source(file), column);
  }

  /** The column's values, a character for each byte. */
  static List<String> readValues(Path file, String column) {
    return readValues(file, column, "");
  }

  static List<String> readValues(Path file, String column, String options) {
    Input input = Formats.open(new Source(file), column, Options.of(options));
    List<String> values = new ArrayList<>();
    for (int section = 0; section < input.sections(); section++) {
      try (Batches<Strings> batches = input.readValues(section)) {
        for (Strings batch; (batch = batches.next()) != null; ) {
          for (int i = 0; i < batch.count(); i++) {
            values.add(
                batch.isNull(i)
                    ? null
                    : new String(batch.bytes(), batch.start(i), batch.length(i), ISO_8859_1));
          }
        }
      }
    }
    return values;
  }

  /** The same, by way of a number for each value that the reader asks about. */
  static List<String> readByNumber(Path file) {
    Input input = open(file, null);
    List<String> numbered = new ArrayList<>();
    ValueNumbering numbering =
        (batch, i) -> {
          numbered.add(new String(batch.bytes(), batch.start(i), batch.length(i), ISO_8859_1));
          return numbered.size() - 1;
        };
    List<String> values = new ArrayList<>();
    for (int section = 0; section < input.sections(); section++) {
      try (Batches<int[]> batches = input.readNumbers(section, numbering)) {
        for (int[] batch; (batch = batches.next()) != null; ) {
          for (int number : batch) {
            values.add(number == ValueNumbering.NULL ? null : numbered.get(number));
          }
        }
      }
    }
    return values;
  }

  static List<Long> readCodes(Path file, String column) {
    Input input = open(file, column);
    List<Long> codes = new ArrayList<>();
    for (int section = 0; section < input.sections(); section++) {
      try (Batches<Codes> batches = input.readCodes(section)) {
        for (Codes batch; (batch = batches.next()) != null; ) {
          for (int i = 0; i < batch.count(); i++) {
            codes.add(batch.has(i) ? batch.get(i) : null);
          }
        }
      }
    }
    return codes;
  }

  /** Runs a statement in DuckDB, and returns its first column as text. {@code $} is the file. */
  static List<String> duck(Path file, String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET threads = 2; SET autoinstall_known_extensions = false");
      if (statement.execute(sql.replace("$", "'" + file + "'"))) {
        try (ResultSet result = statement.getResultSet()) {
          while (result.next()) {
            rows.add(result.getString(1));
          }
        }
      }
    }
    return rows;
  }

  /** Writes one column, named id, with parquet-java. Strings have a character for each byte. */
  static void write(
      Path file, String field, List<?> rows, UnaryOperator<ExampleParquetWriter.Builder> options)
      throws IOException {
    MessageType schema = MessageTypeParser.parseMessageType("message table { " + field + "; }");
    ExampleParquetWriter.Builder builder =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withType(schema)
            .withWriteMode(ParquetFileWriter.Mode.OVERWRITE);
    try (ParquetWriter<Group> writer = options.apply(builder).build()) {
      for (Object value : rows) {
        Group row = new SimpleGroup(schema);
        switch (value) {
          case null -> {}
          case Integer number -> row.add(0, number.intValue());
          case Boolean truth -> row.add(0, truth.booleanValue());
          case Long number -> row.add(0, number.longValue());
          default ->
              row.add(0, Binary.fromConstantByteArray(value.toString().getBytes(ISO_8859_1)));
        }
        writer.write(row);
      }
    }
  }

  static ParquetFileReader javaReader(Path file) throws IOException {
    return ParquetFileReader.open(
        new LocalInputFile(file),
        ParquetReadOptions.builder().usePageChecksumVerification(true).build());
  }

  /** One column as parquet-java sees it, with page checksums verified. */
  static List<String> javaColumn(Path file, String column) throws IOException {
    List<String> values = new ArrayList<>();
    try (ParquetFileReader reader = javaReader(file)) {
      MessageType schema = reader.getFileMetaData().getSchema();
      int index = schema.getFieldIndex(column);
      for (PageReadStore group; (group = reader.readNextRowGroup()) != null; ) {
        RecordReader<Group> rows =
            new ColumnIOFactory()
                .getColumnIO(schema)
                .getRecordReader(group, new GroupRecordConverter(schema));
        for (long i = 0; i < group.getRowCount(); i++) {
          Group row = rows.read();
          values.add(
              row.getFieldRepetitionCount(index) == 0 ? null : row.getValueToString(index, 0));
        }
      }
    }
    return values;
  }
}
