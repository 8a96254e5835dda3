package dev.permacode.iceberg.rows;

import dev.permacode.formats.TableFields;
import dev.permacode.iceberg.catalog.PinnedTable;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.jspecify.annotations.Nullable;

/** Reads a table's name mapping, which tells the columns of files that have no field ids. */
final class MappedNames {
  /** One way to spell a field, with the structs around it. */
  private record Spelling(String name, @Nullable Integer id) {}

  private MappedNames() {}

  static TableFields.Names of(PinnedTable table, int id) {
    if (table.nameMapping().isEmpty()) {
      return TableFields.Names.UNMAPPED;
    }
    List<Spelling> all = spellingsOf(table.nameMapping().get().asMappedFields(), "").toList();
    List<String> own =
        all.stream().filter(it -> Integer.valueOf(id).equals(it.id)).map(Spelling::name).toList();
    // No file has a column that the mapping lacks, and an empty list would say that there is no
    // mapping.
    return new TableFields.Names(
        own.isEmpty() ? List.of(TableFields.nameById(id)) : own,
        all.stream()
            .map(Spelling::name)
            .filter(name -> !own.contains(name) && own.stream().anyMatch(name::equalsIgnoreCase))
            .toList());
  }

  private static Stream<Spelling> spellingsOf(@Nullable MappedFields fields, String prefix) {
    return fields == null
        ? Stream.empty()
        : fields.fields().stream().flatMap(field -> spellingsOf(field, prefix));
  }

  private static Stream<Spelling> spellingsOf(MappedField field, String prefix) {
    return field.names().stream()
        .flatMap(
            name ->
                Stream.concat(
                    Stream.of(new Spelling(prefix + name, field.id())),
                    spellingsOf(field.nestedMapping(), prefix + name + ".")));
  }
}
