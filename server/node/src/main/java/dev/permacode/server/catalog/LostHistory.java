package dev.permacode.server.catalog;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.Head;

/** What people are told when a dictionary may have lost versions. */
public final class LostHistory {
  /** Other dictionaries and other writers may have gone on in the meantime. */
  public static final String PRICE_OF_GOING_BACK =
      "That loses whatever any dictionary has committed since they were last in use, so first stop all loads, and check 'permacode versions' for such.";

  private LostHistory() {}

  /** The evidence is sentences that say how it is known, and how to get the versions back. */
  public static PermacodeException refusal(String name, Head surviving, String evidence) {
    return new PermacodeException(
        Kind.HALTED,
        ("Loads into '%s' are stopped, so that no code is given out twice. Its history is here up"
                + " to version %d and code %d, and later versions may be lost. %s %s")
            .formatted(name, surviving.version(), surviving.size(), evidence, lastResort(name)));
  }

  public static String lastResort(String name) {
    return ("Failing that, find the highest code in use, which is the largest size that a load has"
            + " reported or an output's manifest holds, or take any larger number. Then run"
            + " 'permacode resume %s --after CODE'. That gives up the lost versions for good: their"
            + " values get new codes, so their outputs must be made again.")
        .formatted(name);
  }
}
