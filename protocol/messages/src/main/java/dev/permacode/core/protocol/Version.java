package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;

/** A committed load: it added {@code added} strings, and {@code size} is the highest code. */
public record Version(
    @Tag(1) long version,
    @Tag(2) String loadId,
    @Tag(3) long added,
    @Tag(4) long size,
    @Tag(5) long digest) {
  public Head head() {
    return new Head(version, size, digest);
  }
}
