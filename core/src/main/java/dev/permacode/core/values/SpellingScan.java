package dev.permacode.core.values;

import static dev.permacode.core.values.ByteClasses.CONTROL;
import static dev.permacode.core.values.ByteClasses.OTHER;
import static dev.permacode.core.values.ByteClasses.has;
import static dev.permacode.core.values.ByteClasses.within;

import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Spelling.Family;
import dev.permacode.core.values.Spelling.Style;
import java.util.function.ObjIntConsumer;

/**
 * Finds the {@link Spelling}s of values, and tells of each once. A value's spellings depend on its
 * bytes alone. It sees every row of a load, so it allocates only for odd ones. Not thread-safe.
 */
public final class SpellingScan {

  /** Shorter hex is as likely to be a word, or an id in another base. */
  static final int SHORTEST_HEX = 8;

  /** From this length no id in base 62 is hex or a number by chance. */
  static final int BEYOND_CHANCE = 24;

  private final ScannedCell cell = new ScannedCell();
  private final SeenSpellings notes = new SeenSpellings(cell);
  private final IdSpellings ids = new IdSpellings(cell, notes);
  private final TextSpellings texts = new TextSpellings(cell, notes);

  /** Tells of each spelling that no earlier value had, with the first row that has it. */
  public void scan(Strings values, ObjIntConsumer<Spelling> found) {
    cell.bytes = values.bytes();
    for (int row = ids.nextUnknown(values, 0);
        row < values.count();
        row = ids.nextUnknown(values, row + 1)) {
      if (!values.isNull(row)) {
        spell(values.start(row), values.start(row) + values.length(row));
      }
      for (int i = 0; i < notes.news.size(); i++) {
        found.accept(notes.news.get(i), row);
      }
      if (!notes.news.isEmpty()) {
        ids.forgetPattern();
      }
      notes.news.clear();
    }
    for (Variety variety : notes.recounted) {
      found.accept(notes.censuses[variety.ordinal()].spelling(), firstValueOf(values));
    }
    notes.recounted.clear();
  }

  private static int firstValueOf(Strings values) {
    int row = 0;
    while (values.isNull(row)) {
      row++;
    }
    return row;
  }

  private void spell(int start, int end) {
    cell.start = start;
    cell.end = end;
    notes.note(Family.TEXT, Style.MANY, Spelling.SCAN_EDITION.size());
    int from = start;
    int to = end;
    while (from < to && (cell.bytes[from] & 0xFF) <= ' ') {
      from++;
    }
    while (from < to && (cell.bytes[to - 1] & 0xFF) <= ' ') {
      to--;
    }
    // About one raw UUID in a million is also text, and many a name would pass for one.
    if (end - start == Uuids.BYTES && !Cells.isUtf8(cell.bytes, start, end)) {
      ids.noteRawUuid();
      // Most raw ids have a control byte inside. A name in Latin-1 has none.
      if (has(cell.classOf(from, to), CONTROL)) {
        notes.noteVariety(Variety.BINARY, Uuids.BYTES);
      } else {
        notes.count(Variety.BINARY);
      }
      return;
    } else if (end - start == Uuids.BYTES && has(cell.classOf(start, end), CONTROL)) {
      ids.noteRawUuid();
    }
    if (from == to && within(cell.classOf(start, end), OTHER)) {
      noteMarker(start == end ? "" : " ");
    } else if (from < to
        && NullMarkers.mayBeOne(cell.bytes, start, end)
        && NullMarkers.isOne(cell.text(start, end))) {
      noteMarker(cell.text(start, end));
    } else {
      unwrap(from, to, end - start);
    }
  }

  /** For a value of this length, without its spaces. */
  private void unwrap(int from, int to, int length) {
    int seenFrom = from + cell.unseenAt(from, to);
    int seenTo = to - cell.unseenBefore(seenFrom, to);
    int quote = Cells.openingQuote(cell.bytes, seenFrom, seenTo);
    int start = seenFrom + quote;
    int end = seenTo - (quote > 0 ? 1 : 0);
    Style spaces = to - from < length ? Style.PADDED : Style.BARE;
    Style wrapping = quote > 0 ? Style.QUOTED : end - start < to - from ? Style.UNSEEN : spaces;
    int classes = cell.tellingClassesOf(start, end);
    if (has(classes, CONTROL)) {
      spellBinary(length);
    } else if (ids.spellId(start, end, classes, wrapping)) {
      if (seenTo - seenFrom < to - from) {
        noteUnreadPadding();
      }
    } else if (quote > 0 && ids.spellPaddedId(start, end)) {
      noteUnreadPadding();
    } else {
      texts.spellText(start, end, classes, wrapping);
    }
  }

  private void noteUnreadPadding() {
    notes.note(Family.TEXT, Style.MANY, Spelling.UNREAD_PADDING.size());
  }

  private void spellBinary(int length) {
    notes.noteVariety(Variety.BINARY, length);
    if (2 * length >= SHORTEST_HEX) {
      notes.note(Family.HEX, Style.RAW, 2 * length);
    }
  }

  private void noteMarker(String marker) {
    notes.noteWithText(Family.TEXT, Style.NULL_MARKER, 0, marker);
  }
}
