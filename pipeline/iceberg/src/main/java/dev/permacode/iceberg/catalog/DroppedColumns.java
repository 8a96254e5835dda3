package dev.permacode.iceberg.catalog;

import dev.permacode.formats.TableFields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/**
 * The dropped columns that older files are partitioned by, each with its last type. Without a type,
 * Iceberg reads a partition's value as it was written. A data file from before the column was
 * promoted would then not match a delete file from after.
 */
record DroppedColumns(PinnedTable table, Snapshot snapshot) {
  List<NestedField> all() {
    return table.metadata().specs().stream()
        .flatMap(spec -> spec.fields().stream())
        .map(PartitionField::sourceId)
        .distinct()
        .filter(id -> table.metadata().schema().findField(id) == null)
        .flatMap(
            id ->
                typeInSchemas(id)
                    .or(() -> typeInManifests(id))
                    .map(type -> NestedField.optional(id, TableFields.nameById(id), type))
                    .stream())
        .toList();
  }

  private Optional<Type> typeInSchemas(int id) {
    return table.metadata().schemas().stream()
        .sorted(Comparator.comparingInt(Schema::schemaId).reversed())
        .flatMap(schema -> Stream.ofNullable(schema.findType(id)))
        .findFirst();
  }

  /** An expiry may remove old schemas, but each manifest has the types of its own partitions. */
  private Optional<Type> typeInManifests(int id) {
    if (snapshot.deleteManifests(table.io()).isEmpty()) {
      return Optional.empty();
    }
    return snapshot.allManifests(table.io()).stream()
        .flatMap(
            manifest ->
                table.metadata().spec(manifest.partitionSpecId()).getFieldsBySourceId(id).stream()
                    .filter(DroppedColumns::hasTheTypeOfItsColumn)
                    .flatMap(
                        field -> Stream.ofNullable(schemaOf(manifest).findType(field.fieldId()))))
        .reduce(
            (one, other) ->
                TypeUtil.isPromotionAllowed(one, other.asPrimitiveType()) ? other : one);
  }

  private static boolean hasTheTypeOfItsColumn(PartitionField field) {
    return field.transform().isIdentity() || field.transform().toString().startsWith("truncate");
  }

  private Schema schemaOf(ManifestFile manifest) {
    try (SeekableInputStream bytes = table.io().newInputFile(manifest).newStream();
        DataFileStream<Object> file = new DataFileStream<>(bytes, new GenericDatumReader<>())) {
      return AvroSchemaUtil.toIceberg(file.getSchema());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
