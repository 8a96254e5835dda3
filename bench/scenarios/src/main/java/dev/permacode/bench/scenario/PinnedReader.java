package dev.permacode.bench.scenario;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.Speller;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.data.Zipf;
import dev.permacode.bench.lab.Lab;
import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/** One analyst, who reads fresh batches of skewed keys at a pinned version. */
public final class PinnedReader {
  static final int KEYS_A_CALL = 1000;

  private final Snapshot snapshot;
  private final long firstId;
  private final LongUnaryOperator codeOfId;
  private final Speller speller;
  private final Zipf popular;
  private long draws;

  /** The snapshot must be the ledger's last version. All readers favour the same keys. */
  PinnedReader(Lab lab, Snapshot snapshot, int number) {
    this(snapshot, lab.traffic(), 0, lab.ledger().size(), lab.ledger()::code, number);
  }

  /** Reads only the ids from {@code firstId} up to {@code idLimit}. */
  public PinnedReader(
      Snapshot snapshot,
      Traffic traffic,
      long firstId,
      long idLimit,
      LongUnaryOperator codeOfId,
      int number) {
    this.snapshot = snapshot;
    this.firstId = firstId;
    this.codeOfId = codeOfId;
    this.speller = traffic.speller();
    this.popular = new Zipf(idLimit - firstId, traffic.seed());
    this.draws = (long) number << 40;
  }

  /** Makes the next call's keys now, so that its time need not include that. */
  public Runnable prepare(boolean encode) {
    long[] ids = new long[KEYS_A_CALL];
    Arrays.setAll(ids, _ -> firstId + popular.draw(draws++));
    Strings strings = speller.spellAll(ids);
    long[] codes = Arrays.stream(ids).map(codeOfId).toArray();
    return () -> {
      boolean right =
          encode
              ? Arrays.equals(snapshot.encode(strings).array(), codes)
              : equal(snapshot.decode(new Codes(codes)), strings);
      if (!right) {
        throw new BenchException("A pinned " + (encode ? "encode" : "decode") + " was wrong.");
      }
    };
  }

  private static boolean equal(Strings got, Strings expected) {
    boolean equal = got.count() == expected.count();
    for (int row = 0; equal && row < expected.count(); row++) {
      equal = got.equal(row, expected, row);
    }
    return equal;
  }
}
