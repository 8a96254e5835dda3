package dev.permacode.client;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.CallRows;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One get-or-assign call that waits for its answer, in its own client or at a joiner. */
final class AssignCall {
  /** The rows' codes, in a history that has them all. */
  record Answer(Codes codes, long invalid, DictionarySpec spec, Lineage version) {
    Assigned forCaller() {
      return new Assigned(codes, invalid, Mark.of(spec, version));
    }
  }

  /** The cells to load, and how many invalid ones have been made nulls in them. */
  record Rows(Strings cells, long nulled) {}

  final Strings cells;
  final boolean invalidAsNull;

  /** At a joiner, the versions that the caller has seen. A client's own loads know them anyway. */
  final List<Head> seen;

  final Deadline toRetry;
  final CompletableFuture<Answer> answer = new CompletableFuture<>();

  /** In its client's {@link JoinerLink}, which guards it. */
  long placeInQueue;

  /** Its values may then all be known, so it is no reason for a version. */
  volatile boolean skippedLookup;

  private volatile boolean mayHaveCommitted;

  AssignCall(Strings cells, boolean invalidAsNull, List<Head> seen, Deadline toRetry) {
    this.cells = cells;
    this.invalidAsNull = invalidAsNull;
    this.seen = seen;
    this.toRetry = toRetry;
  }

  long weight() {
    return CallRows.weight(cells.count(), cells.totalBytes());
  }

  /** Whether the version's history has, or has given up, all that the caller has seen. */
  boolean mayUse(Snapshot version) {
    return version.lineage().highestLostOf(seen).isEmpty();
  }

  Rows rowsUnder(Snapshot rule) {
    BitSet invalid = invalidAsNull ? invalidRows(cells, rule) : new BitSet();
    if (invalid.isEmpty()) {
      return new Rows(cells, 0);
    }
    Strings kept = new Strings(cells.count(), cells.totalBytes());
    for (int row = 0; row < cells.count(); row++) {
      if (invalid.get(row)) {
        kept.addNull();
      } else {
        kept.addAll(cells, row, row + 1);
      }
    }
    return new Rows(kept, invalid.cardinality());
  }

  /** A cell that the rule can't even read fails its whole batch, so halves are tried to find it. */
  private static BitSet invalidRows(Strings cells, Snapshot rule) {
    BitSet invalid = new BitSet();
    try {
      rule.values(cells, invalid::set);
    } catch (PermacodeException unreadable) {
      unreadable.rethrowUnless(Kind.INVALID);
      if (cells.count() <= 1) {
        invalid.set(0, cells.count());
        return invalid;
      }
      int half = cells.count() / 2;
      invalid.or(invalidRows(slice(cells, 0, half), rule));
      invalidRows(slice(cells, half, cells.count()), rule).stream()
          .forEach(row -> invalid.set(half + row));
    }
    return invalid;
  }

  private static Strings slice(Strings cells, int from, int to) {
    Strings some = new Strings();
    some.addAll(cells, from, to);
    return some;
  }

  void complete(Codes codes, long invalid, Snapshot version) {
    answer.complete(new Answer(codes, invalid, version.spec(), version.lineage()));
  }

  /** After a try whose outcome is not known, no failure may say that nothing was committed. */
  void noteLostTry() {
    mayHaveCommitted = true;
  }

  void fail(Throwable failure) {
    answer.completeExceptionally(mayHaveCommitted ? outcomeUnknown(failure) : failure);
  }

  static PermacodeException outcomeUnknown(Throwable failure) {
    return new PermacodeException(
        Kind.OUTCOME_UNKNOWN,
        reasonOf(failure) + " The values may have been given codes: call again to get them.",
        failure);
  }

  /**
   * Without a load's advice to run it again, since no caller has all of its rows, and without a
   * bug's own words, which may quote another caller's.
   */
  static String reasonOf(Throwable failure) {
    Throwable first = firstCauseOf(failure);
    if (first instanceof PermacodeException known) {
      return known.kind() == Kind.INTERNAL ? "A node met a bug. See its log." : known.getMessage();
    }
    return "The call met a bug, or was cut short: %s%s."
        .formatted(
            first.getClass().getName(),
            Stream.of(first.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("dev.permacode."))
                .findFirst()
                .map(frame -> " at " + frame)
                .orElse(""));
  }

  /** What went wrong before the outcome became unknown. Any other failure is its own cause. */
  static Throwable firstCauseOf(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof PermacodeException known
            && known.kind() == Kind.OUTCOME_UNKNOWN
            && cause != null
        ? firstCauseOf(cause)
        : failure;
  }
}
