package dev.permacode.client;

import dev.permacode.client.KnownCalls.Known;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CallRows;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Ruling;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers get-or-assign calls with as few loads as it can, as an ordinary writer. It runs at a
 * joiner, and in a client for the calls that no joiner takes. A call passes through these stages,
 * each of which works on one batch at a time:
 *
 * <ul>
 *   <li><b>Lookups</b> answer the calls that have no new value. While a stream is loading, the
 *       catalog's "latest" mostly waits for the witness, so they read the last load's version. They
 *       may be {@linkplain SkippedLookups skipped}.
 *   <li><b>Confirmations</b> then ask for the latest version, for the calls that were known in that
 *       older one: the name, the rule or the history may have changed since.
 *   <li><b>Loads</b> take the rest. A call that might be refused is left out, to be loaded alone,
 *       and a load that is refused all the same is run again in halves.
 * </ul>
 */
final class SharedLoads {
  /** Four loads a second take a third of the cores of loads back to back (journal/streams.md). */
  private static final Duration LOAD_PACE = Duration.ofMillis(250);

  private static final Duration LOOKUP_PACE = Duration.ofMillis(20);
  private static final Duration STREAM_ENDS_AFTER = Duration.ofSeconds(1);

  /** Of the calls in one load, unless it has only one. */
  static final int MOST_WEIGHT = 8 << 20;

  /** How much higher than the last load's the share of new rows may be, without a refusal. */
  private static final double MARGIN_FOR_NEW_ROWS = 1.25;

  private record LastLoad(Snapshot version, Deadline recent) {}

  private final Scheduler scheduler;
  private final Dictionary dictionary;
  private final Reading reading;
  private final Batcher<AssignCall> lookups;
  private final SkippedLookups skipped;
  private final Batcher<Known> confirmations;
  private final Batcher<AssignCall> loads;

  /** Takes the calls that are to be loaded alone, so that bad rows hold up no good ones. */
  private final Consumer<List<AssignCall>> alone;

  /** Null unless several calls shared it. */
  private volatile @Nullable LastLoad lastLoad;

  private volatile double shareOfNewRows = 1;

  private SharedLoads(
      Scheduler scheduler,
      Dictionary dictionary,
      Reading reading,
      @Nullable Consumer<List<AssignCall>> handBack) {
    this.scheduler = scheduler;
    this.dictionary = dictionary;
    this.reading = reading;
    this.lookups = new Batcher<>(scheduler, LOOKUP_PACE, this::lookUpOrFail);
    this.skipped = new SkippedLookups(scheduler, this::lookUpLate);
    this.confirmations = new Batcher<>(scheduler, Duration.ZERO, this::confirm);
    this.loads = new Batcher<>(scheduler, LOAD_PACE, this::loadTogether);
    this.alone =
        handBack != null
            ? handBack
            : new Batcher<AssignCall>(
                    scheduler,
                    Duration.ZERO,
                    calls -> loadInTurn(calls.stream().map(List::of).toList()))
                ::add;
  }

  static SharedLoads inClient(Scheduler scheduler, Dictionary dictionary, Reading reading) {
    return new SharedLoads(scheduler, dictionary, reading, null);
  }

  static SharedLoads atJoiner(
      Scheduler scheduler,
      Dictionary dictionary,
      Reading reading,
      Consumer<List<AssignCall>> handBack) {
    return new SharedLoads(scheduler, dictionary, reading, handBack);
  }

  void add(List<AssignCall> calls) {
    (skipped.take(calls) ? loads : lookups).add(calls);
  }

  private void lookUpLate(List<AssignCall> calls) {
    try {
      Snapshot latest = latest();
      for (Known each : KnownCalls.among(calls, latest).values()) {
        if (each.call().mayUse(latest)) {
          each.call().complete(each.codes(), each.invalid(), latest);
        }
      }
    } catch (PermacodeException theirLoadsWillTell) {
      // Only a load knows whether it has committed them.
    }
  }

  private void lookUpOrFail(List<AssignCall> calls) {
    calls.forEach(call -> call.skippedLookup = false);
    LastLoad last = lastLoad;
    boolean isStreaming = last != null && !last.recent.passed();
    try {
      Snapshot version = last != null && isStreaming ? last.version : latest();
      Map<AssignCall, Known> known = KnownCalls.among(calls, version);
      skipped.noteLookup(calls.size(), known.size());
      if (isStreaming) {
        confirmations.add(List.copyOf(known.values()));
      } else {
        known.values().forEach(each -> answer(each, version));
      }
      loads.add(calls.stream().filter(call -> !known.containsKey(call)).toList());
    } catch (RuntimeException | Error failure) {
      if (isStreaming) {
        startAfresh(calls);
      } else {
        fail(calls, failure);
      }
    }
  }

