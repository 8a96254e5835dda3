package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest.Phase;
import dev.permacode.core.protocol.CatalogRequest.Report;
import dev.permacode.core.protocol.CommitTerms;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.SparseRun;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.values.RowTally;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What the coordinator has heard from a load's writers: one run for each part, and the strikes.
 * Writers keep repeating all of it, so a new coordinator starts from nothing.
 */
final class WriterRoster {
  /** After this a writer's part goes to another run that asks for it. */
  private static final Duration PRESUMED_DEAD = Duration.ofSeconds(3);

  private static final int PARTS_NAMED = 8;

  private record Heard(Report report, long atNanos, long workedAtNanos) {
    LongStream runs() {
      return LongStream.concat(LongStream.of(report.writer().run()), LongStream.of(report.crew()));
    }
  }

  /** What some runs have read, and what their writers ask of the commit. */
  record Proposal(long[] runs, RowTally tally, CommitTerms terms, Optional<SparseRun> onlyRun) {}

  private final Scheduler scheduler;
  private final int parts;
  private final Map<Integer, Heard> byPart = new TreeMap<>();
  private final Map<Long, Long> workOfSecondRuns = new TreeMap<>();
  private final Set<Long> listings = new HashSet<>();
  private Strikes strikes;
  private long lastHeardNanos;
  private long lastWorkNanos;
  private long signsOfWork;
  private long reportsOfMoreWork;

  WriterRoster(Scheduler scheduler, int parts, Strikes strikes) {
    this.scheduler = scheduler;
    this.parts = parts;
    this.strikes = strikes;
    this.lastHeardNanos = scheduler.nanoTime();
    this.lastWorkNanos = lastHeardNanos;
  }

  synchronized void hear(Report report, Layout layout) {
    if (report.writer().part() < 0 || report.writer().part() >= parts) {
      throw PermacodeException.invalid("The load has no part " + report.writer().part() + ".");
    }
    lastHeardNanos = scheduler.nanoTime();
    listings.add(report.listing());
    Heard current = byPart.get(report.writer().part());
    if (current != null && !supersedes(report, current, layout)) {
      hearSecondRun(report, current.report());
      return;
    }
    if (current != null && report.work() > current.report().work()) {
      reportsOfMoreWork++;
    }
    if (current != null && onlyLives(report, current.report())) {
      byPart.put(
          report.writer().part(), new Heard(report, lastHeardNanos, current.workedAtNanos()));
    } else {
      byPart.put(report.writer().part(), new Heard(report, lastHeardNanos, lastHeardNanos));
      lastWorkNanos = lastHeardNanos;
      signsOfWork += report.phase() == Phase.DELIVERED ? 0 : 1;
    }
  }

  /** It takes over once it has read its share, so that reading is the part's work too. */
  private void hearSecondRun(Report report, Report first) {
    long run = report.writer().run();
    if (report.phase() == Phase.READING
        && first.phase() == Phase.READING
        && run != first.writer().run()
        && report.work() > workOfSecondRuns.getOrDefault(run, 0L)) {
      workOfSecondRuns.put(run, report.work());
      lastWorkNanos = lastHeardNanos;
      signsOfWork++;
    }
  }

  /** Heartbeats go on while a writer waits for its input. */
  private static boolean onlyLives(Report report, Report before) {
    return report.phase() == Phase.READING
        && report.writer().run() == before.writer().run()
        && report.work() != 0
        && report.work() == before.work();
  }

  private boolean supersedes(Report report, Heard current, Layout layout) {
    if (report.writer().run() == current.report().writer().run()) {
      return report.sequence() > current.report().sequence();
    }
    boolean overtaken =
        current.report().phase() == Phase.READING && report.phase() != Phase.READING;
    return overtaken
        || (isSilent(current) && needsWriter(current.report(), routing(layout).digest()));
  }

  private boolean isSilent(Heard heard) {
    return scheduler.since(heard.atNanos()).compareTo(PRESUMED_DEAD) > 0;
  }

  private static boolean needsWriter(Report report, long routing) {
    return !isDelivered(report, routing) || report.terms().withheld();
  }

  private static boolean isDelivered(Report report, long routing) {
    return report.phase() == Phase.DELIVERED && report.routing() == routing;
  }

  /** The run of each part, with its crew, once all have read their shares of one input. */
  synchronized Optional<long[]> runs() {
    return all(report -> report.phase() != Phase.READING) && disagreement().isEmpty()
        ? Optional.of(byPart.values().stream().flatMapToLong(Heard::runs).toArray())
        : Optional.empty();
  }

