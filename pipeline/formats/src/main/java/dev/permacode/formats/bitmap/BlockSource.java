package dev.permacode.formats.bitmap;

/** Gives a set once, a block of keys at a time, in rising order. */
interface BlockSource {
  /** Above every key, and every block. */
  long END = Long.MAX_VALUE;

  /** The next block's number, which is its keys over {@link Block#KEYS}, or {@link #END}. */
  long nextBlock();

  /** Moves the next block's members to an empty one. */
  void moveTo(Block block);

  /** Moves the next block's containers as they are, if they need no merging, and says whether. */
  default boolean tryCopyTo(Pieces into) {
    return false;
  }

  /** Gives the last piece. */
  default Bitmap moveAllTo(Pieces into) {
    Block block = Block.borrow();
    for (long at; (at = nextBlock()) < END; ) {
      if (!tryCopyTo(into)) {
        moveTo(block);
        block.moveTo(into::open, at * Block.KEYS);
      }
    }
    block.giveBack();
    return into.last();
  }

  default long count() {
    Block block = Block.borrow();
    long count = 0;
    while (nextBlock() < END) {
      moveTo(block);
      count += block.countAndClear();
    }
    block.giveBack();
    return count;
  }
}
