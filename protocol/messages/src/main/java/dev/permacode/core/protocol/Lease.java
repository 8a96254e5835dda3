package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * What a node goes by to decode a dictionary and to resolve its name, for a short while.
 *
 * @param millis how long it holds, from before the node asked
 * @param renames how often the dictionary has been renamed
 * @param erasure the newest version that erased strings, or 0
 * @param erasureEra that version's, or 0 if it is not known
 * @param lists the erasure lists that the node must hide, unless its own history has them
 * @param whyNotDecode empty, unless it is only good for the name
 * @param isRefusal whether that reason is a lost erasure, and not merely an unread witness. It then
 *     holds until the leader says otherwise.
 */
@Tag(value = 810, since = 6)
public record Lease(
    @Tag(1) long millis,
    @Tag(2) int renames,
    @Tag(3) boolean isDropped,
    @Tag(4) long erasure,
    @Tag(5) long erasureEra,
    @Tag(6) long[] lists,
    @Tag(7) String whyNotDecode,
    @Tag(Tag.SKIPPABLE) boolean isRefusal)
    implements Reply {
  /** None holds for longer, so a change that has waited this long has reached every node. */
  public static final Duration LONGEST = Duration.ofSeconds(5);

  public static final Lease OF_A_DROPPED_ONE =
      new Lease(LONGEST.toMillis(), 0, true, 0, 0, new long[0], "", false);

  /** This lease only adds to an earlier one of the leader's, and a refusal outranks a grant. */
  public Lease addedTo(Lease told) {
    Lease later = told.erasure > erasure ? told : this;
    Lease refusing = told.isRefusal ? told : this;
    return new Lease(
        millis,
        Math.max(renames, told.renames),
        isDropped || told.isDropped,
        later.erasure,
        later.erasureEra,
        LongStream.concat(Arrays.stream(lists), Arrays.stream(told.lists)).distinct().toArray(),
        refusing.whyNotDecode,
        refusing.isRefusal);
  }
}
