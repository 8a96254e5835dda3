package dev.permacode.pipeline.columns;

import dev.permacode.client.Decoder;
import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Source;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The values for one section of a column of codes. */
public final class Decoding implements Batches<Strings> {
  private final Column column;
  private final int section;
  private final Snapshot snapshot;
  private final LongAdder rowsDecoded;
  private final Batches<Codes> batches;
  private final Decoder decoder;
  private final Vouching vouching;
  private Iterator<Decoder.Part> parts = Collections.emptyIterator();
  private final ValueTable.@Nullable Reader table;
  private Codes inHand = new Codes(new long[0]);
  private int rowsDone;
  private long rowsBefore;

  public Decoding(
      Column column,
      int section,
      Snapshot snapshot,
      @Nullable ValueTable table,
      boolean assumeSame,
      LongAdder rowsDecoded) {
    this.column = column;
    this.section = section;
    this.snapshot = snapshot;
    this.table = table == null ? null : table.readerOf(column.input(), section);
    this.rowsDecoded = rowsDecoded;
    decoder = snapshot.decoder();
    vouching = new Vouching(column, assumeSame);
    batches = column.input().readCodes(section);
  }

  @Override
  public @Nullable Strings next() {
    while (rowsDone == inHand.count()) {
      Codes codes = batches.next();
      if (codes == null) {
        return null;
      }
      snapshot.checkCodes(codes, row -> placeOf(rowsBefore + row));
      vouching.check(codes);
      parts = table == null ? decoder.decode(codes) : parts;
      inHand = codes;
      rowsDone = 0;
    }
    Strings values =
        table == null ? parts.next().values() : table.valuesOf(inHand.array(), rowsDone);
    rowsDone += values.count();
    rowsBefore += values.count();
    rowsDecoded.add(values.count());
    return values;
  }

  private String placeOf(long rowInSection) {
    long row = rowInSection + 1;
    for (int earlier = 0; earlier < section; earlier++) {
      try (Batches<Codes> skipped = column.input().readCodes(earlier)) {
        for (Codes codes; (codes = skipped.next()) != null; ) {
          row += codes.count();
        }
      }
    }
    return "row " + row + " of " + column.source().name();
  }

  /** A bitmap's codes, in order. It refuses one that reaches outside the version. */
  public static LongStream membersOf(Source source, Snapshot snapshot) {
    Bitmap bitmap = BitmapFormat.read(source);
    checkWithin(snapshot, bitmap, source.name());
    return bitmap.members();
  }

  /** Refuses bitmaps whose tag names another dictionary. */
  public static void checkDictionary(Snapshot snapshot, long tag, String holder) {
    SoleDictionary dictionary = new SoleDictionary();
    dictionary.add(snapshot.mark(), snapshot.toString());
    dictionary.add(tag, holder);
  }

  public static void checkWithin(Snapshot snapshot, Bitmap bitmap, String holder) {
    checkDictionary(snapshot, bitmap.dictionary(), holder);
    if (!bitmap.isEmpty()) {
      for (long code : List.of(bitmap.first(), bitmap.last())) {
        if (!snapshot.holds(code)) {
          throw snapshot.unused(code, "in " + holder);
        }
      }
    }
  }

  @Override
  public void close() {
    batches.close();
  }
}
