package dev.permacode.client.load;

import dev.permacode.core.env.Spool;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.Tag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Pieces that are in the spool whole. A run has one for each shard in each wave, so in the end even
 * their records are too many for its memory (R12).
 */
final class Shelf {
  private static final int MOST_PIECES = 4096;
  private static final int MOST_BYTES = 1 << 20;

  private record Records(@Tag(1) List<Piece.Stored> all) {}

  private record Blocks(@Tag(1) List<byte[]> all) {}

  private final Spool spool;
  private final Supplier<byte[]> strings;
  private Supplier<byte[]> records;

  private Shelf(List<Piece> pieces, Spool spool) {
    this.spool = spool;
    Blocks blocks = new Blocks(pieces.stream().map(Piece::strings).toList());
    this.strings = spool.keep(Codec.encode(Blocks.class, blocks));
    this.records = spool.keep(recordsOf(pieces));
  }

  static List<Shelf> of(List<Piece> pieces, Spool spool) {
    List<Shelf> shelves = new ArrayList<>();
    for (int from = 0, to = 0; from < pieces.size(); from = to) {
      for (long bytes = 0; to < pieces.size() && to - from < MOST_PIECES && bytes < MOST_BYTES; ) {
        bytes += pieces.get(to++).packedBytes();
      }
      shelves.add(new Shelf(pieces.subList(from, to), spool));
    }
    return shelves;
  }

  private static byte[] recordsOf(List<Piece> pieces) {
    return Codec.encode(Records.class, new Records(pieces.stream().map(Piece::stored).toList()));
  }

  /** Lends its pieces out, and keeps what they have learnt. */
  void lend(Consumer<List<Piece>> work) {
    byte[] before = records.get();
    List<Piece.Stored> stored = Codec.decode(Records.class, before).all;
    LazyBlocks blocks = new LazyBlocks();
    List<Piece> pieces =
        IntStream.range(0, stored.size())
            .mapToObj(i -> new Piece(stored.get(i), () -> blocks.get(i)))
            .toList();
    try {
      work.accept(pieces);
    } finally {
      byte[] after = recordsOf(pieces);
      records = Arrays.equals(before, after) ? records : spool.keep(after);
    }
  }

  /** Most work needs no strings. */
  private final class LazyBlocks {
    private volatile List<byte[]> read = List.of();

    byte[] get(int piece) {
      if (read.isEmpty()) {
        read = Codec.decode(Blocks.class, strings.get()).all;
      }
      return read.get(piece);
    }
  }
}