  /** That of these runs, if they are still the load's and have all said what they have read. */
  synchronized Optional<Proposal> proposal(long[] runs) {
    if (!Arrays.equals(runs, runs().orElse(null)) || !all(report -> report.tally().isPresent())) {
      return Optional.empty();
    }
    List<RowTally> tallies =
        byPart.values().stream().flatMap(h -> h.report().tally().stream()).toList();
    return Optional.of(
        new Proposal(
            runs, RowTally.sum(tallies), terms(), sparseAmong(runs).filter(_ -> runs.length == 1)));
  }

  /** The one of these runs that has said which shards it touches. */
  synchronized Optional<SparseRun> sparseAmong(long[] runs) {
    return Optional.ofNullable(byPart.get(0))
        .flatMap(heard -> heard.report().sparse())
        .filter(it -> it.run() == runs[0]);
  }

  synchronized CommitTerms terms() {
    return byPart.values().stream()
        .map(heard -> heard.report().terms())
        .reduce(CommitTerms.NONE, CommitTerms::and);
  }

  /** Two parts that have read their shares of different listings, so that files may be left out. */
  synchronized Optional<List<Report>> disagreement() {
    if (listings.size() < 2) {
      return Optional.empty();
    }
    List<Report> read =
        byPart.values().stream()
            .map(Heard::report)
            .filter(r -> r.phase() != Phase.READING)
            .toList();
    return read.stream()
        .filter(report -> report.listing() != read.getFirst().listing())
        .findFirst()
        .map(other -> List.of(read.getFirst(), other));
  }

  synchronized boolean isDelivered(long routing) {
    return all(report -> isDelivered(report, routing));
  }

  private boolean all(Predicate<Report> test) {
    return byPart.size() == parts && byPart.values().stream().allMatch(h -> test.test(h.report()));
  }

  /** Whether a living run other than this one has the part. */
  synchronized boolean hasOtherRun(int part, long run) {
    Heard current = byPart.get(part);
    return current != null && current.report().writer().run() != run && !isSilent(current);
  }

  synchronized Strikes strikes() {
    return strikes;
  }

  Routing routing(Layout layout) {
    return new Routing(layout, strikes());
  }

  /** Returns the nodes whose strikes were news. */
  synchronized int[] merge(Strikes others) {
    int[] news = Arrays.stream(others.nodes()).filter(n -> others.of(n) > strikes.of(n)).toArray();
    strikes = strikes.merge(others);
    return news;
  }

  synchronized boolean isReading() {
    return !all(report -> report.phase() != Phase.READING);
  }

  /** How many runs have read all of their rows. */
  synchronized int runsSending() {
    return byPart.values().stream()
        .filter(heard -> heard.report().phase() != Phase.READING)
        .mapToInt(heard -> 1 + heard.report().crew().length)
        .sum();
  }

  boolean hasLivingWriter() {
    return silence().compareTo(PRESUMED_DEAD) <= 0;
  }

  private synchronized Duration silence() {
    return scheduler.since(lastHeardNanos);
  }

  /** How long every writer has been dead, or has had no input. */
  synchronized Duration idleness() {
    return scheduler.since(lastWorkNanos);
  }

  /** Rises while any writer is still reading or sending. */
  synchronized long signsOfWork() {
    return signsOfWork;
  }

  /** Unlike {@link #signsOfWork}, this stands still while a writer only waits. */
  synchronized long reportsOfMoreWork() {
    return reportsOfMoreWork;
  }

  /** Names the parts that are still needed and have no living writer, or else a stalled one. */
  synchronized String absentParts(long routing) {
    int[] absent =
        IntStream.range(0, parts)
            .filter(
                part -> {
                  Heard heard = byPart.get(part);
                  return heard == null || (isSilent(heard) && needsWriter(heard.report(), routing));
                })
            .toArray();
    if (absent.length == 0) {
      return stalledPart();
    }
    return "No writer is running for part %s%s of %d. Run each again with the same id."
        .formatted(
            IntStream.of(absent)
                .limit(PARTS_NAMED)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(", ")),
            absent.length > PARTS_NAMED ? " and more" : "",
            parts);
  }

  /** Empty unless another part is waiting for it. */
  private String stalledPart() {
    if (all(report -> report.phase() == Phase.READING)) {
      return "";
    }
    return byPart.values().stream()
        .filter(heard -> heard.report().phase() == Phase.READING)
        .filter(heard -> scheduler.since(heard.workedAtNanos()).compareTo(PRESUMED_DEAD) > 0)
        .findFirst()
        .map(
            heard ->
                "The writer of part %d of %d is running, but has read nothing for %d s. Check its input."
                    .formatted(
                        heard.report().writer().part(),
                        parts,
                        scheduler.since(heard.workedAtNanos()).toSeconds()))
        .orElse("");
  }
}
