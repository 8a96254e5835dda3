package dev.permacode.iceberg.rows;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Source;
import dev.permacode.formats.TableFields;
import dev.permacode.formats.parquet.TableFileIds;
import dev.permacode.iceberg.catalog.PinnedTable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.hadoop.HadoopStreams;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.types.TypeUtil;
import org.apache.orc.OrcFile;
import org.apache.orc.Reader;
import org.apache.orc.TypeDescription;

/**
 * The names in a data file that has no field ids. Iceberg's reader gives nulls for a column that
 * the name mapping has only in another case, so a copy would lose values that other engines show.
 */
final class ImportedNames {
  private static final String ORC_FIELD_ID = "iceberg.id";

  private ImportedNames() {}

  /** Refuses a file in which engines would not find the same columns. */
  static void check(PinnedTable table, DataFile file) throws IOException {
    if (table.nameMapping().isEmpty()) {
      return;
    }
    List<String> names =
        switch (file.format()) {
          case AVRO -> inAvro(table.io().newInputFile(file));
          case ORC -> inOrc(table.io().newInputFile(file));
          default ->
              TableFileIds.namesIfNoIds(
                  new Source(
                      table.locate(file.location()),
                      file.location(),
                      null,
                      TableFields.unread(table.name().toString())));
        };
    Optional<String> problem =
        TypeUtil.indexById(table.metadata().schema().asStruct()).keySet().stream()
            .flatMap(id -> MappedNames.of(table, id).doubtAbout(names).stream())
            .findFirst();
    if (problem.isPresent()) {
      throw PermacodeException.invalid(file.location() + ": " + problem.get());
    }
  }

  private static List<String> inAvro(InputFile file) throws IOException {
    try (SeekableInputStream bytes = file.newStream();
        DataFileStream<Object> avro = new DataFileStream<>(bytes, new GenericDatumReader<>())) {
      boolean hasIds = avro.getSchema().getFields().stream().anyMatch(AvroSchemaUtil::hasFieldId);
      return hasIds ? List.of() : fieldsOf(avro.getSchema(), "").toList();
    }
  }

  private static Stream<String> fieldsOf(Schema type, String prefix) {
    return switch (type.getType()) {
      case UNION -> type.getTypes().stream().flatMap(each -> fieldsOf(each, prefix));
      case RECORD ->
          type.getFields().stream()
              .flatMap(
                  field ->
                      Stream.concat(
                          Stream.of(prefix + field.name()),
                          fieldsOf(field.schema(), prefix + field.name() + ".")));
      default -> Stream.empty();
    };
  }

  /** ORC's reader takes its bytes only from one of Hadoop's file systems. */
  private static List<String> inOrc(InputFile file) throws IOException {
    try (RawLocalFileSystem ofThisFile =
            new RawLocalFileSystem() {
              @Override
              public FSDataInputStream open(Path ignored) throws IOException {
                return new FSDataInputStream(HadoopStreams.wrap(file.newStream()));
              }
            };
        Reader orc =
            OrcFile.createReader(
                new Path("data.orc"),
                OrcFile.readerOptions(new Configuration(false))
                    .filesystem(ofThisFile)
                    .maxLength(file.getLength()))) {
      boolean hasIds =
          orc.getSchema().getChildren().stream()
              .anyMatch(it -> it.getAttributeValue(ORC_FIELD_ID) != null);
      return hasIds ? List.of() : fieldsOf(orc.getSchema(), "").toList();
    }
  }

  private static Stream<String> fieldsOf(TypeDescription type, String prefix) {
    if (type.getCategory() != TypeDescription.Category.STRUCT) {
      return Stream.empty();
    }
    return IntStream.range(0, type.getChildren().size())
        .boxed()
        .flatMap(
            i -> {
              String name = prefix + type.getFieldNames().get(i);
              return Stream.concat(
                  Stream.of(name), fieldsOf(type.getChildren().get(i), name + "."));
            });
  }
}
