package dev.permacode.pipeline.worker;

import dev.permacode.client.Dictionary;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Edition;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.Framing;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.SomeSections;
import dev.permacode.formats.Source;
import dev.permacode.formats.TableFields;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Table;
import dev.permacode.pipeline.dataset.FileRecord;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.tasks.Coder;
import dev.permacode.pipeline.tasks.Target;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of a job's files, with all that a worker needs to open them as the command did.
 *
 * @param sections null if the files are whole
 * @param kinds of each target's values
 * @param layout null if nothing is to be written
 */
record Batch(
    int number,
    List<File> files,
    @Nullable Sections sections,
    List<Subject> targets,
    List<ValueKind> kinds,
    Framing framing,
    boolean exact,
    boolean listsInvalid,
    @Nullable Layout layout) {

  /** From {@code first} until just before {@code end}. */
  record Sections(int first, int end) {}

  /** A {@link Target}, as it travels, with the placement that the command has of its dictionary. */
  record Subject(String dictionary, long id, Edition edition, @Nullable String column) {
    static List<Subject> of(List<Target> targets) {
      return targets.stream()
          .map(it -> of(it.dictionary().getUnchecked().topology(), it.column()))
          .toList();
    }

    static Subject of(Topology topology, @Nullable String column) {
      DictionarySpec spec = topology.layouts().getFirst().spec();
      return new Subject(spec.name(), spec.id(), topology.edition(spec.id()), column);
    }

    Target in(Dictionary found) {
      return new Target(dictionary, () -> found, column);
    }
  }

  /** An {@link InputFile}, as it travels. */
  record File(
      String name,
      String path,
      String label,
      Location.Status seen,
      FileRecord.@Nullable Stated listed,
      @Nullable TableFields fields) {
    static File of(InputFile file) {
      Source source = file.source();
      FileRecord listed = file.listed();
      return new File(
          file.name(),
          Locations.fullName(source.location()),
          source.name(),
          source.firstSeen(),
          listed == null ? null : FileRecord.Stated.of(listed),
          source.fields());
    }

    static List<InputFile> locate(List<File> files, Guard roots)
        throws IOException, InterruptedException {
      return Parallel.map(files, file -> file.under(roots));
    }

    private InputFile under(Guard roots) throws IOException {
      Location location = roots.locate(path, fields == null ? null : fields.table());
      Source source = new Source(location, label, seen, fields);
      source.checkUnchanged();

      return new InputFile(name, source, location.real(), listed);
    }
  }

  /** The files stay in their order, which is already that of their sizes. */
  Coder.Work open(Guard roots, List<Target> opened, NewColumn kind)
      throws IOException, InterruptedException {
    List<List<Column>> columns =
        Column.openEach(
            File.locate(files, roots),
            Target.columnsOf(opened),
            target -> new ReadOptions(framing, () -> kinds.get(target), exact));
    if (!columns.getFirst().stream()
        .map(Column::fileName)
        .toList()
        .equals(files.stream().map(File::name).toList())) {
      throw new IllegalStateException("Drafts go by position, and the files have changed places.");
    }
    return new Coder.Work(
        opened,
        columns.stream().map(each -> each.stream().map(this::narrow).toList()).toList(),
        layout == null ? List.of() : Table.of(columns, kind, layout),
        framing,
        exact,
        listsInvalid);
  }

  private Column narrow(Column whole) {
    return sections == null
        ? whole
        : new Column(whole.file(), new SomeSections(whole.input(), sections.first, sections.end));
  }
}
