package dev.permacode.web;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsExchange;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.core.security.Role;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks each request, and takes it to its route. */
final class Dispatcher implements HttpHandler {
  private final Map<String, Route> routes = new TreeMap<>();
  private final SiteGuard guard;
  private final PortSecurity security;

  Dispatcher(List<Route> routes, SiteGuard guard, PortSecurity security) {
    routes.forEach(route -> this.routes.put(route.path(), route));
    this.guard = guard;
    this.security = security;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      WebResponse response = answerOrExplain(exchange);
      SiteGuard.ANSWER_HEADERS.forEach(exchange.getResponseHeaders()::set);
      exchange.getResponseHeaders().set("Content-Type", response.contentType());
      boolean bodiless = response.body().length == 0 || exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(response.status(), bodiless ? -1 : response.body().length);
      if (!bodiless) {
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  private WebResponse answerOrExplain(HttpExchange exchange) throws IOException {
    try {
      return answer(exchange);
    } catch (PermacodeException e) {
      exchange.getResponseHeaders().set("Permacode-Error", e.kind().name());
      return WebResponse.text(WebResponse.statusOf(e.kind()), e.getMessage());
    } catch (RuntimeException e) {
      // Its message may quote the request, so only its class and its trace are kept.
      Throwable bare = new Throwable(e.getClass().getName());
      bare.setStackTrace(e.getStackTrace());
      System.getLogger(Dispatcher.class.getName()).log(Level.ERROR, "A web request failed.", bare);
      return WebResponse.text(500, "The server failed. See its log.");
    }
  }

  private WebResponse answer(HttpExchange exchange) throws IOException {
    String method =
        exchange.getRequestMethod().equals("HEAD") ? "GET" : exchange.getRequestMethod();
    security.checkUser(exchange.getLocalAddress(), exchange.getRemoteAddress());
    guard.check(method, exchange.getRequestHeaders());
    Role caller =
        security
            .credential()
            .map(own -> own.admit(((HttpsExchange) exchange).getSSLSession()).role())
            .orElse(Role.NODE);
    Route route = routes.get(exchange.getRequestURI().getPath());
    if (route == null) {
      return WebResponse.text(
          404, "There is nothing at this path. Try " + String.join(", ", routes.keySet()) + ".");
    }
    if (!route.method().equals(method)) {
      exchange.getResponseHeaders().set("Allow", route.method());
      return WebResponse.text(405, "This path takes only " + route.method() + ".");
    }
    caller.require(route.role());
    try (var _ = route.gate().enter()) {
      return follow(route, exchange);
    }
  }

  private static WebResponse follow(Route route, HttpExchange exchange) throws IOException {
    if (!route.method().equals("GET") && !SiteGuard.isJson(exchange.getRequestHeaders())) {
      return WebResponse.text(415, "Send the header 'Content-Type: application/json'.");
    }
    // Passed over, ?version=3 or ?id=x would give another answer than the one that was meant.
    if (!route.method().equals("GET") && exchange.getRequestURI().getRawQuery() != null) {
      return WebResponse.text(400, "This path takes no query. Put every field in the JSON.");
    }
    byte[] body = exchange.getRequestBody().readNBytes(route.maxBodyBytes() + 1);
    if (body.length > route.maxBodyBytes()) {
      return WebResponse.text(
          413, "The body is over this path's limit of " + route.maxBodyBytes() + " bytes.");
    }
    return route.handler().answer(body);
  }
}
