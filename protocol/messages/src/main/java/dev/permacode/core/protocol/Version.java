package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A committed version. A load's or an import's has {@code added} strings. An operator's resumption
 * has no load id. It leaves {@code retired} codes unused, as does an import with gaps. {@code size}
 * is the highest code, retired or not.
 *
 * @param timeMillis since 1970, by the leader's clock; or 0 if an earlier release committed it
 * @param credential the name of the one that began it, or empty without TLS
 */
public record Version(
    @Tag(1) long version,
    @Tag(2) String loadId,
    @Tag(3) long added,
    @Tag(4) long size,
    @Tag(5) long digest,
    @Tag(6) long era,
    @Tag(7) long retired,
    @Tag(400) Kind kind,
    @Tag(600) long timeMillis,
    @Tag(601) String credential) {
  public enum Kind {
    @Tag(0)
    LOAD,
    @Tag(1)
    RESUME,
    @Tag(2)
    IMPORT,
    @Tag(3)
    ERASE;

    private static final Pattern LOAD_ID = Pattern.compile("\\((import|erase) [0-9a-f]{16}\\)");

    /** The load id of an import or an erasure, whose content has this digest. */
    public String loadId(long digest) {
      return "(%s %016x)".formatted(name().toLowerCase(Locale.ROOT), digest);
    }

    /** No ordinary load may have such an id. */
    public static boolean owns(String loadId) {
      return LOAD_ID.matcher(loadId).matches();
    }
  }

  public Head head() {
    return new Head(version, size, digest, era);
  }
}
