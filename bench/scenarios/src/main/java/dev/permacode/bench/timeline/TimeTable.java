package dev.permacode.bench.timeline;

import static dev.permacode.bench.lab.Figures.CORE;
import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.lab.Figures;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Prints where the time of some hours went, as each figure's median, in under 1,900 characters. */
public final class TimeTable {
  private static final List<String> LATE_PARTS =
      List.of("late", "start", "cpu", "jvm", "disk", "taken", "idle");
  private static final int MOST_WALL_TIMES = 10;
  private static final int MOST_NAMES = 3;

  private final List<HourRecord> hours;
  private final List<HourAccount> accounts;

  public TimeTable(List<HourRecord> hours) {
    this.hours = hours;
    this.accounts = hours.stream().map(HourAccount::new).toList();
  }

  private Figures median(Function<HourAccount, Figures> figures) {
    return Figures.median(accounts.stream().map(figures).toList());
  }

  public Figures totals() {
    return median(HourAccount::totals);
  }

  public Figures shares() {
    return median(HourAccount::shares);
  }

  public Figures limit() {
    return Figures.median(hours.stream().map(HardwareLimit::of).toList());
  }

  @Override
  public String toString() {
    return String.join("\n", headline(), phases(), cores());
  }

  private String headline() {
    Figures totals = totals();
    Figures limit = limit();
    List<Figures> each = accounts.stream().map(HourAccount::totals).toList();
    return "%d machines; median of %d: %s s (%s; worst %s), %s core-s; strikes in all: %d\nLimit %s s, so %s times it. It is the most of: %s"
        .formatted(
            hours.getFirst().machines().size(),
            hours.size(),
            show(totals.get(WALL)),
            each.stream()
                .limit(MOST_WALL_TIMES)
                .map(hour -> show(hour.get(WALL)))
                .collect(Collectors.joining(" ")),
            show(Figures.worst(each).get(WALL)),
            show(totals.get(CORE)),
            hours.stream().mapToInt(hour -> hour.command().strikes()).sum(),
            show(limit.get("limit_s")),
            show(totals.get(WALL) / limit.get("limit_s")),
            HardwareLimit.arithmetic(limit));
  }

  private String phases() {
    StringBuilder table =
        new StringBuilder(
            """
            Ends in ms | the last against the others' mean: ms later, and why | its work, and cpu for the same work | who
            phase     half   90%  last | late start  cpu  jvm disk taken idle | work  cpu\
            """);
    for (LoadPhase phase : LoadPhase.values()) {
      Figures ends = median(it -> it.ends(phase));
      table.append(
          String.format(
              Locale.ROOT,
              "\n%-8s %5.0f %5.0f %5.0f",
              phase,
              1000 * ends.get("half_s"),
              1000 * ends.get("most_s"),
              1000 * ends.get("last_s")));
      if (phase.isOwnWork()) {
        Figures why = median(it -> it.whyLast(phase));
        table
            .append(
                String.format(
                    Locale.ROOT,
                    " | %4d %5d %4d %4d %4d %5d %4d",
                    LATE_PARTS.stream().map(part -> Math.round(why.get(part + "_ms"))).toArray()))
            .append(
                String.format(
                    Locale.ROOT,
                    " | %.2f %.2f | %s",
                    why.get("work_times"),
                    why.get("cost_times"),
                    mostOftenLast(phase)));
      }
    }
    return table.toString();
  }

  /** Such as "7x3 12", for machine 7 in three hours and machine 12 in one. */
  private String mostOftenLast(LoadPhase phase) {
    return accounts.stream()
        .collect(
            Collectors.groupingBy(it -> it.last(phase).name(), TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MOST_NAMES)
        .map(last -> last.getKey() + (last.getValue() > 1 ? "x" + last.getValue() : ""))
        .collect(Collectors.joining(" "));
  }

  private String cores() {
    Figures totals = totals();
    return "To the 90%% mark (%s s, %s core-s), %% of the cores: %s\nIdle for: %s\nRunnable with no core: %s thread-s. Sampling, in other: %s core-s"
        .formatted(
            show(totals.get("mark_s")),
            show(totals.get("cores_to_mark_s")),
            percents(shares()),
            percents(median(HourAccount::waits)),
            show(totals.get("run_queue_s")),
            show(totals.get("sampling_s")));
  }

  private static String percents(Figures figures) {
    return figures.asMap().entrySet().stream()
        .map(
            it ->
                String.format(Locale.ROOT, "%s %.1f", it.getKey().replace('_', ' '), it.getValue()))
        .collect(Collectors.joining(", "));
  }
}
