package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Source;
import java.util.ArrayList;
import java.util.List;

/** A file of lines, perhaps compressed. */
record TextFile(Source source, Compression compression) {
  private static final int HEAD_BYTES = 1024;
  private static final int LINE_SEARCH_BYTES = 4096;

  Window window(Span span) {
    return new Window(source, compression, span);
  }

  /** The file's first bytes, one to a character. Refuses a file that is plainly not text. */
  String head() {
    if (compression != Compression.NONE && source.sizeBytes() == 0) {
      throw source.invalid("it has no bytes, so it was cut short. Copy or write it again.");
    }
    try (Window window = window(new Span(0, HEAD_BYTES))) {
      window.refill();
      String head = new String(window.bytes, 0, window.limit, ISO_8859_1);
      Misnamed.check(source, head);
      return head;
    }
  }

  /** Cuts the file from {@code start} on into spans of about that size, each after a line feed. */
  List<Span> splitAtLines(long start, int spanBytes) {
    if (compression != Compression.NONE) {
      return List.of(Span.from(start));
    }
    List<Span> spans = new ArrayList<>();
    long size = source.sizeBytes();
    while (start < size) {
      long end = size - start < 3L * spanBytes / 2 ? size : lineStartAfter(start + spanBytes);
      spans.add(new Span(start, end));
      start = end;
    }
    return spans;
  }

  /** Gives the end of the file if the line is too long, which its reader will report. */
  private long lineStartAfter(long offset) {
    for (long bytes = LINE_SEARCH_BYTES; bytes <= Window.MAX_ROW_BYTES; bytes *= 64) {
      try (Window window = window(new Span(offset, offset + bytes))) {
        while (window.nextBlock()) {
          int found = ByteSearch.find(window.bytes, 0, window.limit, '\n');
          if (found < window.limit) {
            return window.offsetOf(found + 1);
          }
        }
      }
    }
    return source.sizeBytes();
  }

  /** The error for the line that is so many lines after the one at that offset. */
  PermacodeException errorAt(long offset, long linesLater, BadRow cause) {
    source.checkUnchanged();
    return source.invalid("line " + (lineAt(offset) + linesLater), cause.problem());
  }

  /** Only an error needs a line's number, and a section can't know it without those before. */
  private long lineAt(long offset) {
    long lineFeeds = 0;
    long returns = 0;
    try (Window window = window(new Span(0, offset))) {
      while (window.nextBlock()) {
        for (int i = 0; i < window.limit; i++) {
          lineFeeds += window.bytes[i] == '\n' ? 1 : 0;
          returns += window.bytes[i] == '\r' ? 1 : 0;
        }
      }
    }
    return 1 + (lineFeeds > 0 ? lineFeeds : returns);
  }
}
