package dev.permacode.client.tables;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a target's file says of itself in its name, {@code pc-KEY-I-of-N-STAMP-ATTEMPT.parquet}.
 * Iceberg has no other place for a writer's own facts that a plan of the files would return.
 *
 * @param key the hash of its unit's key
 * @param count how many files its unit has
 * @param attempt is random, and shared by the files that were made together
 */
public record UnitFile(String key, int index, int count, Stamp stamp, String attempt) {
  private static final Pattern NAME =
      Pattern.compile("pc-(\\w{32})-(\\d{1,9})-of-(\\d{1,9})-(\\w+)-(\\w{32})\\.parquet");

  /** Empty if another program wrote the file. */
  public static Optional<UnitFile> at(String path) {
    Matcher name = NAME.matcher(path.substring(path.lastIndexOf('/') + 1));
    if (!name.matches()) {
      return Optional.empty();
    }
    int index = Integer.parseInt(name.group(2));
    int count = Integer.parseInt(name.group(3));
    return Stamp.parse(name.group(4))
        .map(stamp -> new UnitFile(name.group(1), index, count, stamp, name.group(5)));
  }

  public String name() {
    return "pc-" + key + "-" + index + "-of-" + count + "-" + stamp + "-" + attempt + ".parquet";
  }
}
