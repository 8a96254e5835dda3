package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Budget;
import dev.permacode.core.protocol.NodeRequest.Piece;

/** One load's part of the heap for records of pieces and slices, which can't spill (R12). */
final class Allowance implements AutoCloseable {
  private static final int RUN_IN_SHARD_BYTES = 128;
  private static final int PIECE_BYTES = 64;
  private static final int SLICE_BYTES = 160;

  /** A load may hold this many times what it leaves, so one that is too large stops no other. */
  private static final int MOST_FOR_WHAT_IS_LEFT = 4;

  private final Budget budget;
  private final Budget.Lease memory;

  Allowance(Budget budget) {
    this.budget = budget;
    this.memory = budget.lease();
  }

  synchronized void take(Piece piece, int slices) {
    if (memory.isClosed()) {
      return;
    }
    long bytes =
        (piece.number() == 0 ? RUN_IN_SHARD_BYTES : 0) + PIECE_BYTES + (long) SLICE_BYTES * slices;
    if (memory.bytes() + bytes > MOST_FOR_WHAT_IS_LEFT * (budget.freeBytes() - bytes)
        || !memory.grow(bytes)) {
      throw PermacodeException.invalid(
          "The load has more pieces than a node has memory for. Once the status no longer lists"
              + " it, run it with more memory for its writers or the nodes, or as smaller loads.");
    }
  }

  @Override
  public synchronized void close() {
    memory.close();
  }
}
