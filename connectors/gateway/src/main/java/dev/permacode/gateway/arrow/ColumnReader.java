package dev.permacode.gateway.arrow;

import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.arrow.ColumnType.Form;
import dev.permacode.gateway.service.Rules;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/** Reads an Arrow stream of one column, in runs of a steady size whatever its batches' sizes. */
public final class ColumnReader {
  static final int RUN_ROWS = 1 << 15;
  private static final int RUN_BYTES = 2 << 20;

  private final Supplier<@Nullable IpcMessage> messages;
  private final long maxDictionaryBytes;
  private final Consumer<Mark> marks;
  private @Nullable ColumnType type;
  private @Nullable ColumnType entryType;
  private final Strings entries = new Strings();
  private @Nullable Column column;
  private Optional<Mark> addedMark = Optional.empty();
  private Optional<Mark> latestMark = Optional.empty();
  private int row;
  private long rowsBefore;
  private boolean sawValue;

  /**
   * Reads nothing yet.
   *
   * @param messages gives null at the stream's end, and whenever it is asked again
   * @param marks is shown each of the column's marks before any of its rows are read
   */
  public ColumnReader(
      Supplier<@Nullable IpcMessage> messages, long maxDictionaryBytes, Consumer<Mark> marks) {
    this.marks = marks;
    this.messages = messages;
    this.maxDictionaryBytes = maxDictionaryBytes;
  }

  /** Before any row is read: a mark that came apart from the column, and vouches like its own. */
  public void addMark(Mark mark) {
    addedMark = Optional.of(mark);
  }

  /** Replaces what the list holds with the next rows. Returns whether there were any. */
  public boolean readValues(Strings run) {
    run.clear();
    return wellFormed(
        () -> {
          for (Column next; hasRoom(run) && (next = unreadColumn()) != null; ) {
            addValues(next, run);
          }
          return run.count() > 0;
        });
  }

  private static boolean hasRoom(Strings run) {
    return run.count() < RUN_ROWS && run.totalBytes() < RUN_BYTES;
  }

  private void addValues(Column from, Strings run) {
    if (row == 0 && !sawValue) {
      sawValue = IntStream.range(0, from.rows()).anyMatch(at -> !from.isNull(at));
      if (sawValue && from.looksLikePointers()) {
        throw PermacodeException.invalid(
            "The column's values look like addresses in memory, which is what Polars sends for a column of the type Object. Turn its objects into strings. If these 8 bytes are the ids, cast the column to binary.");
      }
    }
    int at = row;
    try {
      while (at < from.rows() && hasRoom(run)) {
        int added = from.addAdjacent(at, RUN_ROWS - run.count(), RUN_BYTES - run.totalBytes(), run);
        if (added > 0) {
          at += added;
          continue;
        }
        if (entryType == null || from.isNull(at)) {
          from.addValue(at, run);
        } else {
          addEntry((int) Objects.checkIndex(from.integer(at), entries.count()), run);
        }
        at++;
      }
    } catch (PermacodeException e) {
      throw Rules.atIndex(rowsBefore + at, e);
    }
    row = at;
  }

  private void addEntry(int index, Strings run) {
    if (entries.isNull(index)) {
      run.addNull();
    } else {
      run.add(entries, index);
    }
  }

  /** The next rows of a column of codes, or null at its end. */
  public @Nullable Codes readCodes() {
    Codes codes =
        wellFormed(
            () -> {
              long[] run = new long[RUN_ROWS];
              int count = 0;
              for (Column next; count < RUN_ROWS && (next = unreadColumn()) != null; ) {
                if (entryType != null || !Objects.requireNonNull(type).canHoldCodes()) {
                  throw PermacodeException.invalid("Send the codes as a plain column of integers.");
                }
                count += copyCodes(next, run, count);
              }
              return new Codes(count == RUN_ROWS ? run : Arrays.copyOf(run, count));
            });
    latestMark.ifPresent(
        mark ->
            mark.checkVouchesFor(
                codes,
                "the column",
                "If you know that they are from this one, send them with no mark, in the metadata or in the command."));
    return codes.count() == 0 ? null : codes;
  }

  private int copyCodes(Column from, long[] run, int filled) {
    int first = row;
    int count = Math.min(from.rows() - first, run.length - filled);
    for (int i = 0; i < count; i++) {
      int at = first + i;
      run[filled + i] =
          from.isNull(at) ? Codes.NONE : Rules.code(rowsBefore + at, from.integer(at));
    }
    row += count;
    return count;
  }

  /** FlatBuffers has no verifier in Java. It is the bounds checks that find a wrong message. */
  private static <T> T wellFormed(Supplier<T> reading) {
    try {
      return reading.get();
    } catch (IndexOutOfBoundsException
        | IllegalArgumentException
        | ArithmeticException
        | NegativeArraySizeException
        | NullPointerException e) {
      throw new PermacodeException(
          PermacodeException.Kind.INVALID,
          "The stream is not valid Arrow. Check the program that wrote it.",
          e);
    }
  }

  private @Nullable Column unreadColumn() {
    while (column == null || row == column.rows()) {
      rowsBefore += row;
      row = 0;
      column = null;
      IpcMessage next = messages.get();
      if (next == null) {
        return null;
      }
      Message header = Message.getRootAsMessage(next.header());
      switch (header.headerType()) {
        case MessageHeader.Schema -> readSchema((Schema) header.header(new Schema()));
        case MessageHeader.DictionaryBatch ->
            readEntries((DictionaryBatch) header.header(new DictionaryBatch()), next);
        case MessageHeader.RecordBatch ->
            column =
                new Column(
                    Objects.requireNonNull(type),
                    (RecordBatch) header.header(new RecordBatch()),
                    next.body());
        default -> throw new IllegalArgumentException("No such message is part of a table.");
      }
    }
    return column;
  }

  private void readSchema(Schema schema) {
    if (schema.fieldsLength() != 1) {
      throw PermacodeException.invalid(
          "The table has " + schema.fieldsLength() + " columns. Send only the one to look up.");
    }
    if (schema.endianness() != Endianness.Little) {
      throw PermacodeException.invalid("The table is big-endian. Send it little-endian.");
    }
    Field field = schema.fields(0);
    List<Mark> all =
        MarkKeys.findAll(
                field.name(),
                key -> ColumnType.metadata(schema.customMetadataVector(), key).stream(),
                key -> ColumnType.metadata(field, key).stream())
            .stream()
            .map(Mark::parse)
            .toList();
    all.forEach(marks);
    latestMark = Mark.latest(Stream.concat(all.stream(), addedMark.stream()).toList());
    entries.clear();
    if (field.dictionary() == null) {
      type = ColumnType.of(field);
      entryType = null;
    } else {
      Int indexType = field.dictionary().indexType();
      type = indexType == null ? new ColumnType(Form.SIGNED, 4) : ColumnType.of(indexType);
      entryType = ColumnType.of(field);
    }
  }

  private void readEntries(DictionaryBatch batch, IpcMessage message) {
    if (!batch.isDelta()) {
      entries.clear();
    }
    Column added = new Column(Objects.requireNonNull(entryType), batch.data(), message.body());
    for (int i = 0; i < added.rows(); i++) {
      added.addValue(i, entries);
      if (entries.totalBytes() + (long) Integer.BYTES * entries.count() > maxDictionaryBytes) {
        throw PermacodeException.invalid(
            "The column's categories take over %d MiB. Send it as plain strings."
                .formatted(maxDictionaryBytes >> 20));
      }
    }
  }
}
