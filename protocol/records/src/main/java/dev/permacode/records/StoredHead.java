package dev.permacode.records;

import dev.permacode.core.protocol.Head;
import dev.permacode.core.wire.Tag;

/** A {@link Head} on disk. */
public record StoredHead(
    @Tag(1) long version, @Tag(2) long size, @Tag(3) long digest, @Tag(4) long era) {
  public static StoredHead of(Head head) {
    return new StoredHead(head.version(), head.size(), head.digest(), head.era());
  }

  public Head toHead() {
    return new Head(version, size, digest, era);
  }
}
