package dev.permacode.server.catalog;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.Head;

/** What people are told when a dictionary may have lost versions. */
public final class LostHistory {
  /** Writers may have gone on before the loss came to light. */
  public static final String PRICE_OF_GOING_BACK =
      "That loses whatever any dictionary has committed since they were last in use, so first stop all loads, and see in 'permacode status' whether any has a later version than was restored. After a 'resume' it is too late.";

  /** The evidence for a dictionary that is created while no other can be resumed. */
  public static final String BORN_STOPPED =
      "It was created while every other dictionary was stopped. Unless it takes the place of one that the catalog has lost, its highest code is 0.";

  static final String PUT_BACK =
      "If the voters' newest catalog folders still exist, stop the voters and put those back, and restart the other nodes too. "
          + PRICE_OF_GOING_BACK;

  static final String ON_COPIES =
      "The catalog was started from copies of its voters' folders, and can't tell whether they are the newest. If nothing was loaded since the copies were made, as when a cluster is moved, run 'permacode resume --nothing-lost'.";

  private static final String STOPPED = "are stopped, so that no code is given out twice";

  private LostHistory() {}

  /** Whether a status tells of a dictionary that only an operator can open again. */
  public static boolean isToldIn(String problems) {
    return problems.contains(STOPPED);
  }

  /** Refuses to resume below a code that is known to be in use. */
  public static void requireAbove(long highestSeen, String name, long after) {
    if (after < highestSeen) {
      throw PermacodeException.invalid(
          "A node has seen codes of '%s' up to %d. Resume after that code, or a higher one."
              .formatted(name, highestSeen));
    }
  }

  /** The evidence is sentences that say how it is known, and how to get the versions back. */
  public static PermacodeException refusal(String name, Head surviving, String evidence) {
    return new PermacodeException(
        Kind.HALTED,
        ("Loads into '%s' %s. Its history is here up"
                + " to version %d and code %d, and later versions may be lost. %s %s")
            .formatted(
                name, STOPPED, surviving.version(), surviving.size(), evidence, lastResort(name)));
  }

  public static String lastResort(String name) {
    return ("Failing that, find the highest code in use, which is the largest size that a load has"
            + " reported or an output's manifest holds, or take any larger number. Then run"
            + " 'permacode resume %s --after CODE'. That gives up the lost versions for good: their"
            + " values get new codes, so their outputs must be made again. Repeat any lost 'alter' before the next load.")
        .formatted(name);
  }
}
