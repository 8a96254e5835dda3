package dev.permacode.pipeline.columns;

import dev.permacode.core.strings.Codes;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.Rewrite;
import dev.permacode.formats.text.SharedRead;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.StepListener;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass over some files: it reads their chosen columns, and later writes each file once, with
 * all of their codes.
 */
public record Pass(List<Encoding> columns, StepListener progress) {
  /** Returns how many rows there are. */
  public long read() throws IOException, InterruptedException {
    List<Column> all = columns.stream().flatMap(column -> column.files().stream()).toList();
    progress.show(
        "Reading",
        () -> Column.bytesRead(all) / columns.size(),
        Column.totalBytes(all) / columns.size());
    List<Read> reads = new ArrayList<>();
    for (int file = 0; file < columns.getFirst().files().size(); file++) {
      planReads(file, reads);
    }
    reads.sort(Comparator.comparingLong(Read::bytes).reversed());
    Parallel.forEach(reads, Read::run);
    return columns.getFirst().rows();
  }

  /** One thread's work: a section of one column, or of all that share the read. */
  private record Read(List<ColumnSection> sections, @Nullable SharedRead shared, long bytes) {
    void run() throws InterruptedException {
      if (shared == null) {
        sections.getFirst().read();
      } else {
        ColumnSection.readTogether(sections, shared);
      }
    }
  }

  private void planReads(int file, List<Read> reads) {
    SharedRead shared =
        SharedRead.of(columns.stream().map(it -> it.files().get(file).input()).toList())
            .orElse(null);
    if (shared == null) {
      for (Encoding column : columns) {
        column.sectionsOf(file).forEach(it -> reads.add(new Read(List.of(it), null, it.bytes())));
      }
      return;
    }
    for (ColumnSection first : columns.getFirst().sectionsOf(file)) {
      List<ColumnSection> all =
          columns.stream().map(it -> it.sectionsOf(file).get(first.index)).toList();
      reads.add(new Read(all, shared, all.stream().mapToLong(ColumnSection::bytes).sum()));
    }
  }

  /**
   * Writes the codes as they come: a row without one is a null. Returns where the invalid rows are
   * listed, if they are.
   *
   * @param origins of each column's codes
   */
  public @Nullable String write(Output output, List<Table> tables, List<NamedMark> origins)
      throws IOException, InterruptedException {
    Encoding first = columns.getFirst();
    progress.show("Writing", first::rowsWritten, first.rows());
    String list =
        hasInvalid()
            ? output.listInvalid(out -> listInvalid(tables.getFirst().layout(), out))
            : null;
    output.write(origins.getFirst().mark(), origins.subList(1, origins.size()), contentsOf(tables));
    return list;
  }

  /**
   * A file may be begun before the columns are read. It asks for no code until it has its marks.
   */
  public Output.Contents contentsOf(List<Table> tables) {
    return (file, to) -> {
      Rewrite.Cells<Codes> codes =
          (column, section) -> {
            var _ = to.marks().get();
            return columns.get(column).codesOf(file, section);
          };
      tables.get(file).rewrite().writeCodes(to, codes);
      // A file with no rows has not waited yet.
      var _ = to.marks().get();
      return columns.getFirst().rowsOf(file);
    };
  }

  public boolean hasInvalid() {
    return columns.stream().anyMatch(column -> column.invalid() > 0);
  }

  public void listInvalid(Layout layout, OutputStream out) throws IOException {
    for (Encoding column : columns) {
      for (ColumnSection section : column.sections()) {
        section.listInvalid(layout, columns.size() > 1, out);
      }
    }
  }
}
