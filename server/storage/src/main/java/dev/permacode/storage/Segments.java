package dev.permacode.storage;

/** A numbering whose spans can be listed. A merged slab has one for each segment, with no gap. */
interface Segments extends Numbering {
  /** So many ordinals from one on, with consecutive codes. */
  record Span(int ordinal, int length, long code) {
    int end() {
      return ordinal + length;
    }
  }

  int count();

  Span get(int span);

  /** Which of them has the ordinal. One must. */
  int spanOf(int ordinal);
}
