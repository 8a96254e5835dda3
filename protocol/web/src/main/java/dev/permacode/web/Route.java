package dev.permacode.web;

import dev.permacode.core.security.Role;
import java.io.IOException;

/** A path, the role that it needs, and what answers it. */
public record Route(
    String method, String path, Role role, int maxBodyBytes, RequestGate gate, Handler handler) {
  /** It may block. A {@code PermacodeException} becomes a status and its sentence. */
  @FunctionalInterface
  public interface Handler {
    WebResponse answer(WebRequest request) throws IOException;
  }

  /** It must change nothing, since a link on any site can lead a browser here. */
  public static Route get(String path, Role role, Handler handler) {
    return new Route("GET", path, role, 0, RequestGate.OPEN, handler);
  }

  /** The body must be sent as {@code application/json}. */
  public static Route post(String path, Role role, int maxBodyBytes, Handler handler) {
    return new Route("POST", path, role, maxBodyBytes, RequestGate.OPEN, handler);
  }

  public Route behind(RequestGate gate) {
    return new Route(method, path, role, maxBodyBytes, gate, handler);
  }
}
