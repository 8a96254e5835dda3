package dev.permacode.formats.bitmap;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A bitmap that is made in the order of its keys, and handed on in pieces as they fill. */
final class Pieces {
  /** About a megabyte. */
  static final int USUAL_LENGTH = 1 << 19;

  private final int length;
  private final Consumer<Bitmap> taker;
  private Bitmap last = new Bitmap(0);
  private long lastKeyBefore = -1;

  Pieces(int length, Consumer<Bitmap> taker) {
    this.length = length;
    this.taker = taker;
  }

  /** A whole set in pieces of the usual length, of which none is empty. */
  static List<Bitmap> of(BlockSource set) {
    List<Bitmap> pieces = new ArrayList<>(1);
    Consumer<Bitmap> keep = piece -> pieces.add(piece.trim());
    keep.accept(set.moveAllTo(new Pieces(USUAL_LENGTH, keep)));
    pieces.removeIf(Bitmap::isEmpty);
    return pieces;
  }

  /** The piece to append to. */
  Bitmap open() {
    if (last.starts[last.containers] >= length) {
      lastKeyBefore = lastKey();
      taker.accept(last);
      last = new Bitmap(0);
    }
    return last;
  }

  /** Makes room at once for what may come, as far as it would go in the open piece. */
  void expect(long containers, long data) {
    Bitmap piece = open();
    long room = (long) length + Bitmap.FULL_LENGTH - piece.starts[piece.containers];
    piece.reserve(
        (int) Math.min(containers, room), (int) Math.min(data, Math.min(room, 2 * USUAL_LENGTH)));
  }

  /** The piece that has not been handed on. */
  Bitmap last() {
    return last;
  }

  /** Or -1. */
  long lastKey() {
    return last.containers == 0 ? lastKeyBefore : last.keys[last.containers - 1];
  }
}
