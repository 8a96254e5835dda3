package dev.permacode.client;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Reading;
import java.util.Optional;
import java.util.UUID;

/**
 * One writer's share of a load.
 *
 * @param id names the load. An id commits once; running it again gives the same version and codes
 * @param part which of the load's {@code parts} writers this is, from 0
 * @param wantCodes whether the rows' codes will be read after the commit
 * @param listing a digest of the whole input, if each writer works out its own share of that; or
 *     else 0. The load commits only if every part gives the same.
 * @param reading what this run adds to the dictionary's rule for values
 * @param maxNew see {@link #withMaxNew}
 */
public record LoadOptions(
    String id,
    int part,
    int parts,
    boolean wantCodes,
    long listing,
    Reading reading,
    Optional<Long> maxNew) {
  public LoadOptions {
    if (part < 0 || part >= parts) {
      throw PermacodeException.invalid(
          "Part " + part + " of " + parts + " doesn't exist; parts count from 0.");
    }
    if (maxNew.orElse(0L) < 0) {
      throw PermacodeException.invalid("The most new strings that a load may add is 0 or more.");
    }
  }

  public LoadOptions(
      String id, int part, int parts, boolean wantCodes, long listing, Reading reading) {
    this(id, part, parts, wantCodes, listing, reading, Optional.empty());
  }

  public LoadOptions(String id, int part, int parts, boolean wantCodes) {
    this(id, part, parts, wantCodes, 0, Reading.DEFAULT);
  }

  /** One writer, with a new random id. */
  public static LoadOptions defaults() {
    return new LoadOptions(UUID.randomUUID().toString(), 0, 1, true);
  }

  public LoadOptions withId(String value) {
    return new LoadOptions(value, part, parts, wantCodes, listing, reading, maxNew);
  }

  public LoadOptions withPart(int index, int count) {
    return new LoadOptions(id, index, count, wantCodes, listing, reading, maxNew);
  }

  public LoadOptions withWantCodes(boolean value) {
    return new LoadOptions(id, part, parts, value, listing, reading, maxNew);
  }

  public LoadOptions withListing(long value) {
    return new LoadOptions(id, part, parts, wantCodes, value, reading, maxNew);
  }

  /**
   * Insists on up to so many new strings, within the dictionary's own limit, and refuses more.
   * Without it, a load is refused if it looks like another column's.
   */
  public LoadOptions withMaxNew(long value) {
    return new LoadOptions(id, part, parts, wantCodes, listing, reading, Optional.of(value));
  }

  public LoadOptions withReading(Reading value) {
    return new LoadOptions(id, part, parts, wantCodes, listing, value, maxNew);
  }
}
