package dev.permacode.formats.bitmap;

/** What an operator makes of two sets. */
record Combination(BlockSource left, Operator operator, BlockSource right) implements BlockSource {
  /** Which members are kept: those of the left set alone, of both, and of the right alone. */
  enum Operator {
    AND(false, true, false),
    OR(true, true, true),
    AND_NOT(true, false, false);

    private final long leftOnly;
    private final long both;
    private final long rightOnly;

    Operator(boolean leftOnly, boolean both, boolean rightOnly) {
      this.leftOnly = leftOnly ? -1 : 0;
      this.both = both ? -1 : 0;
      this.rightOnly = rightOnly ? -1 : 0;
    }

    long apply(long left, long right) {
      return (left & ~right & leftOnly) | (left & right & both) | (~left & right & rightOnly);
    }
  }

  @Override
  public long nextBlock() {
    return Math.min(left.nextBlock(), right.nextBlock());
  }

  @Override
  public void moveTo(Block block) {
    long ofLeft = left.nextBlock();
    long ofRight = right.nextBlock();
    if (ofLeft <= ofRight) {
      left.moveTo(block);
    }
    Block other = Block.borrow();
    if (ofRight <= ofLeft) {
      right.moveTo(other);
    }
    block.combine(operator, other);
    other.giveBack();
  }
}
