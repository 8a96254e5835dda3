package dev.permacode.pipeline.counts;

import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.ReadOptions;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Provenance;
import dev.permacode.pipeline.dataset.GroupColumn;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.NamedMark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

/** The columns of some files that name groups, or that conditions test. */
final class GroupColumns {
  private final List<GroupColumn> described = new ArrayList<>();
  private final IdentityHashMap<InputFile, List<Column>> byFile = new IdentityHashMap<>();

  /** Refuses a column that holds codes of several origins. The option is what named them. */
  GroupColumns(
      List<InputFile> files,
      List<String> names,
      String option,
      ReadOptions options,
      Merging merging)
      throws IOException, InterruptedException {
    for (String name : names) {
      // pandas makes floats of a column of integers on any day that it has a null.
      ValueKind kind =
          options.exact() && merging.synonymsOf(name) == Synonyms.BYTES
              ? ValueKind.BYTES
              : ValueKind.INTEGER;
      var forGroups = new ReadOptions(options.framing(), () -> kind, options.exact(), false);
      List<Column> columns = Column.openAnother(files, name, option, forGroups);
      NamedMark origin = Provenance.ofGroups(columns).merge(merging.assumeSame());
      described.add(
          new GroupColumn(name, Optional.ofNullable(origin).map(it -> it.mark().toString())));
      columns.forEach(it -> byFile.computeIfAbsent(it.file(), _ -> new ArrayList<>()).add(it));
    }
  }

  List<GroupColumn> described() {
    return described;
  }

  List<Column> of(InputFile file) {
    return byFile.getOrDefault(file, List.of());
  }
}
