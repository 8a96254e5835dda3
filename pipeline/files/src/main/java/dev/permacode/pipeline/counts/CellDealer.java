package dev.permacode.pipeline.counts;

import dev.permacode.core.env.Spool;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Deals one section's cells out to the partitions of their groups. Small ones go together. */
final class CellDealer {
  private static final int PIECE_BYTES = 8 << 10;

  private final List<CellPartition> partitions;
  private final Spool spool;
  private final CellReader reader;
  private final @Nullable ByteBuffer[] held = new ByteBuffer[Dealer.PARTITIONS];
  private final int[] cellsHeld = new int[Dealer.PARTITIONS];

  CellDealer(List<CellPartition> partitions, Spool spool, CellReader reader) {
    this.partitions = partitions;
    this.spool = spool;
    this.reader = reader;
  }

  void add(int group, int set, ByteBuffer cell) {
    int partition = Dealer.partitionOf(group);
    int bytes = CellPartition.HEADER_BYTES + cell.remaining();
    ByteBuffer piece = held[partition];
    if (piece == null || piece.remaining() < bytes) {
      deal(partition);
      piece =
          ByteBuffer.allocate(4 * bytes > PIECE_BYTES ? bytes : PIECE_BYTES)
              .order(ByteOrder.LITTLE_ENDIAN);
      held[partition] = piece;
    }
    piece.putInt(partitions.get(partition).unionOf(group, set)).putInt(cell.remaining());
    piece
        .put(piece.position(), cell, cell.position(), cell.remaining())
        .position(piece.position() + cell.remaining());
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
      partitions
          .get(partition)
          .add(new CellPartition.Piece(spool.keep(bytes), cellsHeld[partition], weight, reader));
    }
    held[partition] = null;
    cellsHeld[partition] = 0;
  }
}
