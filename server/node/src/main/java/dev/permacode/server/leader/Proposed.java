package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import java.util.function.Supplier;

/**
 * The steps of a request from its change's proposal on. No failure there is a refusal, so each is
 * marked, and the client calls the outcome unknown. Checks that can refuse go before.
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
