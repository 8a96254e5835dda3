package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import java.util.function.Supplier;

/**
 * The steps of an erasure from its list on, and the end of leases, which outlast one try and so are
 * no part of a {@link Changes.Change}. No failure there is a refusal, so each is marked, and the
 * client calls the outcome unknown. Checks that can refuse go before.
 */
public final class Proposed {
  private Proposed() {}

  public static <T> T get(Supplier<T> steps) {
    try {
      return steps.get();
    } catch (PermacodeException failure) {
      throw failure.afterChange();
    }
  }

  public static void run(Runnable steps) {
    var _ =
        get(
            () -> {
              steps.run();
              return true;
            });
  }
}
