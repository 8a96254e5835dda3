package dev.permacode.formats.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.permacode.core.MarkKeys;
import dev.permacode.core.TableSigns;
import dev.permacode.formats.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * A file's metadata, checked to agree with itself.
 *
 * @param metadata lacks the row groups that have no rows
 * @param columns the top level of the schema
 * @param start where it is in the file
 */
record Footer(FileMetaData metadata, List<Footer.Column> columns, long start) {
  static final String MAGIC = "PAR1";
  private static final String ENCRYPTED_MAGIC = "PARE";
  private static final int TAIL_BYTES = Integer.BYTES + MAGIC.length();

  /**
   * A column, or a field of a struct.
   *
   * @param name such as {@code user.id}
   * @param chunkIndex the position in each row group of its first chunk
   * @param optionalLevels how many of it and the structs around it may be null
   */
  record Column(String name, SchemaElement element, int chunkIndex, int optionalLevels) {}

  static Footer read(Source source) {
    try (RangeReader file = new RangeReader(source)) {
      long start = selectMetadata(file, source.sizeBytes());
      Footer footer = check(Thrift.read(new FileMetaData(), file, "its footer"), start);
      Joins.check(footer.metadata, file, start);
      Long rows = source.fields() == null ? null : source.fields().rows();
      if (source.fields() == null) {
        checkNotOfATable(footer.metadata);
      } else if (rows != null && rows != footer.metadata.num_rows) {
        throw new BadData(
            "it has %d rows, and its table's metadata says %d. Put back the file that the table lists."
                .formatted(footer.metadata.num_rows, rows));
      }
      return footer;
    } catch (BadData e) {
      source.checkUnchanged();
      throw source.invalid(e.problem());
    }
  }

  List<String> names() {
    return columns.stream().map(Column::name).toList();
  }

  /** The columns, and the fields of those structs that lead to the name. */
  List<Column> columnsTowards(String name) {
    return walk(Objects.requireNonNull(metadata.schema), name);
  }

  /** The columns, and the fields of all structs that are not repeated. */
  List<Column> columnsAndFields() {
    return walk(Objects.requireNonNull(metadata.schema), null);
  }

  private static List<Column> walk(List<SchemaElement> schema, @Nullable String wanted) {
    record Parent(String prefix, int optionalLevels) {}
    Parent elsewhere = new Parent("", -1);
    // One entry for each element that is still to come.
    Deque<Parent> parents = new ArrayDeque<>();
    List<Column> columns = new ArrayList<>();
    int leaves = 0;
    for (int i = 0; i < schema.size(); i++) {
      SchemaElement element = schema.get(i);
      Parent parent = i == 0 ? elsewhere : parents.poll();
      if (parent == null || element.num_children >= schema.size() - i - parents.size()) {
        throw BadData.damaged("its schema is not a tree");
      }
      Parent own = i == 0 ? new Parent("", 0) : elsewhere;
      if (parent.optionalLevels >= 0) {
        int levels =
            parent.optionalLevels
                + (element.repetition_type == FieldRepetitionType.OPTIONAL ? 1 : 0);
        String name = parent.prefix + element.name;
        columns.add(new Column(name, element, leaves, levels));
        if (element.repetition_type != FieldRepetitionType.REPEATED
            && (wanted == null
                || wanted.regionMatches(true, 0, name + ".", 0, name.length() + 1))) {
          own = new Parent(name + ".", levels);
        }
      }
      for (int child = 0; child < element.num_children; child++) {
        parents.push(own);
      }
      leaves += i > 0 && element.num_children <= 0 && element.isSetType() ? 1 : 0;
    }
    return columns;
  }

  /** Where a chunk's first page is. Some writers give offset 0 for "no dictionary". */
  static long startOf(ColumnMetaData chunk) {
    return chunk.dictionary_page_offset > 0
        ? Math.min(chunk.dictionary_page_offset, chunk.data_page_offset)
        : chunk.data_page_offset;
  }

  /** Gives where it starts. */
  private static long selectMetadata(RangeReader file, long fileBytes) {
    file.select(0, Math.min(fileBytes, MAGIC.length()));
    String head = text(file.take((int) file.remaining()));
    if (head.equals(ENCRYPTED_MAGIC)) {
      throw encrypted();
    }
    if (!head.equals(MAGIC)) {
      throw new BadData(
          (fileBytes == 0 ? "it is empty, so it is" : "it is")
              + " not a Parquet file. Check its name, and what wrote it.");
    }
    long metadataEnd = Math.max(fileBytes - TAIL_BYTES, MAGIC.length());
    file.select(metadataEnd, fileBytes - metadataEnd);
    Slice tail = file.take((int) file.remaining());
    int length = tail.remaining() == TAIL_BYTES ? tail.takeInt() : -1;
    if (length < 0 || !text(tail).equals(MAGIC)) {
      throw new BadData(
          "its end is missing: it was cut short, or is still being written."
              + " Copy or write the file again.");
    }
    file.select(metadataEnd - length, length);
    return metadataEnd - length;
  }

  private static String text(Slice slice) {
    return new String(slice.bytes(), slice.position(), slice.remaining(), US_ASCII);
  }

  private static BadData encrypted() {
    return new BadData("it is encrypted. Decrypt it first.");
  }

  private static Footer check(FileMetaData metadata, long start) {
    if (metadata.isSetEncryption_algorithm()) {
      throw encrypted();
    }
    List<SchemaElement> schema = Objects.requireNonNull(metadata.schema);
    if (schema.isEmpty()) {
      throw BadData.damaged("its schema is not a tree");
    }
    List<Column> columns = walk(schema, "");
    long leaves = schema.stream().skip(1).filter(e -> e.num_children <= 0 && e.isSetType()).count();
    metadata.row_groups.removeIf(group -> group.num_rows == 0);
    if (metadata.num_rows == 0) {
      // An early Rust writer left it so. The chunks and their pages must still agree.
      metadata.num_rows = metadata.row_groups.stream().mapToLong(group -> group.num_rows).sum();
    }
    long rowsLeft = metadata.num_rows;
    for (RowGroup group : metadata.row_groups) {
      if (group.num_rows < 0 || group.num_rows > rowsLeft || group.columns.size() != leaves) {
        throw BadData.damaged("a row group disagrees with the rest of the footer");
      }
      rowsLeft -= group.num_rows;
      group.columns.forEach(Footer::checkPresent);
    }
    if (rowsLeft != 0) {
      throw BadData.damaged("its row groups don't add up to its number of rows");
    }
    return new Footer(metadata, columns, start);
  }

  /** An earlier release's output may have kept its input's keys, and has a mark beside them. */
  private static void checkNotOfATable(FileMetaData metadata) {
    Set<String> keys = StoredSchemas.asMap(metadata.key_value_metadata).keySet();
    TableSigns.Sign sign = TableSigns.inFooter(keys).orElse(null);
    if (sign != null && keys.stream().noneMatch(key -> key.startsWith(MarkKeys.inTable("")))) {
      throw new BadData(
          "it is a file of %s (see %s in its footer). %s"
              .formatted(sign.table(), sign.name(), TableSigns.refusal()));
    }
  }

  private static void checkPresent(ColumnChunk chunk) {
    if (chunk.isSetFile_path() && !chunk.file_path.isEmpty()) {
      throw new BadData("it is a summary of other files, and holds no rows. Leave it out.");
    }
    if (!chunk.isSetMeta_data()) {
      throw BadData.damaged("its footer doesn't say where a column is");
    }
  }
}
