package dev.permacode.iceberg.mirror;

import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;
import static org.apache.iceberg.TableProperties.DEFAULT_NAME_MAPPING;

import dev.permacode.iceberg.catalog.PinnedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/**
 * The source with some more columns, file for file, as loading, encoding and decoding make it. The
 * target has the source's field ids, so renames, nesting, defaults and partition values carry over,
 * and a file's other columns can be copied unread.
 */
public abstract class FileForFileView implements View<FileForFileView.SourceFile> {
  /** New columns' ids start after the next multiple of this, where the source's won't reach. */
  private static final int ID_BLOCK = 1_000_000;

  /**
   * A column that the target adds.
   *
   * @param fromId the field id of the source's column that it is worked out from
   */
  public record AddedColumn(String name, Type.PrimitiveType type, int fromId) {}

  /** One of the source's data files, with the delete files that apply to it. */
  public record SourceFile(FileScanTask task) implements View.Unit {
    @Override
    public String key() {
      return UnitKeys.of(task);
    }

    @Override
    public long bytes() {
      return task.file().fileSizeInBytes();
    }

    @Override
    public PartitionSpec spec() {
      return task.spec();
    }
  }

  private final PinnedTable source;
  private final String work;
  private final List<AddedColumn> added;

  /**
   * Refuses a source that can't take the columns.
   *
   * @param work the command, and those of its options that change what it writes
   */
  protected FileForFileView(PinnedTable source, String work, List<AddedColumn> added) {
    this.source = source;
    this.work = work;
    this.added = List.copyOf(added);
    TargetShape.checkSupported(source.name(), source.metadata());
    Schema schema = source.metadata().schema();
    for (AddedColumn column : added) {
      if (schema.findField(column.fromId) == null) {
        throw TableRefusal.unsupported(
            "%s has lost the column that %s is made from.".formatted(source.name(), column.name));
      } else if (schema.caseInsensitiveFindField(column.name) != null) {
        throw TableRefusal.unsupported(
            "%s has a column %s already. Choose another name for the new one."
                .formatted(source.name(), column.name));
      }
    }
  }

  /** The field id that the target gives to the added column at this position. */
  protected final int idOfAdded(int position) {
    return (source.metadata().lastColumnId() / ID_BLOCK + 1) * ID_BLOCK + 1 + position;
  }

  private List<NestedField> addedFields() {
    List<NestedField> fields = new ArrayList<>();
    added.forEach(
        column ->
            fields.add(NestedField.optional(idOfAdded(fields.size()), column.name, column.type)));
    return fields;
  }

  @Override
  public final String recipe() {
    String columns =
        added.stream()
            .map(column -> "field " + column.fromId + " as " + column.name + " " + column.type)
            .collect(Collectors.joining(", "));
    return work + " " + source.metadata().uuid() + "; " + columns + "; ids from " + idOfAdded(0);
  }

  @Override
  public final TargetShape shape() {
    TableMetadata from = source.metadata();
    List<NestedField> columns = new ArrayList<>(from.schema().columns());
    columns.addAll(addedFields());
    return new TargetShape(
        Math.max(2, from.formatVersion()), new Schema(columns), from.spec(), nameMapping());
  }

  /**
   * Files that were imported without field ids are copied without, so the mapping must name the new
   * columns too.
   */
  private Map<String, String> nameMapping() {
    String json = source.metadata().properties().get(DEFAULT_NAME_MAPPING);
    if (json == null) {
      return Map.of();
    }
    NameMapping mapping = NameMappingParser.fromJson(json);
    List<MappedField> fields = new ArrayList<>(mapping.asMappedFields().fields());
    for (NestedField field : addedFields()) {
      if (mapping.find(field.name()) != null) {
        throw TableRefusal.unsupported(
            "Older files of %s may have a column %s. Choose another name for the new one."
                .formatted(source.name(), field.name()));
      }
      fields.add(MappedField.of(field.fieldId(), field.name()));
    }
    return Map.of(DEFAULT_NAME_MAPPING, NameMappingParser.toJson(NameMapping.of(fields)));
  }

  @Override
  public final Map<String, String> summary() {
    Snapshot at = source.head(MAIN_BRANCH);
    return Map.of(
        "permacode.source-snapshot", at == null ? "none" : Long.toString(at.snapshotId()),
        "permacode.source-millis", at == null ? "0" : Long.toString(at.timestampMillis()));
  }

  @Override
  public List<SourceFile> units(Bound bound) {
    return source.files(MAIN_BRANCH).stream()
        .filter(bound.selector())
        .map(SourceFile::new)
        .toList();
  }
}
