package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.stream.Stream;

/**
 * A restarted voter's leap of the term in the witness. It names one run of each voter, since a
 * voter's volume may have started elsewhere while its old process runs on. It travels with the
 * term.
 *
 * @param number how many leaps the term then had
 * @param at the record's position when it landed
 * @param runs the only ones that may go on into its terms without passing their gates again
 * @param earlier the last few before it, the newest first
 */
public record Fence(
    @Tag(1) long number,
    @Tag(2) StoredPosition at,
    @Tag(3) List<Run> runs,
    @Tag(4) List<Trace> earlier) {
  public static final Fence NONE = new Fence(0, new StoredPosition(0, 0), List.of(), List.of());

  private static final int TRACES_KEPT = 8;

  /** One start of a voter. */
  public record Run(@Tag(1) long voter, @Tag(2) long boot, @Tag(3) StoredAddress address) {}

  /** Enough of a fence to tell it from another with its number. */
  public record Trace(@Tag(1) long number, @Tag(2) long sumOfBoots) {}

  public Fence followedBy(long later, StoredPosition position, List<Run> named) {
    Stream<Trace> all = Stream.concat(Stream.of(trace()), earlier.stream());
    return new Fence(
        later, position, named, all.filter(it -> it.number > 0).limit(TRACES_KEPT).toList());
  }

  private Trace trace() {
    return new Trace(number, runs.stream().mapToLong(Run::boot).sum());
  }

  public boolean names(long voter, long boot) {
    return runs.stream().anyMatch(it -> it.voter == voter && it.boot == boot);
  }

  /** Whether another fence was in that one's place. Only a record that has gone back has both. */
  public boolean isOfAnotherRecordThan(Fence older) {
    return Stream.concat(Stream.of(trace()), earlier.stream())
        .anyMatch(it -> it.number == older.number && !it.equals(older.trace()));
  }
}
