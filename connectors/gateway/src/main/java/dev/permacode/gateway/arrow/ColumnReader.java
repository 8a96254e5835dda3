package dev.permacode.gateway.arrow;

import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.service.Rules;
import dev.permacode.gateway.service.UnfitCells;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads an Arrow stream of one column, in runs of a steady size whatever its batches' sizes. */
public final class ColumnReader {
  static final int RUN_ROWS = 1 << 15;
  private static final int RUN_BYTES = 2 << 20;

  private final Batches batches;
  private final UnfitCells unfit;
  private @Nullable Strings entries;
  private BitSet unfitEntries = new BitSet();
  private @Nullable Column column;
  private Optional<Mark> addedMark = Optional.empty();

  private int row;
  private long rowsBefore;
  private boolean sawValue;
  private boolean isText;

  /**
   * Reads nothing yet.
   *
   * @param streams have the batches in rotation. Each gives null at its end, and whenever it is
   *     asked again
   * @param marks is shown each of the column's marks before any of its rows are read
   */
  public ColumnReader(
      List<Supplier<@Nullable IpcMessage>> streams,
      long maxDictionaryBytes,
      Consumer<Mark> marks,
      UnfitCells unfit) {
    this.batches = new Batches(streams, maxDictionaryBytes, marks, unfit);
    this.unfit = unfit;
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
          return (isText ? run.markAsText() : run).count() > 0;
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
        if (!addRow(from, at, run)) {
          unfit.countRow();
        }
        at++;
      }
    } catch (PermacodeException e) {
      throw Rules.atIndex(rowsBefore + at, e);
    }
    row = at;
  }

  /** Returns false if it has added a null for an unfit cell. */
  private boolean addRow(Column from, int at, Strings run) {
    if (entries == null || from.isNull(at)) {
      return unfit.tryAdding(() -> from.addValue(at, run), run);
    }
    int index = (int) Objects.checkIndex(from.integer(at), entries.count());
    if (entries.isNull(index)) {
      run.addNull();
    } else {
      run.add(entries, index);
    }
    return !unfitEntries.get(index);
  }

  /** The next rows of a column of codes, or null at its end. */
  public @Nullable Codes readCodes() {
    Codes codes =
        wellFormed(
            () -> {
              long[] run = new long[RUN_ROWS];
              int count = 0;
              for (Column next; count < RUN_ROWS && (next = unreadColumn()) != null; ) {
                if (entries != null || !next.canHoldCodes()) {
                  throw PermacodeException.invalid("Send the codes as a plain column of integers.");
                }
                count += copyCodes(next, run, count);
              }
              return new Codes(count == RUN_ROWS ? run : Arrays.copyOf(run, count));
            });
    Mark.latest(Stream.concat(batches.marks().stream(), addedMark.stream()).toList())
        .ifPresent(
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
      Batches.Batch next = batches.next();
      if (next == null) {
        return null;
      }
      column = next.column();
      entries = next.entries();
      unfitEntries = next.unfitEntries();
      isText = next.isText();
    }
    return column;
  }
}
