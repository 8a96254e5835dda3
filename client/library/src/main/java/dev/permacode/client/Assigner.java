package dev.permacode.client;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.WorkQueue;
import dev.permacode.core.security.Identity;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Ruling;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gets or assigns codes for many small calls, in few loads. Thread-safe.
 *
 * <p>The rows of the calls that are waiting are looked up together, and a call whose values all
 * have codes is answered with no new version. The others share a load. None is let in or refused
 * because of another's rows: a call that might be refused gets a load of its own, and a shared load
 * that is refused is run again in halves.
 *
 * <p>A call may be repeated after any failure, and each value then gets the same code.
 */
public final class Assigner {
  private static final int MOST_WAITING_BYTES = 256 << 20;
  private static final int BYTES_PER_ROW = 16;
  private static final int BYTES_PER_CALL = 512;
  private static final int SAMPLED_ROWS = 16;

  private record Call(Strings cells, CompletableFuture<Assigned> answer, Deadline toRetry) {}

  private final ClientContext context;
  private final Scheduler scheduler;
  private final Dictionary dictionary;
  private final Reading reading;
  private final Optional<Identity> caller;
  private final int roomBytes;
  private final Permits room;
  private final Batcher<Call> lookups;
  private final Batcher<Call> sharedLoads;

  /** Apart, so that a caller with bad rows holds up no good ones. */
  private final Batcher<Call> ownLoads;

  private final WorkQueue answers;

  Assigner(
      ClientContext context, Dictionary dictionary, Reading reading, Optional<Identity> caller) {
    this.caller = caller;
    this.context = context;
    this.scheduler = context.scheduler();
    this.dictionary = dictionary;
    this.reading = reading;
    this.roomBytes = (int) Math.min(MOST_WAITING_BYTES, context.options().memoryBytes() / 4);
    this.room = new Permits(scheduler, roomBytes);
    this.lookups = new Batcher<>(scheduler, 0, this::lookUpOrFail);
    this.sharedLoads = new Batcher<>(scheduler, 0.25, this::loadOrSplit);
    this.ownLoads =
        new Batcher<>(scheduler, 0, calls -> loadInTurn(calls.stream().map(List::of).toList()));
    this.answers = new WorkQueue(scheduler, scheduler.parallelism());
  }

  /** See {@link Dictionary#getOrAssign}. */
  public Assigned getOrAssign(Strings values) {
    CompletableFuture<Assigned> answer = submit(values);
    try {
      scheduler.await(answer, Scheduler.FOREVER);
    } catch (PermacodeException interrupted) {
      throw outcomeUnknown(interrupted);
    }
    return scheduler.join(answer);
  }

  /** See {@link Dictionary#getOrAssignAsync}. */
  public CompletableFuture<Assigned> getOrAssignAsync(Strings values) {
    // What the caller chains to it must not run on the thread that the next batch waits for.
    return submit(values).whenCompleteAsync((answer, failure) -> {}, answers);
  }

  private CompletableFuture<Assigned> submit(Strings values) {
    long wanted = BYTES_PER_CALL + (long) BYTES_PER_ROW * values.count() + values.totalBytes();
    int bytes = (int) Math.min(roomBytes, wanted);
    Call call =
        new Call(
            new Strings(values.count(), values.totalBytes()),
            new CompletableFuture<>(),
            context.newDeadline());
    call.cells.addAll(values, 0, values.count());
    room.acquire(bytes);
    var unused = call.answer.whenComplete((answer, failure) -> room.release(bytes));
    lookups.add(List.of(call));
    return call.answer;
  }

  private void lookUpOrFail(List<Call> calls) {
    try {
      lookUp(calls);
    } catch (RuntimeException | Error failure) {
      fail(calls, failure);
    }
  }

  /** A load looks its rows up anyway, so a few of each call's show first whether it needs one. */
  private void lookUp(List<Call> calls) {
    Snapshot plain = dictionary.latest();
    if (plain.rule().with(reading).kind() != plain.rule().kind()) {
      caller.ifPresent(plain::requireRightToSurvey);
    }
    Snapshot latest = plain.reading(reading);
    Map<Call, Strings> values = new LinkedHashMap<>();
    for (Call call : calls) {
      validValuesOf(call, latest).ifPresent(read -> values.put(call, read));
    }
    if (values.values().stream().anyMatch(rows -> rows.count() > SAMPLED_ROWS)) {
      values.keySet().retainAll(allKnown(latest, values, Assigner::sample).keySet());
    }
    Map<Call, Codes> known = allKnown(latest, values, rows -> rows);
    Mark mark = latest.mark();
    known.forEach((call, codes) -> call.answer.complete(new Assigned(codes, 0, mark)));
    sharedLoads.add(calls.stream().filter(call -> !known.containsKey(call)).toList());
  }

  /** A call with any other row is left to a load, which judges it alone. */
  private static Optional<Strings> validValuesOf(Call call, Snapshot latest) {
    try {
      BitSet invalid = new BitSet();
      Strings read = latest.values(call.cells, invalid::set);
      return invalid.isEmpty() ? Optional.of(read) : Optional.empty();
    } catch (PermacodeException failure) {
      failure.rethrowUnless(Kind.INVALID);
      return Optional.empty();
    }
  }

