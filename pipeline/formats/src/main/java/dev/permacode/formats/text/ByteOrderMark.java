package dev.permacode.formats.text;

/** The three bytes with which Windows programs start a UTF-8 file. */
final class ByteOrderMark {
  /** One character for each byte, as in {@link TextFile#head}. */
  static final String TEXT = "\u00ef\u00bb\u00bf";

  static final int LENGTH = 3;

  private ByteOrderMark() {}

  /** Where a file's text starts, after any mark. */
  static int skip(String head) {
    return head.startsWith(TEXT) ? LENGTH : 0;
  }

  static boolean starts(byte[] bytes, int start, int end) {
    return end - start >= LENGTH
        && bytes[start] == (byte) 0xef
        && bytes[start + 1] == (byte) 0xbb
        && bytes[start + 2] == (byte) 0xbf;
  }

  /** A reader drops one mark, so a file whose first value starts with one needs another. */
  static void protect(ChunkSink firstChunk) {
    if (starts(firstChunk.bytes(), 0, firstChunk.size())) {
      byte[] bytes = firstChunk.toArray();
      firstChunk.clear();
      firstChunk.add(bytes, 0, LENGTH);
      firstChunk.add(bytes, 0, bytes.length);
    }
  }
}