  private Snapshot latest() {
    return dictionary.latest().reading(reading);
  }

  private void startAfresh(List<AssignCall> calls) {
    lastLoad = null;
    lookups.add(calls);
  }

  private void confirm(List<Known> known) {
    try {
      Snapshot latest = latest();
      for (Known each : known) {
        if (each.holdsIn(latest)) {
          answer(each, latest);
        } else {
          startAfresh(List.of(each.call()));
        }
      }
    } catch (RuntimeException | Error failure) {
      fail(known.stream().map(Known::call).toList(), failure);
    }
  }

  private void answer(Known known, Snapshot latest) {
    if (known.call().mayUse(latest)) {
      known.call().complete(known.codes(), known.invalid(), latest);
    } else {
      alone.accept(List.of(known.call()));
    }
  }

  private void loadTogether(List<AssignCall> calls) {
    skipped.noteBatchTaken();
    loadInTurn(List.of(calls));
  }

  /** If the cluster fails one load, the rest are not tried, since each could take a timeout. */
  private void loadInTurn(List<List<AssignCall>> batches) {
    Deque<List<AssignCall>> waiting = new ArrayDeque<>(batches);
    while (!waiting.isEmpty()) {
      Optional<Throwable> failure = loadFirst(waiting);
      if (failure.isPresent()) {
        Throwable cause = failure.get();
        boolean mayBeNoRefusal =
            !(cause instanceof PermacodeException known) || known.kind() == Kind.OUTCOME_UNKNOWN;
        Throwable untried =
            mayBeNoRefusal
                ? new PermacodeException(Kind.UNAVAILABLE, AssignCall.reasonOf(cause), cause)
                : cause;
        waiting.forEach(calls -> failUnlessKnown(calls, untried));
        return;
      }
    }
  }

  /**
   * Answers each call of the first batch, passes it on, or puts it back. Returns a failure that is
   * not about their rows.
   */
  private Optional<Throwable> loadFirst(Deque<List<AssignCall>> waiting) {
    List<AssignCall> joined = waiting.remove();
    LoadOptions options = new LoadOptions(dictionary.randomLoadId(), 0, 1, true, 0, reading);
    Optional<Rule> judgedBy = Optional.empty();
    try (Load load = dictionary.begin(options)) {
      judgedBy = Optional.of(load.rule());
      int fitting = countFitting(joined, load.rule());
      if (fitting < joined.size()) {
        waiting.addFirst(joined.subList(fitting, joined.size()));
        joined = joined.subList(0, fitting);
      }
      joined = withoutTheSuspect(joined, load.hiddenBase());
      if (joined.stream().allMatch(call -> call.skippedLookup)) {
        lookups.add(joined);
      } else {
        commit(load, joined);
      }
      return Optional.empty();
    } catch (RuntimeException | Error thrown) {
      Throwable failure = refusalBehind(thrown, joined).orElse(thrown);
      Kind kind = failure instanceof PermacodeException known ? known.kind() : Kind.OUTCOME_UNKNOWN;
      if (kind == Kind.OUTCOME_UNKNOWN) {
        fail(joined, AssignCall.outcomeUnknown(failure));
        return Optional.of(failure);
      } else if (kind != Kind.INVALID) {
        failUnlessKnown(joined, failure);
        return Optional.of(failure);
      } else if (Ruling.RIVAL_IS_UNREAD.equals(failure.getMessage())) {
        joined.forEach(this::retryInTime);
      } else if (judgedBy.filter(this::wasAltered).isPresent()) {
        startAfresh(joined);
      } else if (joined.size() > 1) {
        waiting.addFirst(joined.subList(joined.size() / 2, joined.size()));
        waiting.addFirst(joined.subList(0, joined.size() / 2));
      } else {
        failUnlessKnown(joined, failure);
      }
      return Optional.empty();
    }
  }

