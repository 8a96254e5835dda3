package dev.permacode.cli.commands;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.permacode.cli.support.Terminal;
import dev.permacode.pipeline.counts.GroupCounts;
import dev.permacode.pipeline.counts.GroupLabel;
import dev.permacode.pipeline.counts.GroupLabels;
import dev.permacode.pipeline.support.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints the groups that {@code count} has counted, some thousands at a time. */
final class GroupLines {
  private static final int AT_ONCE = 1 << 16;
  private static final int LINES_OF_A_TASK = 1 << 12;

  /** A name that is not text is given as it is printed. */
  record Row(
      Map<String, @Nullable String> group,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<@Nullable String> pair,
      long count,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TableCommands.Source> sources) {}

  private final Printer printer;
  private final GroupLabels labels;
  private final long[] counts;
  private final List<String> by;
  private final List<TableCommands.Source> sources;

  /** For each column, the labels that have been printed so far, by their numbers. */
  private final @Nullable String[][] texts;

  /** The columns after those that {@code by} names are a pair's. */
  GroupLines(
      Printer printer, GroupCounts groups, List<String> by, List<TableCommands.Source> sources) {
    this.printer = printer;
    this.labels = groups.labels();
    this.counts = groups.counts();
    this.by = by;
    this.sources = sources;
    this.texts = new String[labels.columns()][];
    Arrays.setAll(texts, column -> new String[labels.ofColumn(column).size()]);
  }

  void print(int[] order) {
    for (int from = 0; from < order.length; from += AT_ONCE) {
      int[] some = Arrays.copyOfRange(order, from, Math.min(order.length, from + AT_ONCE));
      printer.write(printer.json ? (from == 0 ? "[" : ",") + rowsOf(some) : linesOf(some));
    }
    if (printer.json) {
      printer.write(order.length == 0 ? "[]\n" : "]\n");
    }
  }

  private String linesOf(int[] groups) {
    return String.join(
        "",
        IntStream.range(0, Math.ceilDiv(groups.length, LINES_OF_A_TASK))
            .parallel()
            .mapToObj(task -> linesOf(groups, task * LINES_OF_A_TASK))
            .toList());
  }

  /** Two threads may both work out a label's text, which does no harm. */
  private String linesOf(int[] groups, int from) {
    StringBuilder lines = new StringBuilder();
    for (int at = from; at < Math.min(groups.length, from + LINES_OF_A_TASK); at++) {
      int group = groups[at];
      for (int column = 0; column < texts.length; column++) {
        int number = labels.numberOf(group, column);
        String text = texts[column][number];
        if (text == null) {
          text = Terminal.lines(labels.of(group, column).toString());
          texts[column][number] = text;
        }
        lines.append(text).append('\t');
      }
      lines.append(counts[group]).append('\n');
    }
    return lines.toString();
  }

  private String rowsOf(int[] groups) {
    return IntStream.of(groups)
        .parallel()
        .mapToObj(this::rowOf)
        .map(Json::of)
        .collect(Collectors.joining(","));
  }

  private Row rowOf(int group) {
    Map<String, @Nullable String> names = new LinkedHashMap<>();
    List<@Nullable String> pair = new ArrayList<>();
    for (int column = 0; column < labels.columns(); column++) {
      GroupLabel label = labels.of(group, column);
      String name = label.name() != null && label.text() == null ? label.stem() : label.text();
      if (column < by.size()) {
        names.put(by.get(column), name);
      } else {
        pair.add(name);
      }
    }
    return new Row(names, pair, counts[group], sources);
  }
}
