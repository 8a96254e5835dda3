package dev.permacode.pipeline.counts;

import dev.permacode.core.env.Spool;
import dev.permacode.formats.bitmap.Bitmap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Deals one section's cells out to the partitions of their groups. Small ones go together. */
final class CellDealer {
  private static final int PIECE_BYTES = 8 << 10;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final List<CellPartition> partitions;
  private final Spool spool;
  private final Function<ByteBuffer, Bitmap> reader;
  private final @Nullable ByteBuffer[] held = new ByteBuffer[Dealer.PARTITIONS];
  private final int[] cellsHeld = new int[Dealer.PARTITIONS];

  CellDealer(List<CellPartition> partitions, Spool spool, Function<ByteBuffer, Bitmap> reader) {
    this.partitions = partitions;
    this.spool = spool;
    this.reader = reader;
  }

  void add(int group, int set, ByteBuffer cell) {
    int partition = Dealer.partitionOf(group);
    int bytes = HEADER_BYTES + cell.remaining();
    ByteBuffer piece = held[partition];
    if (piece == null || piece.remaining() < bytes) {
      deal(partition);
      piece = ByteBuffer.allocate(4 * bytes > PIECE_BYTES ? bytes : PIECE_BYTES);
      held[partition] = piece;
    }
    piece.putInt(CellPartition.unionOf(group, set)).putInt(cell.remaining()).put(cell.duplicate());
    cellsHeld[partition]++;
  }

  void dealAll() {
    IntStream.range(0, Dealer.PARTITIONS).forEach(this::deal);
  }

  @SuppressWarnings("ByteBufferBackingArray") // It was allocated here.
  private void deal(int partition) {
    ByteBuffer piece = held[partition];
    if (piece != null) {
      byte[] bytes =
          piece.hasRemaining() ? Arrays.copyOf(piece.array(), piece.position()) : piece.array();
      long weight = bytes.length + (long) CellPartition.LEAST_BYTES * cellsHeld[partition];
      partitions.get(partition).add(new CellPartition.Piece(spool.keep(bytes), weight, reader));
    }
    held[partition] = null;
    cellsHeld[partition] = 0;
  }
}
