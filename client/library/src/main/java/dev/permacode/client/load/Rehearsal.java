package dev.permacode.client.load;

import dev.permacode.core.Digests;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.SpellingScan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * Takes made-up rows through every loop of a writer, with no cluster, so that the JIT compiles the
 * loops while a new process is still starting. Otherwise all cores would meet each of them first.
 */
public final class Rehearsal {
  private static final int ROWS = 16384;
  private static final int ROUNDS = Integer.getInteger("x.rounds", 60);
  private static final int KINDS = 4;
  private static final int WAVE_BYTES = 1 << 20;

  private Rehearsal() {}

  public static void touch(int pages) {
    for (int i = 0; i < pages; i++) {
      Pages.LONGS.giveBack(List.<long[]>of(new long[3 << 14]));
    }
  }

  /** Takes a core for about a tenth of a second. The disk is not used. */
  public static void run(Scheduler scheduler, Disk disk) {
    run(scheduler, disk, rows(1));
  }

  private static void run(Scheduler scheduler, Disk disk, Strings rows) {
    KeyedHash hash = new KeyedHash(0, Long.SIZE);
    Shapes shapes = Shapes.learn(rows, Strings.STRIDE);
    Geometry geometry = Geometry.of(hash, 1, WAVE_BYTES, 1);
    Lanes lanes = new Lanes(geometry, 1, Long.MAX_VALUE);
    Spool spool = new Spool(scheduler, disk, new Budget(Long.MAX_VALUE));
    for (int round = 0; round < ROUNDS; round++) {
      new SpellingScan().scan(rows, (spelling, row) -> {});
      Deque<Chunk> chunks = new ArrayDeque<>();
      lanes.add(rows, 0, shapes, chunks);
      Cutter cutter =
          new Cutter(scheduler, geometry, shapes, lanes.take(), new int[1], Optional.empty());
      List<Piece> pieces = cutter.cut(cutter.groups());
      pieces.forEach(piece -> answer(piece, spool));
      new Wave(pieces, List.of(), cutter.keepWayBack(spool)).handOutCodes(scheduler, spool, true);
      for (Chunk chunk = chunks.remove(); chunk.readable() > 0; ) {
        chunk.read(new long[chunk.readable()]);
      }
    }
  }

  /** Strings of one shape take other paths than a mixture. Some rows repeat. */
  private static Strings rows(int kinds) {
    Strings rows = new Strings();
    for (int row = 0; row < ROWS; row++) {
      int user = row % 5 == 0 ? row % 100 : row;
      long bits = Digests.mix(user);
      rows.add(
          switch (user % kinds) {
            case 0 -> new UUID(bits, Digests.mix(bits)).toString();
            case 1 -> Long.toString(bits >>> (user % 23));
            case 2 -> Long.toString(bits, Character.MAX_RADIX) + "@example.org";
            default -> "\u00e9".repeat(user % 40);
          });
    }
    return rows;
  }

  /** Every other string is new. */
  private static void answer(Piece piece, Spool spool) {
    long[] known = LongStream.range(0, piece.count()).map(i -> i * (i % 2)).toArray();
    piece.answered(PackedCodes.pack(known), spool);
    piece.resolved(PackedCodes.pack(LongStream.rangeClosed(1, piece.misses()).toArray()), spool);
  }
}
