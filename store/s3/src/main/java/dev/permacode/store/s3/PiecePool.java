package dev.permacode.store.s3;

import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** Arrays for pieces of objects. Fresh ones would pass all of an input through the collector. */
final class PiecePool {
  static final int PIECE_BYTES = 4 << 20;

  private static final Queue<byte[]> FREE =
      new ArrayBlockingQueue<>(
          Math.clamp(Runtime.getRuntime().maxMemory() / 32 / PIECE_BYTES, 1, 256));

  private PiecePool() {}

  /** At least so long, with any content. */
  static byte[] take(int length) {
    if (length <= PIECE_BYTES / 2) {
      return new byte[length];
    }
    byte[] used = FREE.poll();
    return used == null ? new byte[PIECE_BYTES] : used;
  }

  /** Nothing may use the array after this. */
  static void giveBack(byte[] piece) {
    if (piece.length == PIECE_BYTES) {
      var _ = FREE.offer(piece);
    }
  }
}
