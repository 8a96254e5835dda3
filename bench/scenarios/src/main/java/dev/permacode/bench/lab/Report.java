package dev.permacode.bench.lab;

import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** Prints each row as it is measured, and at the end a summary line or all of it as JSON. */
public final class Report {
  private final PrintWriter out;
  private final PrintWriter progress;
  private final boolean json;
  private final Map<String, Map<String, Double>> rows = new LinkedHashMap<>();

  public Report(PrintWriter out, PrintWriter err, boolean json) {
    this.out = out;
    this.progress = json ? err : out;
    this.json = json;
  }

  public Figures add(String label, Figures figures) {
    rows.put(label, figures.asMap());
    note(label + ": " + figures);
    return figures;
  }

  public void note(String line) {
    progress.println(line);
    progress.flush();
  }

  /** Adds the median and the worst of several runs. */
  public void addSpread(String label, List<Figures> runs) {
    add(label + " median", Figures.median(runs));
    add(label + " worst", Figures.worst(runs));
  }

  /** The same, and returns their wall times for a summary. */
  public String sumUp(String label, List<Figures> runs) {
    addSpread(label, runs);
    return "%s %s s (worst %s)"
        .formatted(
            label,
            Figures.show(Figures.median(runs).get(Figures.WALL)),
            Figures.show(Figures.worst(runs).get(Figures.WALL)));
  }

  public void finish(String summary) {
    note(summary);
    if (json) {
      out.println(JsonMapper.shared().writeValueAsString(new Whole(rows, summary)));
      out.flush();
    }
  }

  private record Whole(Map<String, Map<String, Double>> rows, String summary) {}
}
