package dev.permacode.formats.text;

import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Input;
import dev.permacode.formats.Partition;
import dev.permacode.formats.TableFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Several columns of one text file, whose bytes are fetched and decompressed once for all. */
public final class SharedRead {
  private final List<Input> columns;

  private SharedRead(List<Input> columns) {
    this.columns = columns;
  }

  /** Empty unless they are several columns of text, and cut it into the same rows. */
  public static Optional<SharedRead> of(List<Input> columns) {
    boolean canShare =
        columns.size() > 1
            && rowsOf(columns.getFirst()) instanceof TextInput first
            && columns.stream()
                .allMatch(it -> rowsOf(it) instanceof TextInput other && first.hasRowsOf(other));
    return canShare ? Optional.of(new SharedRead(columns)) : Optional.empty();
  }

  private static TableFile rowsOf(Input column) {
    return column instanceof Partition partition ? partition.rows() : column;
  }

  /** Each batch has the same rows of every column. */
  public Batches<List<Strings>> readValues(int index) {
    List<SectionReader.OfValues> readers = new ArrayList<>();
    for (Input column : columns) {
      TextInput text = (TextInput) rowsOf(column);
      TextSection section = text.section(index);
      Rows parser =
          readers.isEmpty() ? section.open() : section.openOn(readers.getFirst().rows.window);
      SectionReader.OfValues reader =
          column instanceof Partition partition
              ? text.repeat(index, partition.value(), parser)
              : SectionReader.values(section, parser);
      if (!readers.isEmpty()) {
        readers.getLast().lead(reader);
      }
      readers.add(reader);
    }
    List<Strings> batches = readers.stream().map(SectionReader.OfValues::batch).toList();
    return new Batches<>() {
      @Override
      public @Nullable List<Strings> next() {
        return readers.getFirst().next() == null ? null : batches;
      }

      @Override
      public void close() {
        readers.getFirst().close();
      }
    };
  }
}