  /**
   * A refused load that could not withdraw has an unknown outcome. Its words are still about some
   * call's rows, so it is split like any other refused load.
   */
  private static Optional<Throwable> refusalBehind(Throwable failure, List<AssignCall> calls) {
    if (failure instanceof PermacodeException known
        && known.kind() == Kind.OUTCOME_UNKNOWN
        && AssignCall.firstCauseOf(known) instanceof PermacodeException first
        && first.kind() == Kind.INVALID) {
      calls.forEach(AssignCall::noteLostTry);
      return Optional.of(first);
    }
    return Optional.empty();
  }

  /**
   * Without this cut, a stream above the rule's limit on new strings would have each load halved.
   */
  private int countFitting(List<AssignCall> calls, Rule rule) {
    double newPerRow = Math.min(1, shareOfNewRows * MARGIN_FOR_NEW_ROWS);
    long rows = 0;
    long weight = 0;
    for (int count = 0; count < calls.size(); count++) {
      rows += calls.get(count).cells.count();
      weight += calls.get(count).weight();
      if (count > 0 && (weight > MOST_WEIGHT || rows * newPerRow > rule.maxNew())) {
        return count;
      }
    }
    return calls.size();
  }

  private void retryInTime(AssignCall call) {
    if (call.toRetry.passed()) {
      call.fail(PermacodeException.unavailable(Ruling.RIVAL_IS_UNREAD));
    } else {
      startAfresh(List.of(call));
    }
  }

  /** An alter fails open loads, whatever their rows. In doubt, a new lookup finds the failure. */
  private boolean wasAltered(Rule old) {
    try {
      return dictionary.rule().id() != old.id();
    } catch (PermacodeException unknown) {
      return true;
    }
  }

  private List<AssignCall> withoutTheSuspect(List<AssignCall> calls, Snapshot base) {
    Screen screen = base.newScreen();
    List<AssignCall> admitted = new ArrayList<>();
    List<AssignCall> suspect = new ArrayList<>();
    for (AssignCall call : calls) {
      if (call.answer.isDone()) {
        // A late lookup has answered it, and under a later rule its cells could be new values.
        continue;
      }
      boolean mayJoin =
          call.mayUse(base) && (calls.size() == 1 || isSurelyAdmitted(call, base, screen));
      (mayJoin ? admitted : suspect).add(call);
    }
    alone.accept(suspect);
    return admitted;
  }

  private static boolean isSurelyAdmitted(AssignCall call, Snapshot base, Screen screen) {
    try {
      return screen.surelyAdmits(call.rowsUnder(base).cells());
    } catch (PermacodeException unreadable) {
      unreadable.rethrowUnless(Kind.INVALID);
      return false;
    }
  }

  private void commit(Load load, List<AssignCall> calls) {
    RowStream stream = load.newStream();
    long[] invalid = new long[calls.size()];
    for (int i = 0; i < calls.size(); i++) {
      AssignCall.Rows rows = calls.get(i).rowsUnder(load.hiddenBase());
      long before = stream.invalid();
      stream.add(rows.cells());
      invalid[i] = rows.nulled() + stream.invalid() - before;
    }
    stream.end();
    LoadResult result = load.commit();
    Snapshot version = load.committedVersion();
    shareOfNewRows = (double) result.added() / Math.max(1, result.rows());
    // A load that is cut to a low limit could be left with no call that was looked up.
    if (CallRows.weight((int) Math.min(MOST_WEIGHT, load.rule().maxNew()), 0) > MOST_WEIGHT) {
      skipped.noteCommit();
    }
    lastLoad =
        calls.size() > 1 ? new LastLoad(version, new Deadline(scheduler, STREAM_ENDS_AFTER)) : null;
    for (int i = 0; i < calls.size(); i++) {
      Codes codes = stream.nextCodes(calls.get(i).cells.count());
      calls.get(i).complete(codes, invalid[i], version);
    }
  }

  /**
   * After a load that surely committed nothing. A call that skipped its lookup may not have needed
   * it, and gets that lookup now, unless its time is up.
   */
  private void failUnlessKnown(List<AssignCall> calls, Throwable failure) {
    List<AssignCall> mayBeKnown = new ArrayList<>();
    for (AssignCall call : calls) {
      if (call.skippedLookup && !call.toRetry.passed()) {
        mayBeKnown.add(call);
      } else {
        call.fail(failure);
      }
    }
    lookups.add(mayBeKnown);
  }

  private static void fail(List<AssignCall> calls, Throwable failure) {
    calls.forEach(call -> call.fail(failure));
  }
}
