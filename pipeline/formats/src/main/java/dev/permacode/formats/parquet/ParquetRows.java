package dev.permacode.formats.parquet;

import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Rewrite;
import dev.permacode.formats.Source;
import dev.permacode.formats.TableFile;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a Parquet file. A load may have thousands of these, so the footer, which can take
 * megabytes, may be read again for writing.
 */
class ParquetRows implements TableFile {
  final Source source;
  private final Map<String, List<String>> marks;
  private final Map<String, List<String>> copiedMarks;
  private final long[] rowsOfSections;
  private final Spare<Footer> footers;

  ParquetRows(Source source, Footer footer) {
    this.source = source;
    marks = FooterMarks.read(footer);
    copiedMarks = FooterMarks.copiesAmong(marks.keySet(), footer.metadata());
    footers = new Spare<>(footer, () -> Footer.read(source));
    rowsOfSections =
        Section.groupsOf(footer.metadata()).stream()
            .mapToLong(groups -> groups.stream().mapToLong(group -> group.num_rows).sum())
            .toArray();
  }

  @Override
  public final boolean keepsMarks() {
    return true;
  }

  @Override
  public final Map<String, List<String>> marks() {
    // A table says itself whose codes it has. A footer's marks go by names that may be another
    // column's now.
    return source.fields() == null ? marks : Map.of();
  }

  @Override
  public final Map<String, List<String>> copiedMarks() {
    return source.fields() == null ? copiedMarks : Map.of();
  }

  @Override
  public final int sections() {
    return rowsOfSections.length;
  }

  @Override
  public final OptionalLong rowsIn(int section) {
    return OptionalLong.of(rowsOfSections[section]);
  }

  @Override
  public final OptionalLong rowsBefore(int section) {
    return OptionalLong.of(Arrays.stream(rowsOfSections, 0, section).sum());
  }

  @Override
  public final Batches<Strings> repeat(int section, byte @Nullable [] value) {
    AtomicLong left = new AtomicLong(rowsOfSections[section]);
    Strings batch = new Strings();
    return () -> {
      long rows = Math.min(Batches.ROWS, left.getAndAdd(-Batches.ROWS));
      batch.clear();
      while (batch.count() < rows) {
        if (value == null) {
          batch.addNull();
        } else {
          batch.add(value, 0, value.length);
        }
      }
      return rows > 0 ? batch : null;
    };
  }

  @Override
  public final Rewrite rewrite(List<Input> columns, NewColumn kind, Input.Layout layout) {
    return new ParquetRewrite(
        source, footers, copiedMarks.keySet(), Columns.namesOf(columns), kind, layout);
  }
}
