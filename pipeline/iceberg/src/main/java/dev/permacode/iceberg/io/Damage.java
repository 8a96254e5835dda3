package dev.permacode.iceberg.io;

import dev.permacode.core.PermacodeException;

/** Refuses a table's file that is not what the table's metadata says it is. */
public final class Damage {
  private Damage() {}

  public static void checkBytes(String path, long found, long listed) {
    check(path, "bytes", found, listed);
  }

  /**
   * A negative count is an unknown one, as in Avro files that early releases of Iceberg took in.
   */
  public static void checkRows(String path, long found, long listed) {
    if (listed >= 0) {
      check(path, "rows", found, listed);
    }
  }

  private static void check(String path, String what, long found, long listed) {
    if (found != listed) {
      throw of(
          path, "it has %d %s, and its table's metadata says %d".formatted(found, what, listed));
    }
  }

  static PermacodeException of(String path, String sign) {
    return PermacodeException.invalid(
        "%s is damaged: %s. Put back the whole file, and run the command again."
            .formatted(path, sign));
  }
}
