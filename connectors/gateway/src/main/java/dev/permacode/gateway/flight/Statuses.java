package dev.permacode.gateway.flight;

import dev.permacode.core.PermacodeException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Failures as Flight clients see them. */
final class Statuses {
  private static final Logger LOG = Logger.getLogger(Statuses.class.getName());

  /** A status travels in a header, and clients drop those of more than 8 KB. */
  private static final int MOST_CHARACTERS = 800;

  private Statuses() {}

  static Status of(Throwable failure) {
    return switch (failure) {
      case StatusRuntimeException e -> e.getStatus();
      case PermacodeException e when e.kind() != PermacodeException.Kind.INTERNAL ->
          of(e.kind()).withDescription(shortened(e.getMessage()));
      default -> {
        LOG.log(Level.SEVERE, "A Flight call failed.", failure);
        yield Status.INTERNAL.withDescription(
            "This is a bug in Permacode. Please report it, with the trace in the gateway's log.");
      }
    };
  }

  private static Status of(PermacodeException.Kind kind) {
    return switch (kind) {
      case INVALID, EXISTS -> Status.INVALID_ARGUMENT;
      case NOT_FOUND, MISSING -> Status.NOT_FOUND;
      case DENIED -> Status.PERMISSION_DENIED;
      case UNAVAILABLE, WRONG_NODE, DISK_FULL, HALTED -> Status.UNAVAILABLE;
      case OUTCOME_UNKNOWN -> Status.UNKNOWN;
      case DAMAGED, TOO_NEW, TOO_OLD, INTERNAL -> Status.INTERNAL;
    };
  }

  /** The end says what to do. */
  private static String shortened(String message) {
    int half = MOST_CHARACTERS / 2;
    return message.length() <= MOST_CHARACTERS
        ? message
        : message.substring(0, half) + " ... " + message.substring(message.length() - half);
  }
}
