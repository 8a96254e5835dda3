package dev.permacode.formats.text;

import static dev.permacode.formats.text.ValueProfile.ENOUGH_VALUES;

/** A value that ends its file, with no line break. Many whole files end so. */
record OpenEnd(long offset, int length, int firstByte, boolean isAddress, boolean endsBlock) {
  /** Programs write files in blocks of this size, or a multiple. */
  private static final int BLOCK_BYTES = 4096;

  /** A last value is too short if no more than one in so many others is as short. */
  private static final int RARITY = 500;

  static OpenEnd of(Rows row) {
    return new OpenEnd(
        row.rowOffset(),
        row.valueLength,
        row.value[row.valueStart] & 0xff,
        ValueProfile.isAddress(row),
        row.window.offsetOf(row.rowEnd) % BLOCK_BYTES == 0);
  }

  /** The profile has this value too. */
  boolean looksCut(ValueProfile all) {
    long others = all.count() - 1;
    boolean tooShort =
        RARITY * (all.noLongerThan(length) - 1) <= others
            && all.startingLike(firstByte) > 1
            && (others >= ENOUGH_VALUES || all.hasUsualLength(1));
    boolean lacksDomain = others > 1 && !isAddress && all.hasOneNonAddress();
    boolean isLikeAll = others > 1 && all.ofLength(length) == all.count();
    return tooShort || lacksDomain || (endsBlock && !isLikeAll);
  }
}
