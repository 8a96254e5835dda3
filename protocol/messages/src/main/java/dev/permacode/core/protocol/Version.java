package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;

/**
 * A committed version. A load's has {@code added} strings. An operator's resumption has no load id,
 * and leaves {@code retired} codes unused. {@code size} is the highest code, retired or not.
 */
public record Version(
    @Tag(1) long version,
    @Tag(2) String loadId,
    @Tag(3) long added,
    @Tag(4) long size,
    @Tag(5) long digest,
    @Tag(6) long era,
    @Tag(7) long retired) {
  public Head head() {
    return new Head(version, size, digest, era);
  }
}
