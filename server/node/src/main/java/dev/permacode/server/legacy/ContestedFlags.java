package dev.permacode.server.legacy;

/**
 * The empty files CLUSTER-ORIGIN.contested in a witness. In format 5, a cluster that shared a
 * dictionary wrote one, and the others then took no loads without reading its entry.
 */
public final class ContestedFlags {
  private ContestedFlags() {}

  public static String nameOf(long cluster, long origin) {
    return "%016x-%016x.contested".formatted(cluster, origin);
  }
}
