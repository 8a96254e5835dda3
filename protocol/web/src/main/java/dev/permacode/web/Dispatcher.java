package dev.permacode.web;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsExchange;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.core.security.Role;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Checks each request, and takes it to its route. */
final class Dispatcher implements HttpHandler {
  private static final Duration LONGEST_STALL = Duration.ofSeconds(30);

  private final Map<String, Route> routes = new TreeMap<>();
  private final SiteGuard guard;
  private final PortSecurity security;
  private final RequestThreads workers;

  Dispatcher(List<Route> routes, SiteGuard guard, PortSecurity security, RequestThreads workers) {
    this.workers = workers;
    routes.forEach(route -> this.routes.put(route.path(), route));
    this.guard = guard;
    this.security = security;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      try {
        serve(exchange);
      } catch (RuntimeException e) {
        explain(exchange, e);
      }
    }
  }

  private static void explain(HttpExchange exchange, RuntimeException failure) throws IOException {
    if (failure instanceof PermacodeException e) {
      refuse(exchange, WebResponse.statusOf(e.kind()), e.kind(), e.getMessage());
      return;
    }
    // Its message may quote the request, so only its class and its trace are kept.
    Throwable bare = new Throwable(failure.getClass().getName());
    bare.setStackTrace(failure.getStackTrace());
    System.getLogger(Dispatcher.class.getName()).log(Level.ERROR, "A web request failed.", bare);
    refuse(exchange, 500, Kind.INTERNAL, "The server failed. See its log.");
  }

  private void serve(HttpExchange exchange) throws IOException {
    String method =
        exchange.getRequestMethod().equals("HEAD") ? "GET" : exchange.getRequestMethod();
    security.checkUser(exchange.getLocalAddress(), exchange.getRemoteAddress());
    guard.checkOrigin(method, exchange.getRequestHeaders());
    Route route = routeFor(exchange);
    Optional<Route> probe =
        method.equals("GET") && showsNoCertificate(exchange)
            ? HealthRoutes.forStrangers(route)
            : Optional.empty();
    if (probe.isPresent()) {
      exchange.getResponseHeaders().set("Connection", "close");
      send(exchange, HealthRoutes.statusAlone(probe.get()));
      return;
    }
    Role caller = roleOf(exchange);
    if (route == null) {
      String paths = String.join(", ", routes.keySet());
      refuse(exchange, 404, Kind.NOT_FOUND, "There is nothing at this path. Try " + paths + ".");
      return;
    }
    if (!route.method().equals(method)) {
      exchange.getResponseHeaders().set("Allow", route.method());
      refuse(exchange, 405, Kind.INVALID, "This path takes only " + route.method() + ".");
      return;
    }
    caller.require(route.role());
    if (!method.equals("GET") && !SiteGuard.isJson(exchange.getRequestHeaders())) {
      refuse(exchange, 415, Kind.INVALID, "Send the header 'Content-Type: application/json'.");
      return;
    }
    // Passed over, ?version=3 or ?id=x would give another answer than the one that was meant.
    if (!method.equals("GET") && exchange.getRequestURI().getRawQuery() != null) {
      throw PermacodeException.invalid("This path takes no query. Put every field in the JSON.");
    }
    if (!follow(route, exchange)) {
      refuse(
          exchange,
          413,
          Kind.INVALID,
          "The body is over this path's limit of " + route.maxBodyBytes() + " bytes.");
    }
  }

  private @Nullable Route routeFor(HttpExchange exchange) {
    Route route = routes.get(exchange.getRequestURI().getPath());
    if (guard.knowsName(exchange.getRequestHeaders())) {
      return route;
    }
    return HealthRoutes.forStrangers(route).orElseThrow(SiteGuard::unknownName);
  }

  private static boolean showsNoCertificate(HttpExchange exchange) {
    if (!(exchange instanceof HttpsExchange tls)) {
      return false;
    }
    try {
      return tls.getSSLSession().getPeerCertificates().length == 0;
    } catch (SSLPeerUnverifiedException none) {
      return true;
    }
  }

  private Optional<Identity> identityOf(HttpExchange exchange) {
    return security.credential().map(own -> own.admit(((HttpsExchange) exchange).getSSLSession()));
  }

  private Role roleOf(HttpExchange exchange) {
    return identityOf(exchange).map(Identity::role).orElse(Role.NODE);
  }

  /** Answers, unless the body is too large. */
  private boolean follow(Route route, HttpExchange exchange) throws IOException {
    try (RequestGate.Pass pass = route.gate().enter()) {
      WebResponse response = answer(route, exchange, pass);
      if (response == null) {
        return false;
      }
      pass.tradeForRoom(response.body().length);
      send(exchange, response);
      return true;
    }
  }

  /** A method of its own, so that the body is not held while the answer is written. */
  private @Nullable WebResponse answer(Route route, HttpExchange exchange, RequestGate.Pass pass)
      throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(route.maxBodyBytes() + 1);
    // The credential may have expired while the request waited, or its body came.
    roleOf(exchange).require(route.role());

    return body.length > route.maxBodyBytes()
        ? null
        : workers.answer(route, new WebRequest(body, identityOf(exchange), pass));
  }

  private static void refuse(HttpExchange exchange, int status, Kind kind, String why)
      throws IOException {
    exchange.getResponseHeaders().set("Permacode-Error", kind.name());
    if (kind == Kind.UNAVAILABLE) {
      // Callers that are turned away must not fill the server with idle connections.
      exchange.getResponseHeaders().set("Connection", "close");
    }
    send(exchange, WebResponse.text(status, why));
  }

  /**
   * Leaves nothing for {@link HttpExchange#close} to do. That swallows failures, and the server
   * then counts the dead connection for minutes.
   */
  private static void send(HttpExchange exchange, WebResponse response) throws IOException {
    SiteGuard.ANSWER_HEADERS.forEach(exchange.getResponseHeaders()::set);
    exchange.getResponseHeaders().set("Content-Type", response.contentType());
    if (response.body().length == 0 || exchange.getRequestMethod().equals("HEAD")) {
      skipBody(exchange);
      exchange.sendResponseHeaders(response.status(), -1);
    } else {
      exchange.sendResponseHeaders(response.status(), response.body().length);
      BodyDelivery.write(response.body(), exchange.getResponseBody(), LONGEST_STALL);
      skipBody(exchange);
    }
  }

  /**
   * Many callers send it all before they read. The server's limit on a request's time ends this.
   */
  private static void skipBody(HttpExchange exchange) throws IOException {
    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
  }
}
