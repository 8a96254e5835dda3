package dev.permacode.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.permacode.bench.data.Share;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Latencies;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;

/** Adds up what {@link Check} and {@link Read} printed on every machine. */
@Command(name = "tally", description = "Judge the lines of every share's check, on standard input.")
final class Tally implements Callable<Integer> {
  private static final Pattern LINE =
      Pattern.compile("hour (\\d+) rival (\\d+) part (\\d+/\\d+) residue (\\p{XDigit}{16})");

  private static final Pattern READ = Pattern.compile("read due \\d+ took (\\d+) us");

  private record Line(int hour, int rival, Share share, long residue) {
    Line(MatchResult words) {
      this(
          Integer.parseInt(words.group(1)),
          Integer.parseInt(words.group(2)),
          Share.parse(words.group(3)),
          Long.parseUnsignedLong(words.group(4), 16));
    }
  }

  @Override
  public Integer call() throws IOException {
    System.out.println(judge(new String(System.in.readAllBytes(), UTF_8)));
    return 0;
  }

  /** Text around the lines, such as host names, is ignored, and so is a line seen twice. */
  static String judge(String text) {
    Map<Integer, List<Line>> hours =
        LINE.matcher(text)
            .results()
            .map(Line::new)
            .distinct()
            .collect(groupingBy(Line::hour, TreeMap::new, toList()));
    if (hours.isEmpty()) {
      throw new BenchException("Standard input has no lines from `bench check`.");
    }
    hours.forEach(
        (hour, lines) -> {
          long rivals = lines.stream().mapToLong(Line::rival).max().orElseThrow() + 1;
          long expected = rivals * lines.getFirst().share().parts();
          if (lines.size() != expected) {
            throw new BenchException(
                "Hour %d has %d different lines, not %d.".formatted(hour, lines.size(), expected));
          }
          if (lines.stream().mapToLong(Line::residue).sum() != 0) {
            throw new BenchException("Hour " + hour + " has a wrong code.");
          }
        });
    return "every row is right in hours " + hours.keySet() + reads(text);
  }

  private static String reads(String text) {
    if (!READ.matcher(text).find()) {
      return "";
    }
    Latencies latencies = new Latencies();
    READ.matcher(text)
        .results()
        .forEach(read -> latencies.add(Long.parseLong(read.group(1)) / 1e3));
    Figures figures = latencies.figures();
    return String.format(
        Locale.ROOT,
        "; %.0f reads, p50 %.1f ms, p99 %.1f ms",
        figures.get("calls"),
        figures.get("p50_ms"),
        figures.get(Latencies.P99));
  }
}
