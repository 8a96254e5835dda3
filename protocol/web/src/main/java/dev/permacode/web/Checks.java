package dev.permacode.web;

import dev.permacode.core.security.Role;
import java.util.function.Supplier;

/** The routes that supervisors and load balancers poll. */
public final class Checks {
  private Checks() {}

  public static Route health() {
    return of("/health", () -> "", "It is running.");
  }

  public static Route ready(Supplier<String> obstacle) {
    return of("/ready", obstacle, "It is ready.");
  }

  /** Answers 503 with the obstacle, or 200 if that is empty. */
  public static Route of(String path, Supplier<String> obstacle, String otherwise) {
    return Route.get(
        path,
        Role.READ,
        _ -> {
          String why = obstacle.get();
          return why.isEmpty() ? WebResponse.text(200, otherwise) : WebResponse.text(503, why);
        });
  }
}
