package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.check.Event.Phase;
import java.util.List;
import java.util.stream.Stream;

/** How long clients waited in each phase of a record. No verdict rests on it. */
public final class Timings {
  private static final String ROW = "%6s %6s %6s %6s %7s %7s %6s  %s\n";

  /**
   * One phase, with times in seconds.
   *
   * @param stall the longest time with no confirmed load, from the phase's start until the first
   *     that is confirmed after its end
   * @param load the median of the loads that began in it and were confirmed
   * @param calm the same, for the last calm phase before it
   * @param latest the median of its reads of the latest version
   * @param failed its loads and reads that got an error
   */
  record Row(
      String phase,
      double stall,
      double load,
      double slowest,
      double calm,
      double latest,
      long failed) {}

  private final List<Event> record;

  public Timings(List<Event> record) {
    this.record = record;
  }

  List<Row> rows() {
    return only(Phase.class).filter(it -> !it.isCalm()).map(this::rowOf).toList();
  }

  private Row rowOf(Phase phase) {
    double calm =
        only(Phase.class)
            .filter(it -> it.isCalm() && it.untilMicros() <= phase.fromMicros())
            .reduce((_, later) -> later)
            .map(it -> quantile(confirmedLoads(), it, 0.5))
            .orElse(Double.NaN);
    Stream<Call> latest =
        only(Event.Pinned.class).filter(Event.Pinned::latest).map(Event.Pinned::call);
    Stream<Call> failures =
        Stream.concat(
            only(Event.Load.class)
                .filter(it -> it.outcome() != Outcome.COMMITTED)
                .map(Event.Load::call),
            only(Event.Unanswered.class).map(Event.Unanswered::call));
    return new Row(
        phase.name(),
        stallIn(phase),
        quantile(confirmedLoads(), phase, 0.5),
        quantile(confirmedLoads(), phase, 1),
        calm,
        quantile(latest, phase, 0.5),
        failures.filter(phase::sawBegin).count());
  }

  private Stream<Call> confirmedLoads() {
    return only(Event.Load.class)
        .filter(it -> it.outcome() == Outcome.COMMITTED)
        .map(Event.Load::call);
  }

  private double stallIn(Phase phase) {
    long longest = 0;
    long last = phase.fromMicros();
    for (long end : confirmedLoads().mapToLong(Call::endMicros).sorted().toArray()) {
      if (end > last && last < phase.untilMicros()) {
        longest = Math.max(longest, end - last);
        last = end;
      }
    }
    return last < phase.untilMicros() ? Double.POSITIVE_INFINITY : longest / 1e6;
  }

  private static double quantile(Stream<Call> calls, Phase phase, double share) {
    long[] micros =
        calls
            .filter(phase::sawBegin)
            .mapToLong(it -> it.endMicros() - it.startMicros())
            .sorted()
            .toArray();
    return micros.length == 0
        ? Double.NaN
        : micros[Math.min(micros.length - 1, (int) (share * micros.length))] / 1e6;
  }

  private <T> Stream<T> only(Class<T> type) {
    return record.stream().filter(type::isInstance).map(type::cast);
  }

  /** Empty if the record has no phases. */
  public String table() {
    StringBuilder text = new StringBuilder();
    for (Row row : rows()) {
      text.append(
          ROW.formatted(
              "%.2f".formatted(row.stall()),
              "%.3f".formatted(row.load()),
              "%.3f".formatted(row.calm()),
              "%.2f".formatted(row.load() / row.calm()),
              "%.2f".formatted(row.slowest()),
              "%.3f".formatted(row.latest()),
              row.failed(),
              row.phase()));
    }
    return text.isEmpty()
        ? ""
        : ROW.formatted("Stall", "Load", "Calm", "Times", "Slowest", "Latest", "Failed", "Phase")
            + text;
  }
}
