package dev.permacode.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;

/** An answer, whole. */
public record WebResponse(int status, String contentType, byte[] body) {
  public static WebResponse ok(String contentType, String body) {
    return new WebResponse(200, contentType, body.getBytes(UTF_8));
  }

  public static WebResponse json(byte[] body) {
    return new WebResponse(200, "application/json", body);
  }

  public static WebResponse html(String page) {
    return ok("text/html; charset=utf-8", page);
  }

  /** One line of plain text. */
  public static WebResponse text(int status, String line) {
    return new WebResponse(status, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
  }

  public static int statusOf(PermacodeException.Kind kind) {
    return switch (kind) {
      case INVALID -> 400;
      case DENIED -> 403;
      case NOT_FOUND -> 404;
      case EXISTS -> 409;
      case MISSING -> 422;
      case DAMAGED, TOO_NEW, TOO_OLD, INTERNAL -> 500;
      case UNAVAILABLE, WRONG_NODE, HALTED -> 503;
      case OUTCOME_UNKNOWN -> 504;
      case DISK_FULL -> 507;
    };
  }
}
