package dev.permacode.pipeline.columns;

import dev.permacode.client.Import;
import dev.permacode.client.Origin;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Cursor;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Consecutive rows of a column of values and of a column of codes, which one thread imports. */
public final class PairSection implements Origin {
  private final Column values;
  private final Column codes;
  private final int index;
  private final List<PairSection> ofFile;
  private final Import.Pairs stream;

  private PairSection(Column values, Column codes, List<PairSection> ofFile, Import into) {
    this.values = values;
    this.codes = codes;
    this.index = ofFile.size();
    this.ofFile = ofFile;
    this.stream = into.newStream(this);
  }

  /** Reads two columns of the same files. */
  public static void readAll(List<Column> values, List<Column> codes, Import into)
      throws IOException, InterruptedException {
    List<PairSection> all = new ArrayList<>();
    for (int file = 0; file < values.size(); file++) {
      List<PairSection> ofFile = new ArrayList<>();
      while (ofFile.size() < values.get(file).input().sections()) {
        ofFile.add(new PairSection(values.get(file), codes.get(file), ofFile, into));
      }
      all.addAll(ofFile);
    }
    Parallel.forEach(all, PairSection::read);
  }

  private void read() throws InterruptedException {
    try (Batches<Strings> batches = values.input().readValues(index);
        Cursor<Codes> code = Cursor.overCodes(codes.input().readCodes(index))) {
      for (Strings batch; (batch = batches.next()) != null; ) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        long[] own = new long[batch.count()];
        for (int row = 0; row < own.length; row++) {
          if (!code.advance()) {
            throw codes.source().changed();
          }
          own[row] = code.batch().array()[code.row()];
        }
        stream.add(values.input().isText() ? batch.markAsText() : batch, new Codes(own));
      }
      if (code.advance()) {
        throw codes.source().changed();
      }
    }
    stream.end();
  }

  @Override
  public String place(long row) {
    long earlier = ofFile.stream().limit(index).mapToLong(each -> each.stream.rows()).sum();
    return values.source().name() + ", row " + (earlier + row + 1);
  }

  @Override
  public boolean blankMayBeNull() {
    return values.input().emptyMayBeNull();
  }
}
