package dev.permacode.trino;

import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Rule;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import io.airlift.slice.Slices;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.InMemoryRecordSet;
import io.trino.spi.connector.RecordSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads some columns of one version's rows, a batch at a time. */
final class DictionaryRows {
  private static final int CODES_AT_ONCE = 1 << 16;

  /** A null value is an erased one, or one that nothing asks for. */
  private record Entry(long code, byte @Nullable [] value, byte @Nullable [] spelling) {}

  private final Snapshot snapshot;
  private final List<DictionaryColumn> columns;

  DictionaryRows(Snapshot snapshot, List<? extends ColumnHandle> columns) {
    this.snapshot = snapshot;
    this.columns = columns.stream().map(DictionaryColumn.class::cast).toList();
  }

  RecordSet ranked(long from, long to) {
    refuseSpellings();
    return recordsOf(
        () ->
            LongStream.iterate(from, first -> first < to, first -> first + CODES_AT_ONCE)
                .mapToObj(
                    first ->
                        Dictionaries.asking(
                            () ->
                                snapshot
                                    .codes(first, Math.min(to, first + CODES_AT_ONCE))
                                    .toArray()))
                .flatMap(codes -> entriesOf(codes).stream()));
  }

  /** One row for each key that the version has. No key may be there twice. */
  RecordSet keyedBy(DictionaryTable.Keys keys) {
    if (!keys.column().equals(DictionaryColumn.SPELLING)) {
      refuseSpellings();
    }
    List<Entry> found =
        Dictionaries.asking(
            () ->
                keys.column().equals(DictionaryColumn.CODE)
                    ? entriesOf(inUse(keys.codes()))
                    : entriesOf(keys.texts(), keys.column()));
    return recordsOf(found::stream);
  }

  private void refuseSpellings() {
    if (columns.contains(DictionaryColumn.SPELLING)) {
      throw new TrinoException(
          StandardErrorCode.NOT_SUPPORTED,
          "The column spelling can only be looked up. Compare it with constants by = or IN, or make it the only key of an inner or left join to the dictionary.");
    }
  }

  private long[] inUse(List<Long> codes) {
    return snapshot
        .positions()
        .inUse(codes.stream().mapToLong(it -> it).filter(snapshot::holds).toArray());
  }

  private boolean wantsValues() {
    return columns.contains(DictionaryColumn.VALUE) || columns.contains(DictionaryColumn.BYTES);
  }

  private List<Entry> entriesOf(long[] codes) {
    Strings values =
        wantsValues() ? Dictionaries.asking(() -> snapshot.decode(new Codes(codes))) : null;
    return IntStream.range(0, codes.length)
        .mapToObj(row -> new Entry(codes[row], values == null ? null : bytesOf(values, row), null))
        .toList();
  }

  private List<Entry> entriesOf(List<byte[]> keys, DictionaryColumn column) {
    List<byte[]> texts = keys.stream().filter(it -> it.length <= Strings.MAX_VALUE_BYTES).toList();
    Strings cells = new Strings();
    texts.forEach(text -> cells.add(text, 0, text.length));
    boolean isBySpelling = column.equals(DictionaryColumn.SPELLING);
    // A scan has every value as it is held, even one that the rule now reads as null or invalid.
    Codes codes = (isBySpelling ? snapshot : snapshot.under(Rule.DEFAULT)).find(cells);
    if (!isBySpelling) {
      refuseOtherSpellings(cells, codes);
    }
    int[] rows = IntStream.range(0, texts.size()).filter(codes::has).toArray();
    // An erased value still finds its code, so only a decode gives the row that a scan would.
    List<Entry> found = entriesOf(IntStream.of(rows).mapToLong(codes::get).toArray());
    return IntStream.range(0, rows.length)
        .mapToObj(i -> new Entry(found.get(i).code, found.get(i).value, texts.get(rows[i])))
        .toList();
  }

  /** No row would match such a key, and the count would be silently low. */
  private void refuseOtherSpellings(Strings keys, Codes asHeld) {
    Strings values = snapshot.values(keys, _ -> {});
    int[] respelled =
        IntStream.range(0, keys.count())
            .filter(row -> !asHeld.has(row) && !values.isNull(row) && !values.equal(row, keys, row))
            .toArray();
    Strings others = new Strings();
    others.addChosen(keys, respelled, 0, respelled.length);
    if (respelled.length > 0
        && IntStream.range(0, respelled.length).anyMatch(snapshot.find(others)::has)) {
      throw new TrinoException(
          StandardErrorCode.GENERIC_USER_ERROR,
          "A key is another spelling of a value of %s. Compare it with the column spelling, which reads it as a load does."
              .formatted(snapshot));
    }
  }

  private static byte @Nullable [] bytesOf(Strings strings, int row) {
    int start = strings.start(row);
    return strings.isNull(row)
        ? null
        : Arrays.copyOfRange(strings.bytes(), start, start + strings.length(row));
  }

  private RecordSet recordsOf(Supplier<Stream<Entry>> entries) {
    Iterable<List<@Nullable Object>> rows = () -> entries.get().map(this::cellsOf).iterator();
    return new InMemoryRecordSet(columns.stream().map(DictionaryColumn::type).toList(), rows);
  }

  private List<@Nullable Object> cellsOf(Entry entry) {
    List<@Nullable Object> cells = new ArrayList<>(columns.size());
    for (DictionaryColumn column : columns) {
      if (column.equals(DictionaryColumn.CODE)) {
        cells.add(entry.code);
      } else if (column.equals(DictionaryColumn.VALUE)) {
        cells.add(entry.value == null ? null : textOf(entry.code, entry.value));
      } else {
        cells.add(column.equals(DictionaryColumn.BYTES) ? entry.value : entry.spelling);
      }
    }
    return cells;
  }

  /** Trino's functions take every varchar for UTF-8. */
  private static Slice textOf(long code, byte[] value) {
    Slice text = Slices.wrappedBuffer(value);
    if (!SliceUtf8.isAscii(text) && !SliceUtf8.fixInvalidUtf8(text).equals(text)) {
      throw new TrinoException(
          StandardErrorCode.GENERIC_USER_ERROR,
          "The value of code %d is not UTF-8. Read the column bytes instead.".formatted(code));
    }
    return text;
  }
}
