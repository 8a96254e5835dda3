package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Framing;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.Source;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;

/**
 * A file of lines, perhaps compressed. Whatever its encoding, it is seen as UTF-8.
 *
 * @param head its first bytes, one to a character
 * @param linesEndInReturn as on old Macs. Otherwise a carriage return alone may be part of a value.
 */
record TextFile(
    Source source,
    Compression compression,
    Charset encoding,
    ReadOptions options,
    String head,
    boolean linesEndInReturn) {
  private static final int HEAD_BYTES = 1024;
  private static final int LINE_SEARCH_BYTES = 4096;

  /** Refuses a file that is plainly not text. */
  static TextFile open(Source source, Compression named, ReadOptions options) {
    Compression compression = named;
    if (named != Compression.NONE) {
      if (source.sizeBytes() == 0) {
        throw source.invalid("it has no bytes, so it was cut short. Copy or write it again.");
      }
      compression = named.variantOf(head(source, Compression.NONE, UTF_8), options.exact());
    }
    String head = head(source, compression, UTF_8);
    if (compression == Compression.NONE) {
      Misnamed.checkUnmarkedCodecs(source, head, codec -> head(source, codec, UTF_8));
    }
    Charset encoding = Encodings.of(source, options.framing().encoding(), head);
    Misnamed.check(source, head);
    if (!encoding.equals(UTF_8)) {
      head = head(source, compression, encoding);
      Encodings.checkDecoded(source, encoding, head);
    }
    boolean onlyReturns = !head.contains("\n") && hasOnlyReturns(source, compression, encoding);
    return new TextFile(source, compression, encoding, options, head, onlyReturns);
  }

  /** Whether a carriage return is the first line break, and no line feed follows soon. */
  private static boolean hasOnlyReturns(Source source, Compression compression, Charset encoding) {
    long end = Long.MAX_VALUE;
    Span longestRow = new Span(0, Window.MAX_ROW_BYTES);
    try (Window window = new Window(source, compression, encoding, longestRow)) {
      while (window.offsetOf(window.limit) < end && window.nextBlock()) {
        int firstReturn = ByteSearch.find(window.bytes, 0, window.limit, '\r');
        if (firstReturn < window.limit) {
          end = Math.min(end, window.offsetOf(firstReturn) + HEAD_BYTES);
        }
        int lineFeed = ByteSearch.find(window.bytes, 0, window.limit, '\n');
        if (lineFeed < window.limit && window.offsetOf(lineFeed) < end) {
          return false;
        }
      }
    }
    return end < Long.MAX_VALUE;
  }

  private static String head(Source source, Compression compression, Charset encoding) {
    try (Window window = new Window(source, compression, encoding, new Span(0, HEAD_BYTES))) {
      window.refill();
      return new String(window.bytes, 0, window.limit, ISO_8859_1);
    }
  }

  Framing framing() {
    return options.framing();
  }

  /** Where the header or the rows start: after any byte order mark, and the lines to be skipped. */
  long start() {
    int left = framing().skippedLines();
    if (left == 0) {
      return ByteOrderMark.skip(head);
    }
    int lineEnd = linesEndInReturn ? '\r' : '\n';
    int previous = 0;
    try (Window window = window(Span.from(0))) {
      while (window.nextBlock()) {
        for (int at = 0; at < window.limit; at++) {
          int next = window.bytes[at];
          if (!linesEndInReturn && previous == '\r' && next != '\r' && next != '\n') {
            throw source.invalid(
                "some of its lines end in a carriage return alone, so it is not clear what"
                    + " --skip-rows should pass over. Save it with LF or CRLF line breaks.");
          }
          if (next == lineEnd && --left == 0) {
            return window.offsetOf(at + 1);
          }
          previous = next;
        }
      }
      return window.offsetOf(window.limit);
    }
  }

  Window window(Span span) {
    return new Window(source, compression, encoding, span);
  }

  /** Cuts the file from {@code start} on into spans of about that size, each after a line feed. */
  List<Span> splitAtLines(long start, int spanBytes) {
    if (compression != Compression.NONE || !encoding.equals(UTF_8)) {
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

  /**
   * Passes over line feeds that a backslash may escape. Gives the end of the file if the line is
   * too long, which its reader will report.
   */
  private long lineStartAfter(long offset) {
    for (long bytes = LINE_SEARCH_BYTES; bytes <= Window.MAX_ROW_BYTES; bytes *= 64) {
      try (Window window = window(new Span(offset - 1, offset + bytes))) {
        while (window.nextBlock()) {
          byte[] block = window.bytes;
          for (int at = 1; (at = ByteSearch.find(block, at, window.limit, '\n')) < window.limit; ) {
            if (block[at++ - 1] != '\\') {
              return window.offsetOf(at);
            }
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
