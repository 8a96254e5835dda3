package dev.permacode.core.protocol;

/** A committed load: it added {@code added} strings, and {@code size} is the highest code. */
public record Version(long version, String loadId, long added, long size, long digest) {
  public Head head() {
    return new Head(version, size, digest);
  }
}
