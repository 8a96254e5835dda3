package dev.permacode.simulator.world;

import dev.permacode.core.PermacodeException;

/** How a disk operation fails. */
public enum DiskError {
  /** It changes nothing. */
  REFUSAL,
  /** A write stores half, a sync drops its pages, and a rename happens all the same. */
  HALF_DONE,
  /** Like the last, but reported as want of room. */
  NO_ROOM;

  PermacodeException of(String operation) {
    if (this == NO_ROOM) {
      return new PermacodeException(PermacodeException.Kind.DISK_FULL, "The disk is full.");
    }
    return operation.equals("read")
        ? PermacodeException.damaged("The disk can't be read.")
        : PermacodeException.unavailable("The disk gave an error.");
  }
}
