package dev.permacode.monitor;

import dev.permacode.core.Durations;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.EndedLoad;
import dev.permacode.core.protocol.ClusterStatus.LoadStatus;
import dev.permacode.core.protocol.ClusterStatus.Phase;
import dev.permacode.core.protocol.ClusterStatus.Phases;
import java.util.List;
import java.util.stream.Stream;

/** The status page's table of running and recent loads. */
record LoadsView(List<Phase> legend, List<Row> rows, String omitted) {
  private static final int MOST_ROWS = 10;

  /** One phase's part of a load's bar. */
  record Span(Phase phase, String percent, String time) {}

  record Row(
      String id,
      String dictionary,
      int parts,
      String tone,
      String state,
      String detail,
      String time,
      List<Span> spans) {}

  static LoadsView of(ClusterStatus status) {
    List<LoadStatus> running = status.loads().stream().limit(MOST_ROWS).toList();
    List<EndedLoad> ended = status.history().recent().stream().limit(MOST_ROWS).toList();
    // The scale is the committed loads', so that one that is stuck doesn't flatten the rest.
    long scale =
        ended.stream()
            .filter(load -> load.version() > 0)
            .mapToLong(load -> load.phases().totalMillis())
            .max()
            .orElse(0);
    return new LoadsView(
        List.of(Phase.values()),
        Stream.concat(
                running.stream().map(load -> row(load, scale)),
                ended.stream().map(load -> row(load, scale)))
            .toList(),
        StatusPage.omitted(status.loads().size(), MOST_ROWS));
  }

  private static Row row(LoadStatus load, long scale) {
    return new Row(
        load.loadId(),
        load.dictionary(),
        load.parts(),
        load.waitingFor().isEmpty() ? "busy" : "warn",
        load.phase().toString(),
        load.waitingFor(),
        Words.millis(load.phases().totalMillis()),
        spans(load.phases(), scale));
  }

  private static Row row(EndedLoad load, long scale) {
    String ago = Durations.rough(load.secondsAgo()) + " ago";
    boolean committed = load.version() > 0;
    return new Row(
        load.loadId(),
        load.dictionary(),
        load.parts(),
        committed ? "good" : "bad",
        committed ? "committed" : "aborted",
        committed
            ? "%s, as version %s, with %s new"
                .formatted(ago, Words.exact(load.version()), Words.rounded(load.added()))
            : ago,
        Words.millis(load.phases().totalMillis()),
        spans(load.phases(), scale));
  }

  private static List<Span> spans(Phases phases, long scale) {
    long whole = Math.max(scale, phases.totalMillis());
    return Stream.of(Phase.values())
        .map(
            phase ->
                new Span(
                    phase,
                    Words.percent(phases.millis(phase), whole),
                    Words.millis(phases.millis(phase))))
        .toList();
  }
}
