package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.List;

/**
 * A joiner's answer to a {@link NodeRequest.Assign}.
 *
 * @param outcomes one for each call, or none if the joiner had no room and took no call
 * @param versions those that the outcomes refer to
 * @param revision that of the joiner's topology, so that clients agree on who joins
 */
@Tag(value = 940, since = 6)
public record AssignedCalls(
    @Tag(1) List<Outcome> outcomes, @Tag(2) List<Lineage> versions, @Tag(3) long revision)
    implements Reply {
  public static final AssignedCalls BUSY = new AssignedCalls(List.of(), List.of(), 0);

  /** What became of one call. */
  public sealed interface Outcome {}

  /** The rows' packed codes, and the index of a version that has them all. */
  @Tag(1)
  public record Coded(@Tag(1) byte[] codes, @Tag(2) long invalid, @Tag(3) int version)
      implements Outcome {}

  /** Unless its kind is {@code OUTCOME_UNKNOWN}, this try committed nothing of the call. */
  @Tag(2)
  public record Failed(@Tag(1) Reply.Failure failure) implements Outcome {}

  /** The joiner committed nothing of the call, and leaves it to a load of the client's own. */
  @Tag(3)
  public record HandedBack() implements Outcome {}

  public boolean isBusy() {
    return outcomes.isEmpty();
  }
}
