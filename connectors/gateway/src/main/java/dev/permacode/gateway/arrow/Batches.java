package dev.permacode.gateway.arrow;

import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.arrow.ColumnType.Form;
import dev.permacode.gateway.service.UnfitCells;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The record batches of one column, which come from one or more Arrow streams in rotation. Each
 * stream has a schema and categories of its own.
 */
final class Batches {
  /**
   * Good until the next is read.
   *
   * @param entries what the column's numbers stand for, if it is dictionary-encoded
   * @param unfitEntries those that are nulls only since no value can be what they were
   */
  record Batch(Column column, @Nullable Strings entries, BitSet unfitEntries, boolean isText) {}

  private final List<Source> streams;
  private final long maxDictionaryBytes;
  private final Consumer<Mark> checkMark;
  private final UnfitCells unfit;
  private @Nullable List<Mark> marks;
  private int turn;

  Batches(
      List<Supplier<@Nullable IpcMessage>> streams,
      long maxDictionaryBytes,
      Consumer<Mark> checkMark,
      UnfitCells unfit) {
    this.unfit = unfit;
    this.maxDictionaryBytes = maxDictionaryBytes;
    this.checkMark = checkMark;
    this.streams = streams.stream().map(Source::new).toList();
  }

  /** None until a schema has been read. */
  List<Mark> marks() {
    return marks == null ? List.of() : marks;
  }

  /** Null at the end. */
  @Nullable Batch next() {
    Batch next = streams.get(turn).next();
    turn = (turn + 1) % streams.size();
    if (next == null && streams.stream().anyMatch(stream -> stream.next() != null)) {
      throw PermacodeException.invalid(
          "One of the call's streams ended early. Deal the batches to them in rotation.");
    }
    return next;
  }

  private void noteMarks(List<Mark> found) {
    found.forEach(checkMark);
    if (marks != null && !marks.equals(found)) {
      throw PermacodeException.invalid(
          "The call's schemas have different marks. Send the same schema on each stream.");
    }
    marks = found;
  }

  private final class Source {
    private final Supplier<@Nullable IpcMessage> messages;
    private final Strings entries = new Strings();
    private final BitSet unfitEntries = new BitSet();
    private @Nullable ColumnType type;
    private @Nullable ColumnType entryType;
    private boolean isText;

    Source(Supplier<@Nullable IpcMessage> messages) {
      this.messages = messages;
    }

    @Nullable Batch next() {
      for (IpcMessage next; (next = messages.get()) != null; ) {
        Message header = Message.getRootAsMessage(next.header());
        switch (header.headerType()) {
          case MessageHeader.Schema -> readSchema((Schema) header.header(new Schema()));
          case MessageHeader.DictionaryBatch ->
              readEntries((DictionaryBatch) header.header(new DictionaryBatch()), next);
          case MessageHeader.RecordBatch -> {
            RecordBatch rows = (RecordBatch) header.header(new RecordBatch());
            return new Batch(
                new Column(Objects.requireNonNull(type), rows, next.body()),
                entryType == null ? null : entries,
                unfitEntries,
                isText);
          }
          default -> throw new IllegalArgumentException("No such message is part of a table.");
        }
      }
      return null;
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
      noteMarks(all);
      isText = ColumnType.isText(field);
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
      long ofOthers = streams.stream().mapToLong(Source::bytesOfEntries).sum() - bytesOfEntries();
      for (int i = 0; i < added.rows(); i++) {
        int row = i;
        boolean fits = unfit.tryAdding(() -> added.addValue(row, entries), entries);
        unfitEntries.set(entries.count() - 1, !fits);
        if (ofOthers + bytesOfEntries() > maxDictionaryBytes) {
          throw PermacodeException.invalid(
              "The column's categories take over %d MiB. Send it as plain strings."
                  .formatted(maxDictionaryBytes >> 20));
        }
      }
    }

    private long bytesOfEntries() {
      return entries.totalBytes() + (long) Integer.BYTES * entries.count();
    }
  }
}
