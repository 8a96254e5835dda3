package dev.permacode.web;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Role;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes that supervisors and load balancers poll. */
public final class HealthRoutes {
  private static final String HEALTH = "/health";
  private static final String READY = "/ready";

  private static final String READABLE = "/readable";

  private HealthRoutes() {}

  public static Route health() {
    return of(HEALTH, () -> "", "It is running.");
  }

  public static Route ready(Supplier<String> obstacle) {
    return of(READY, obstacle, "It is ready.");
  }

  /** Unlike {@link #ready}, this passes while pinned reads go on with no leader. */
  public static Route readable(Supplier<String> obstacle) {
    return of(READABLE, obstacle, "It serves reads.");
  }

  /**
   * The route, if it is a check that anyone may ask, as one that answers with the status alone. A
   * balancer sends no name or one of its own, as may a page on another site (DNS rebinding), and
   * Kubernetes can show no certificate.
   */
  static Optional<Route> forStrangers(@Nullable Route route) {
    return Optional.ofNullable(route)
        .filter(it -> List.of(HEALTH, READY, READABLE).contains(it.path()))
        .map(it -> Route.get(it.path(), it.role(), _ -> statusAlone(it)));
  }

  static WebResponse statusAlone(Route check) throws IOException {
    return WebResponse.text(statusOf(check), "");
  }

  private static int statusOf(Route check) throws IOException {
    try {
      return check
          .handler()
          .answer(new WebRequest(new byte[0], Optional.empty(), RequestGate.OPEN.enter()))
          .status();
    } catch (PermacodeException e) {
      return WebResponse.statusOf(e.kind());
    }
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
