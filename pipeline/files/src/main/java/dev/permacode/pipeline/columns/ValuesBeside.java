package dev.permacode.pipeline.columns;

import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.IdMatch;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Cursor;
import dev.permacode.formats.Framing;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.ReadOptions;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Holds {@code C_code} against the column {@code C}, where no manifest vouches for it. Other
 * programs drop or copy marks, and an unsealed copy passes only if every code has its value there.
 */
public final class ValuesBeside {
  private static final String SUFFIX = NewColumn.CODE.nameFor("");

  /** Few enough to hold, if each is as long as a value can be. */
  private static final int DECODED_AT_ONCE = 256;

  private static final int BATCH_ROWS = 1 << 16;
  private static final int BATCH_BYTES = 1 << 20;

  private final Snapshot snapshot;
  private final Framing framing;

  public ValuesBeside(Snapshot snapshot, ReadOptions ofCodes) {
    this.snapshot = snapshot;
    framing = ofCodes.framing();
  }

  public void check(List<Column> files) throws IOException, InterruptedException {
    Parallel.forEach(files, this::checkFile);
  }

  private void checkFile(Column codes) throws IOException, InterruptedException {
    String name = codes.input().columnName();
    NamedMark origin = Provenance.originOf(codes);
    if (name == null || (origin != null && CopiedMarks.isListed(codes, name, origin))) {
      return;
    }
    // A pipe's codes are taken on the word of whoever names the dictionary.
    boolean needsValues = codes.file().real() != null && CopiedMarks.isUnsealed(codes);
    if (!(name.endsWith(SUFFIX) && checkValues(codes, name, needsValues)) && needsValues) {
      CopiedMarks.refuse(codes);
    }
  }

  /** Returns whether the file has values beside the codes. */
  private boolean checkValues(Column codes, String name, boolean inEveryRow)
      throws IOException, InterruptedException {
    String beside = name.substring(0, name.length() - SUFFIX.length());
    OptionalLong wrongRow;
    try {
      wrongRow = firstWrongRow(beside, codes, inEveryRow);
    } catch (PermacodeException unread) {
      unread.rethrowUnless(PermacodeException.Kind.INVALID);
      if (Columns.isAboutAMissingOne(unread)) {
        return false;
      }
      readAll(codes);
      throw new PermacodeException(
          unread.kind(),
          "%s So %s can't be held against %s. To decode it unchecked, use --assume-same."
              .formatted(unread.getMessage(), name, beside),
          unread);
    }
    if (wrongRow.isPresent()) {
      throw codes
          .source()
          .invalid(
              "row " + (wrongRow.getAsLong() + 1),
              ("%s is not the code of this row's %s in %s, so it may be from another dictionary or history."
                      + " Give the options that it was loaded with, such as --encoding. If you know that they are the same, use --assume-same.")
                  .formatted(name, beside, snapshot));
    }
    return true;
  }

  /** A fault of the codes' own is told as that, since no option passes it. */
  private static void readAll(Column codes) {
    for (int section = 0; section < codes.input().sections(); section++) {
      try (Batches<Codes> batches = codes.input().readCodes(section)) {
        while (batches.next() != null) {}
      }
    }
  }

  /** A load's own {@code --as integer} takes floats, which no other kind reads. */
  private OptionalLong firstWrongRow(String beside, Column codes, boolean inEveryRow)
      throws IOException, InterruptedException {
    try {
      return firstWrongRow(open(beside, codes, snapshot.rule().kind()), codes, inEveryRow);
    } catch (PermacodeException unread) {
      if (unread.kind() != PermacodeException.Kind.INVALID || Columns.isAboutAMissingOne(unread)) {
        throw unread;
      }
      return firstWrongRow(open(beside, codes, ValueKind.INTEGER), codes, inEveryRow);
    }
  }

  private Column open(String beside, Column codes, ValueKind kind)
      throws IOException, InterruptedException {
    return Column.open(List.of(codes.file()), beside, new ReadOptions(framing, () -> kind, true))
        .getFirst();
  }

  private OptionalLong firstWrongRow(Column values, Column codes, boolean inEveryRow) {
    long rowsBefore = 0;
    long[] given = new long[BATCH_ROWS];
    Strings cells = new Strings();
    for (int section = 0; section < codes.input().sections(); section++) {
      try (Cursor<Strings> value = Cursor.overValues(values.input().readValues(section));
          Cursor<Codes> code = Cursor.overCodes(codes.input().readCodes(section))) {
        for (boolean hasRow = value.advance() && code.advance(); hasRow; cells.clear()) {
          while (hasRow && cells.count() < BATCH_ROWS && cells.totalBytes() < BATCH_BYTES) {
            given[cells.count()] = code.batch().array()[code.row()];
            cells.addAll(value.batch(), value.row(), value.row() + 1);
            hasRow = value.advance() && code.advance();
          }
          int wrong = firstWrong(cells, given, inEveryRow);
          if (wrong >= 0) {
            return OptionalLong.of(rowsBefore + wrong);
          }
          rowsBefore += cells.count();
        }
      }
    }
    return OptionalLong.empty();
  }

  /**
   * Or -1. A blank value passes unless every row needs one. An erased value names nobody, and
   * decoding refuses a code that is not in use.
   */
  private int firstWrong(Strings cells, long[] given, boolean inEveryRow) {
    long[] found = snapshot.find(cells).array();
    int[] suspects =
        IntStream.range(0, cells.count())
            .filter(
                row ->
                    found[row] != given[row]
                        && (inEveryRow || cells.length(row) > 0)
                        && snapshot.holds(given[row]))
            .toArray();
    for (int from = 0; from < suspects.length; from += DECODED_AT_ONCE) {
      int[] rows =
          Arrays.copyOfRange(suspects, from, Math.min(suspects.length, from + DECODED_AT_ONCE));
      Strings stored =
          snapshot.decode(new Codes(IntStream.of(rows).mapToLong(row -> given[row]).toArray()));
      for (int i = 0; i < rows.length; i++) {
        if (!stored.isNull(i) && !IdMatch.byAnyKind(stored, i, cells, rows[i])) {
          return rows[i];
        }
      }
    }
    return -1;
  }
}
