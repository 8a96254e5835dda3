package dev.permacode.formats.text;

import dev.permacode.formats.Source;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds which line breaks in a CSV file end rows, with every core. Each span is searched for quotes
 * under both guesses about how it starts, and the first span then settles the rest in turn.
 */
final class CsvSections {
  private CsvSections() {}

  /** Joins the spans that a quoted cell runs across. Each span must start a line. */
  static List<Span> atRows(TextFile file, List<Span> spans, int delimiter) {
    if (spans.size() < 2) {
      return spans;
    }
    return file
        .source()
        .rangesFor(List.of(spans, delimiter), () -> join(file, spans, delimiter))
        .stream()
        .map(range -> new Span(range.start(), range.end()))
        .toList();
  }

  private static List<Source.Range> join(TextFile file, List<Span> spans, int delimiter) {
    List<Endings> endings = spans.parallelStream().map(s -> scan(file, s, delimiter)).toList();
    List<Source.Range> sections = new ArrayList<>();
    long start = spans.getFirst().start();
    boolean inside = false;
    for (int i = 0; i < spans.size(); i++) {
      inside =
          inside ? endings.get(i).insideIfBegunInside() : endings.get(i).insideIfBegunOutside();
      if (!inside || i == spans.size() - 1) {
        sections.add(new Source.Range(start, spans.get(i).end()));
        start = spans.get(i).end();
      }
    }
    return sections;
  }

  private record Endings(boolean insideIfBegunOutside, boolean insideIfBegunInside) {}

  private static Endings scan(TextFile file, Span span, int delimiter) {
    Guess begunOutside = new Guess(false);
    Guess begunInside = new Guess(true);
    int lastOfBlock = '\n';
    try (Window window = file.window(span)) {
      while (window.nextBlock()) {
        byte[] bytes = window.bytes;
        int limit = window.limit;
        for (int at = 0; (at = ByteSearch.find(bytes, at, limit, '"')) < limit; at++) {
          int before = at > 0 ? bytes[at - 1] : lastOfBlock;
          boolean startsCell = before == delimiter || before == '\n' || before == '\r';
          begunOutside.quote(startsCell, before == '"');
          begunInside.quote(startsCell, before == '"');
        }
        lastOfBlock = bytes[limit - 1];
      }
    }
    return new Endings(begunOutside.inside, begunInside.inside);
  }

  private static final class Guess {
    private boolean inside;
    private boolean lastQuoteClosed;

    Guess(boolean inside) {
      this.inside = inside;
    }

    /** A doubled quote counts as closing the cell and opening it again. */
    void quote(boolean startsCell, boolean followsQuote) {
      boolean closes = inside;
      inside = !closes && (startsCell || (followsQuote && lastQuoteClosed));
      lastQuoteClosed = closes;
    }
  }
}