  private static Strings sample(Strings rows) {
    Strings some = new Strings();
    for (int row = 0; row < rows.count(); row += 1 + rows.count() / SAMPLED_ROWS) {
      some.addAll(rows, row, row + 1);
    }
    return some;
  }

  /** The codes of the chosen rows, for each call that has no new value among them. */
  private static Map<Call, Codes> allKnown(
      Snapshot latest, Map<Call, Strings> values, UnaryOperator<Strings> choice) {
    Strings all = new Strings();
    Map<Call, Integer> ends = new LinkedHashMap<>();
    values.forEach(
        (call, rows) -> {
          Strings chosen = choice.apply(rows);
          all.addAll(chosen, 0, chosen.count());
          ends.put(call, all.count());
        });
    Codes found = latest.findValues(all);
    Map<Call, Codes> known = new LinkedHashMap<>();
    int from = 0;
    for (Map.Entry<Call, Integer> end : ends.entrySet()) {
      if (IntStream.range(from, end.getValue())
          .allMatch(row -> found.has(row) || all.isNull(row))) {
        known.put(end.getKey(), new Codes(Arrays.copyOfRange(found.array(), from, end.getValue())));
      }
      from = end.getValue();
    }
    return known;
  }

  /** Answers every call, or passes it on. Returns a failure that is not about their rows. */
  private Optional<Throwable> loadOrSplit(List<Call> calls) {
    List<Call> joined = calls;
    LoadOptions options = new LoadOptions(dictionary.randomLoadId(), 0, 1, true, 0, reading);
    Optional<Rule> judgedBy = Optional.empty();
    try (Load load = dictionary.begin(options)) {
      judgedBy = Optional.of(load.rule());
      joined = calls.size() == 1 ? calls : withoutTheSuspect(calls, load.base());
      if (!joined.isEmpty()) {
        commit(load, joined);
      }
      return Optional.empty();
    } catch (RuntimeException | Error failure) {
      Kind kind = failure instanceof PermacodeException known ? known.kind() : Kind.OUTCOME_UNKNOWN;
      if (kind == Kind.INVALID && Ruling.RIVAL_IS_UNREAD.equals(failure.getMessage())) {
        joined.forEach(this::retryInTime);
        return Optional.empty();
      }
      if (kind == Kind.INVALID && joined.size() > 1) {
        int half = joined.size() / 2;
        return loadInTurn(List.of(joined.subList(0, half), joined.subList(half, joined.size())));
      }
      if (kind == Kind.INVALID && judgedBy.filter(this::wasAltered).isPresent()) {
        lookups.add(joined);
        return Optional.empty();
      }
      fail(joined, kind == Kind.OUTCOME_UNKNOWN ? outcomeUnknown(failure) : failure);
      return kind == Kind.INVALID ? Optional.empty() : Optional.of(failure);
    }
  }

  private void retryInTime(Call call) {
    if (call.toRetry.passed()) {
      call.answer.completeExceptionally(PermacodeException.unavailable(Ruling.RIVAL_IS_UNREAD));
    } else {
      lookups.add(List.of(call));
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

  /** If the cluster fails one load, the rest are not tried, since each could take a timeout. */
  private Optional<Throwable> loadInTurn(List<List<Call>> loads) {
    Optional<Throwable> failure = Optional.empty();
    for (List<Call> calls : loads) {
      if (failure.isEmpty()) {
        failure = loadOrSplit(calls);
      } else {
        fail(
            calls,
            new PermacodeException(Kind.UNAVAILABLE, reasonOf(failure.get()), failure.get()));
      }
    }
    return failure;
  }

  private List<Call> withoutTheSuspect(List<Call> calls, Snapshot base) {
    Map<Boolean, List<Call>> admitted =
        calls.stream().collect(Collectors.partitioningBy(call -> base.surelyAdmits(call.cells)));
    ownLoads.add(admitted.getOrDefault(false, List.of()));
    return admitted.getOrDefault(true, List.of());
  }

  private static void commit(Load load, List<Call> calls) {
    RowStream stream = load.newStream();
    long[] invalidBefore = new long[calls.size() + 1];
    for (int i = 0; i < calls.size(); i++) {
      stream.add(calls.get(i).cells);
      invalidBefore[i + 1] = stream.invalid();
    }
    stream.end();
    Mark mark = load.commit().mark();
    for (int i = 0; i < calls.size(); i++) {
      Codes codes = stream.nextCodes(calls.get(i).cells.count());
      calls
          .get(i)
          .answer
          .complete(new Assigned(codes, invalidBefore[i + 1] - invalidBefore[i], mark));
    }
  }

  private static void fail(List<Call> calls, Throwable failure) {
    calls.forEach(call -> call.answer.completeExceptionally(failure));
  }

  private static PermacodeException outcomeUnknown(Throwable failure) {
    return new PermacodeException(
        Kind.OUTCOME_UNKNOWN,
        reasonOf(failure) + " The values may have been given codes: call again to get them.",
        failure);
  }

  /** Without a load's advice to run it again, since no caller has all of its rows. */
  private static String reasonOf(Throwable failure) {
    if (!(failure instanceof PermacodeException known)) {
      return failure + ".";
    }
    Throwable cause = known.getCause();
    return known.kind() == Kind.OUTCOME_UNKNOWN && cause != null
        ? reasonOf(cause)
        : known.getMessage();
  }
}
