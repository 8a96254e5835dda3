package dev.permacode.client.load;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Strings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Takes rows through every loop of a wave with no cluster, so that the JIT compiles them. */
public final class WaveRehearsal {
  /** Small blocks and pages, so that the loops over them turn often. No such page is pooled. */
  private static final Geometry GEOMETRY =
      new Geometry(new KeyedHash(0, Long.SIZE), 1, 16, 2, 9, 1 << 20);

  private final Strings rows;
  private final Shapes shapes;

  public WaveRehearsal(Strings rows) {
    this.rows = rows;
    this.shapes = Shapes.learn(rows, Strings.STRIDE);
  }

  /** Returns how many rows got to the end. Their codes are made up, and go nowhere. */
  public int run(Scheduler scheduler, Spool spool) {
    Lanes lanes = new Lanes(GEOMETRY, 1, Long.MAX_VALUE);
    Deque<Chunk> chunks = new ArrayDeque<>();
    lanes.add(rows, 0, shapes, chunks);
    Cutter cutter =
        new Cutter(scheduler, GEOMETRY, shapes, lanes.take(), new int[1], Optional.empty());
    List<Piece> pieces = cutter.cut(cutter.groups());
    pieces.forEach(piece -> answer(piece, spool));
    new Wave(pieces, List.of(), cutter.keepWayBack(spool)).handOutCodes(scheduler, spool, true);
    int done = 0;
    for (Chunk chunk = chunks.remove(); chunk.readable() > 0; ) {
      long[] codes = new long[chunk.readable()];
      chunk.read(codes);
      done += codes.length;
    }
    return done;
  }

  /** Every other string is new. */
  private static void answer(Piece piece, Spool spool) {
    piece.answered(codes(piece.count(), 2), spool);
    piece.resolved(codes(piece.misses(), 1), spool);
  }

  private static byte[] codes(int count, int step) {
    long[] codes = new long[count];
    for (int i = 0; i < count; i += step) {
      codes[i] = 1 + 1000L * i;
    }
    return PackedCodes.pack(codes);
  }
}
