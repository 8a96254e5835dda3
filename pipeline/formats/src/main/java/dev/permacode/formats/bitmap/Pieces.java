package dev.permacode.formats.bitmap;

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

  /** The piece to append to. */
  Bitmap open() {
    if (last.starts[last.containers] >= length) {
      lastKeyBefore = lastKey();
      taker.accept(last);
      last = new Bitmap(0);
    }
    return last;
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
