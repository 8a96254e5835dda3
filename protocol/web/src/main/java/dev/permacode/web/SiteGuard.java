package dev.permacode.web;

import com.sun.net.httpserver.Headers;
import dev.permacode.core.PermacodeException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps out pages from other sites. A browser lends them its place on the network, and its client
 * certificate, but always says in its headers where a request comes from.
 */
final class SiteGuard {
  /** Sent with every answer, so that no other site can frame it, embed it or run it as script. */
  static final Map<String, String> ANSWER_HEADERS =
      Map.of(
          "Content-Security-Policy",
              "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:;"
                  + " base-uri 'none'; form-action 'self'; frame-ancestors 'none'",
          "Cross-Origin-Resource-Policy", "same-origin",
          "X-Content-Type-Options", "nosniff",
          "Cache-Control", "no-store");

  private final String scheme;
  private final Pattern hosts;

  private SiteGuard(String scheme, String hosts) {
    this.scheme = scheme;
    this.hosts = Pattern.compile("(?:" + hosts + ")(?::[0-9]+)?", Pattern.CASE_INSENSITIVE);
  }

  /** Any name will do: the client checks it against the certificate. */
  static SiteGuard forTls() {
    return new SiteGuard("https://", ".+");
  }

  /**
   * A site can point its own name at this server (DNS rebinding), and would then be of the same
   * origin. So only addresses, and names that no site controls, will do.
   */
  static SiteGuard forPlainText(Stream<String> ownNames) {
    return new SiteGuard(
        "http://",
        "localhost|[0-9]+(?:\\.[0-9]+){3}|\\[[0-9a-f:.]+]|"
            + ownNames.map(Pattern::quote).collect(Collectors.joining("|")));
  }

  boolean knowsName(Headers headers) {
    List<String> named = Objects.requireNonNullElse(headers.get("Host"), List.of());
    return named.size() == 1 && hosts.matcher(named.getFirst()).matches();
  }

  static PermacodeException unknownName() {
    return PermacodeException.denied(
        "Send a Host header. Without TLS it must have an IP address, a name that this server listens on, or one that it was given with --http-name.");
  }

  void checkOrigin(String method, Headers headers) {
    String origin = headers.getFirst("Origin");
    String site = headers.getFirst("Sec-Fetch-Site");
    boolean followsLink =
        method.equals("GET") && "document".equals(headers.getFirst("Sec-Fetch-Dest"));
    if ((origin != null && !origin.equalsIgnoreCase(scheme + headers.getFirst("Host")))
        || (site != null && !site.equals("same-origin") && !followsLink)) {
      throw PermacodeException.denied("A page on another site may not use this server.");
    }
  }

  /** A page can send this type to another site only with its leave, which is never given. */
  static boolean isJson(Headers headers) {
    String type = headers.getFirst("Content-Type");
    return type != null && type.split(";", 2)[0].strip().equalsIgnoreCase("application/json");
  }
}
