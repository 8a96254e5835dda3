package dev.permacode.iceberg.mirror;

import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;
import static org.apache.iceberg.TableProperties.DEFAULT_NAME_MAPPING;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.permacode.formats.TableFields;
import dev.permacode.iceberg.catalog.PinnedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.StructProjection;

/**
 * The source with some more columns, file for file, as loading, encoding and decoding make it. The
 * target has the source's field ids, so renames, nesting, defaults and partition values carry over,
 * and a file's other columns can be copied unread.
 */
public abstract class FileForFileView implements View<FileForFileView.SourceFile> {
  /** New columns' ids start after the next multiple of this, where the source's won't reach. */
  private static final int ID_BLOCK = 1_000_000;

  private static final Pattern RECIPE = Pattern.compile("(\\S+); (field [^;]+); ids from (\\d+)");

  /**
   * A column that the target adds.
   *
   * @param fromId the field id of the source's column that it is worked out from
   */
  public record AddedColumn(String name, Type.PrimitiveType type, int fromId) {}

  /**
   * One of the source's data files, with the delete files that apply to it.
   *
   * @param spec the file's own, less the fields of columns that the target lacks
   */
  public record SourceFile(FileScanTask task, PartitionSpec spec, String keySuffix)
      implements View.Unit {
    @Override
    public String key() {
      return UnitKeys.of(task) + keySuffix;
    }

    @Override
    public long bytes() {
      return task.file().fileSizeInBytes();
    }

    @Override
    public long mostRows() {
      return task.file().recordCount();
    }

    @Override
    public long leastRows() {
      return task.deletes().isEmpty() ? mostRows() : 0;
    }

    @Override
    public StructLike partition() {
      return StructProjection.create(task.spec().partitionType(), spec.partitionType())
          .wrap(task.partition());
    }
  }

  private final PinnedTable source;
  private final String work;
  private final List<AddedColumn> added;
  private final boolean dropsOriginals;

  /**
   * Refuses a source that can't take the columns.
   *
   * @param work the command, and those of its options that change what it writes
   * @param dropsOriginals whether the target lacks the columns that the new ones are made from
   */
  protected FileForFileView(
      PinnedTable source, String work, List<AddedColumn> added, boolean dropsOriginals) {
    this.dropsOriginals = dropsOriginals;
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
            "%s has a column %s already. Rename that one, since the new column takes its name."
                .formatted(source.name(), column.name));
      }
    }
  }

  /** Names whatever else the new columns of every file are made from. */
  protected String keySuffix() {
    return "";
  }

  /** Names whatever else this one file is made from. */
  protected String keySuffixOf(FileScanTask file) {
    return "";
  }

  /** The field id that the target gives to the added column at this position. */
  protected final int idOfAdded(int position) {
    return (source.metadata().lastColumnId() / ID_BLOCK + 1) * ID_BLOCK + 1 + position;
  }

  protected final List<NestedField> addedFields() {
    List<NestedField> fields = new ArrayList<>();
    added.forEach(
        column ->
            fields.add(NestedField.optional(idOfAdded(fields.size()), column.name, column.type)));
    return fields;
  }

  /** It has no names, so the new columns are renamed along with the source's. */
  @Override
  public final String recipe() {
    String columns =
        added.stream()
            .map(column -> "field " + column.fromId + " as " + column.type)
            .collect(Collectors.joining(", "));
    return work
        + (dropsOriginals ? " and drop " : " ")
        + source.metadata().uuid()
        + "; "
        + columns
        + "; ids from "
        + idOfAdded(0);
  }

  /**
   * Given the recipe of such a target: the source and the column that an added column is made from.
   */
  public static Optional<String> originOf(String recipe, int addedId) {
    Matcher parts = RECIPE.matcher(recipe);
    if (!parts.find()) {
      return Optional.empty();
    }
    List<String> columns = List.of(parts.group(2).split(", "));
    int position = addedId - Integer.parseInt(parts.group(3));
    return position < 0 || position >= columns.size()
        ? Optional.empty()
        : Optional.of(parts.group(1) + " " + columns.get(position));
  }

  @Override
  public final TargetShape shape() {
    TableMetadata from = source.metadata();
    Schema schema = schema();
    Map<String, String> properties = new HashMap<>(nameMapping());
    properties.putAll(
        MirroredTable.codeFields(
            addedFields().stream()
                .filter(it -> it.type().equals(Types.LongType.get()))
                .map(NestedField::fieldId)
                .toList()));
    return new TargetShape(
        Math.max(2, from.formatVersion()), schema, narrowed(from.spec(), schema), properties);
  }

  private Schema schema() {
    List<NestedField> columns = new ArrayList<>(kept(source.metadata().schema().columns()));
    columns.addAll(addedFields());
    return new Schema(columns);
  }

  /** No struct may be empty, so one goes with its only field. */
  private List<NestedField> kept(List<NestedField> fields) {
    List<NestedField> kept = new ArrayList<>();
    for (NestedField field : fields) {
      if (dropsOriginals && field.type().isStructType()) {
        List<NestedField> inner = kept(field.type().asStructType().fields());
        if (!inner.isEmpty()) {
          kept.add(NestedField.from(field).ofType(Types.StructType.of(inner)).build());
        }
      } else if (!dropsOriginals || added.stream().noneMatch(it -> it.fromId == field.fieldId())) {
        kept.add(field);
      }
    }
    return kept;
  }

  /** JSON is the library's only public way to a spec whose fields keep their ids. */
  private static PartitionSpec narrowed(PartitionSpec spec, Schema schema) {
    JsonNode json = JsonUtil.parse(PartitionSpecParser.toJson(spec), node -> node);
    ((ArrayNode) json.get("fields"))
        .removeIf(field -> schema.findField(field.get("source-id").asInt()) == null);
    return PartitionSpecParser.fromJson(schema, json);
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
    List<MappedField> fields =
        new ArrayList<>(NameMappingParser.fromJson(json).asMappedFields().fields());
    for (NestedField field : addedFields()) {
      fields.add(MappedField.of(field.fieldId(), TableFields.nameById(field.fieldId())));
    }
    return Map.of(DEFAULT_NAME_MAPPING, NameMappingParser.toJson(NameMapping.of(fields)));
  }

  @Override
  public final Map<String, String> summary() {
    return SourceSnapshot.summaryFor(source, keySuffix());
  }

  @Override
  public final List<SourceFile> units() {
    return unitsOf(source.files(MAIN_BRANCH));
  }

  @Override
  public final Optional<List<SourceFile>> unitsAddedSince(Map<String, String> earlier) {
    return SourceSnapshot.filesAddedSince(earlier, source, keySuffix()).map(this::unitsOf);
  }

  protected List<SourceFile> unitsOf(List<FileScanTask> files) {
    Schema schema = schema();
    String suffix = keySuffix();
    Map<Integer, PartitionSpec> specs = new HashMap<>();
    // Format version 1 has no sequence numbers, to tell a path that was added again.
    Predicate<FileScanTask> isUnnumbered = task -> task.file().dataSequenceNumber() == 0;
    Map<String, Long> addedBy =
        files.stream().anyMatch(isUnnumbered) ? source.snapshotsThatAdded() : Map.of();
    return files.stream()
        .map(
            task ->
                new SourceFile(
                    task,
                    specs.computeIfAbsent(task.spec().specId(), _ -> narrowed(task.spec(), schema)),
                    suffix
                        + (isUnnumbered.test(task) ? "@" + addedBy.get(task.file().location()) : "")
                        + keySuffixOf(task)))
        .toList();
  }
}
