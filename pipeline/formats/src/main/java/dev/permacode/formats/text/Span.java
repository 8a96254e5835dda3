package dev.permacode.formats.text;

/** A range of a file's bytes, counted after decompression. */
record Span(long start, long end) {
  static Span from(long start) {
    return new Span(start, Long.MAX_VALUE);
  }
}
