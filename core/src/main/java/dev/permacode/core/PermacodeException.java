package dev.permacode.core;

import dev.permacode.core.wire.Tag;
import org.jspecify.annotations.Nullable;

/** A failure whose message is a sentence for the user, and whose kind tells programs what to do. */
public final class PermacodeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** A new kind takes a skippable tag, so that an earlier client still shows its message. */
  public enum Kind {
    /** The request or its input is wrong, and would be refused again. */
    @Tag(1)
    INVALID,
    /** No such dictionary, version or node. */
    @Tag(2)
    NOT_FOUND,
    /** A dictionary of that name exists, or a node with that identity is running. */
    @Tag(3)
    EXISTS,
    /** A string or code is not in the version that was asked. */
    @Tag(4)
    MISSING,
    /** Something needed is down, behind or busy. Trying again may work. */
    @Tag(5)
    UNAVAILABLE,
    /** Bytes on a disk or from the network failed their checks. */
    @Tag(6)
    DAMAGED,
    /** A disk has no room. */
    @Tag(7)
    DISK_FULL,
    /** The request reached a node of another cluster, or another node. */
    @Tag(8)
    WRONG_NODE,
    /** The cluster found that its catalog lost history, and commits nothing more. */
    @Tag(9)
    HALTED,
    /** The load or change may have taken effect. Running it again, with a load's id, settles it. */
    @Tag(10)
    OUTCOME_UNKNOWN,
    /** A file or a message comes from a later release. */
    @Tag(0)
    TOO_NEW,
    /** A bug. */
    @Tag(11)
    INTERNAL,
    /** A credential is missing, out of date, another cluster's, or of too low a role. */
    @Tag(12)
    DENIED,
    /** A file or a peer comes from a release that this one no longer works with. */
    @Tag(13)
    TOO_OLD
  }

  private final Kind kind;
  private final boolean isAfterChange;

  public PermacodeException(Kind kind, String message) {
    this(kind, message, null);
  }

  public PermacodeException(Kind kind, String message, @Nullable Throwable cause) {
    this(kind, message, cause, false);
  }

  private PermacodeException(
      Kind kind, String message, @Nullable Throwable cause, boolean isAfterChange) {
    super(message, cause);
    this.kind = kind;
    this.isAfterChange = isAfterChange;
  }

  /**
   * For Permacode's own modules: the same failure, once the request's change may have been made.
   */
  public PermacodeException afterChange() {
    return new PermacodeException(kind, getMessage(), this, true);
  }

  public boolean isAfterChange() {
    return isAfterChange;
  }

  public static PermacodeException invalid(String message) {
    return new PermacodeException(Kind.INVALID, message);
  }

  public static PermacodeException unavailable(String message) {
    return new PermacodeException(Kind.UNAVAILABLE, message);
  }

  /** For something stored, which is to be left as it is. */
  public static PermacodeException tooNew(String name, long format, int newestKnown) {
    return new PermacodeException(
        Kind.TOO_NEW,
        "%s has format version %d, and this release reads only up to %d. Use a later release."
            .formatted(name, format, newestKnown));
  }

  public static PermacodeException damaged(String message) {
    return new PermacodeException(Kind.DAMAGED, message);
  }

  public static PermacodeException denied(String message) {
    return new PermacodeException(Kind.DENIED, message);
  }

  /** For a caller that can deal with one kind of failure, and no other. */
  public void rethrowUnless(Kind expected) {
    if (kind != expected) {
      throw this;
    }
  }

  public Kind kind() {
    return kind;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
