package dev.permacode.client;

import dev.permacode.client.read.Lookups;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.LongStream;

/** One version of a dictionary: all of it, and nothing later. Thread-safe. */
public final class Snapshot {
  private final ShardMap shardMap;
  private final Lookups lookups;
  private final Lineage lineage;
  private final Head head;

  Snapshot(ShardMap shardMap, Lookups lookups, Lineage lineage) {
    this.shardMap = shardMap;
    this.lookups = lookups;
    this.lineage = lineage;
    this.head = lineage.head();
  }

  public long version() {
    return head.version();
  }

  /** The highest code. Every code from {@link #firstCode} to it is in use, or retired. */
  public long size() {
    return head.size();
  }

  /** How many strings it has. */
  public long count() {
    return size() - firstCode() + 1 - lineage.retired();
  }

  /** The codes in use, rising: those from the one at index {@code from} up to {@code to}. */
  public LongStream codes(long from, long to) {
    return LongStream.range(from, Math.min(to, count()))
        .map(index -> lineage.passRetired(firstCode() + index));
  }

  /** What to keep with this version's codes, so that they are never mixed with others. */
  public Mark mark() {
    return Mark.of(shardMap.spec, lineage);
  }

  /**
   * Fails with {@code INVALID} unless codes with that mark mean what they do here.
   *
   * @param holder what has the codes, such as a file, for the message
   */
  public void checkMark(Mark mark, String holder) {
    mark.merge(holder, mark(), toString());
  }

  /** 1, unless a test asked otherwise. */
  public long firstCode() {
    return shardMap.spec.firstCode();
  }

  /** Each row's code; a null has none. Fails with {@code MISSING} if a string is not here. */
  public Codes encode(Strings values) {
    return encode(values, Snapshot::atIndex, "");
  }

  /** Like {@link #encode(Strings)}, with the caller's words for {@link #missing}. */
  public Codes encode(Strings values, IntFunction<String> place, String advice) {
    Codes codes = find(values);
    for (int row = 0; row < codes.count(); row++) {
      if (!codes.has(row) && !values.isNull(row)) {
        throw missing(place.apply(row), advice);
      }
    }
    return codes;
  }

  /** The failure for a value that is not here, at a place such as "index 7". */
  public PermacodeException missing(String place, String advice) {
    return new PermacodeException(
        PermacodeException.Kind.MISSING,
        "The value at %s is not in %s. %s".formatted(place, this, advice).strip());
  }

  public boolean holds(long code) {
    return code >= firstCode() && code <= size() && !lineage.isRetired(code);
  }

  /** Fails with {@code MISSING} at the place of the first code that is not in use here. */
  public void checkCodes(Codes codes, IntFunction<String> place) {
    long[] all = codes.array();
    for (int row = 0; row < all.length; row++) {
      if (all[row] != Codes.NONE && !holds(all[row])) {
        throw unused(all[row], "at " + place.apply(row));
      }
    }
  }

  /** The failure for a code that is not in use here, found somewhere such as "at index 7". */
  public PermacodeException unused(long code, String where) {
    return new PermacodeException(
        PermacodeException.Kind.MISSING,
        "Code %s, %s, %s".formatted(Long.toUnsignedString(code), where, whyUnused(code)));
  }

  private static String atIndex(int row) {
    return "index " + row;
  }

  /** Each row's code, with none for a null or for a string that is not in this version. */
  public Codes find(Strings values) {
    return lookups.encode(head, shardMap.reading().values(values));
  }

  /**
   * Each row's string, or null if it has no code. Fails with {@code MISSING} for an unused code.
   */
  public Strings decode(Codes codes) {
    return decode(codes, Snapshot::atIndex);
  }

  /** Like {@link #decode(Codes)}, with the caller's words for a row's place. */
  public Strings decode(Codes codes, IntFunction<String> place) {
    checkCodes(codes, place);
    return lookups.decode(lineage, codes.array(), Long.MAX_VALUE).orElseThrow();
  }

  /** Like {@link #decode}, but gives up as soon as the strings exceed {@code maxBytes} in all. */
  public Optional<Strings> decodeWithin(Codes codes, long maxBytes) {
    checkCodes(codes, Snapshot::atIndex);
    return lookups.decode(lineage, codes.array(), maxBytes);
  }

  private String whyUnused(long code) {
    return lineage.isRetired(code)
        ? "is retired in %s. If it was ever given out, that was by a version since lost."
            .formatted(this)
        : "is not in %s, whose highest code is %d. Check the dictionary and version."
            .formatted(this, size());
  }

  /** For more rows than fit in memory, or than are worth asking about a batch at a time. */
  public BulkEncoder bulkEncoder() {
    return new BulkEncoder(shardMap, head);
  }

  @Override
  public String toString() {
    return "version " + version() + " of '" + shardMap.spec.name() + "'";
  }
}
