package dev.permacode.formats.text;

/** Sees each row of one pass over a section, and throws {@link BadRow} to refuse it. */
interface RowCheck {
  void check(Rows row);

  /** After the last row. */
  default void finish() {}
}
