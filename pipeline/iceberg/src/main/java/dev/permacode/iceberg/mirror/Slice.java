package dev.permacode.iceberg.mirror;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.FileScanTask;

/**
 * One partition of time, with what the source and the target have in it. Where a change of the spec
 * has left partitions that overlap, they are one slice, since a compaction moves rows between them.
 */
final class Slice<U extends View.Unit> {
  final List<U> units = new ArrayList<>();
  final List<FileScanTask> files = new ArrayList<>();

  /** The files that Permacode last published here, and another program has removed since. */
  final List<FileScanTask> gone = new ArrayList<>();

  private final int timeField;
  private Span span;

  private Slice(Span span, int timeField) {
    this.span = span;
    this.timeField = timeField;
  }

  /** The oldest comes first. */
  static <U extends View.Unit> List<Slice<U>> of(
      int timeField, List<U> units, List<FileScanTask> files, List<FileScanTask> gone) {
    Map<Span, Slice<U>> bySpan =
        new TreeMap<>(Comparator.comparingLong(Span::start).thenComparingLong(span -> ~span.end()));
    for (U unit : units) {
      at(Span.of(unit.spec(), unit.partition(), timeField), bySpan, timeField).units.add(unit);
    }
    for (FileScanTask file : files) {
      at(Span.of(file.spec(), file.partition(), timeField), bySpan, timeField).files.add(file);
    }
    for (FileScanTask file : gone) {
      at(Span.of(file.spec(), file.partition(), timeField), bySpan, timeField).gone.add(file);
    }
    List<Slice<U>> slices = new ArrayList<>();
    for (Slice<U> next : bySpan.values()) {
      if (slices.isEmpty() || slices.getLast().span.end() <= next.span.start()) {
        slices.add(next);
      } else {
        slices.getLast().takeIn(next);
      }
    }
    return slices;
  }

  private static <U extends View.Unit> Slice<U> at(
      Span span, Map<Span, Slice<U>> bySpan, int timeField) {
    return bySpan.computeIfAbsent(span, _ -> new Slice<>(span, timeField));
  }

  private void takeIn(Slice<U> later) {
    span = new Span(span.start(), Math.max(span.end(), later.span.end()));
    units.addAll(later.units);
    files.addAll(later.files);
    gone.addAll(later.gone);
  }

  Span span() {
    return span;
  }

  /** That of its widest partition, as users give it to {@code --restate}. */
  String name() {
    return names().findFirst().orElse("all");
  }

  boolean isAmong(Collection<String> names) {
    return !names.isEmpty() && names().anyMatch(names::contains);
  }

  /** A partition has several once its column is renamed. */
  private Stream<String> names() {
    return Stream.concat(
        units.stream()
            .filter(it -> Span.of(it.spec(), it.partition(), timeField).equals(span))
            .map(it -> Span.nameOf(it.spec(), it.partition(), timeField)),
        Stream.concat(files.stream(), gone.stream())
            .filter(it -> Span.of(it.spec(), it.partition(), timeField).equals(span))
            .map(it -> Span.nameOf(it.spec(), it.partition(), timeField)));
  }
}
