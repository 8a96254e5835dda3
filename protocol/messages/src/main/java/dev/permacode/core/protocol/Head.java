package dev.permacode.core.protocol;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.Tag;

/** A committed version: its number, its highest code, its record's digest, and its era's id. */
public record Head(@Tag(1) long version, @Tag(2) long size, @Tag(3) long digest, @Tag(4) long era) {
  public Head(long version, long size, long digest) {
    this(version, size, digest, 0);
  }

  public PermacodeException notInThisHistory() {
    return new PermacodeException(
        PermacodeException.Kind.HALTED,
        "The version %d that is being read is not in this cluster's history: the cluster was restored, or has lost versions. Pin a version again."
            .formatted(version));
  }
}
