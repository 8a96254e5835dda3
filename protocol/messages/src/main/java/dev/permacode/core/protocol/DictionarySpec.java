package dev.permacode.core.protocol;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a dictionary is created with. Only its name ever changes.
 *
 * @param id names it in requests, files and the witness. A restore gives it a new one, so that
 *     nothing which is left of the original passes for part of it.
 * @param origin the id that it was first created with, on which its digests and marks rest
 */
public record DictionarySpec(
    @Tag(1) long id,
    @Tag(2) String name,
    @Tag(3) long seed,
    @Tag(4) int shards,
    @Tag(5) int replicas,
    @Tag(6) int hashBits,
    @Tag(7) long firstCode,
    @Tag(600) long origin,
    @Tag(601) List<String> formerNames) {
  public static final int MAX_SHARDS = 65_536;
  public static final int MAX_REPLICAS = 7;
  private static final int MAX_NAME_LENGTH = 128;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}");

  /** In a request to create a dictionary, 0 shards leaves the choice to the cluster. */
  public DictionarySpec {
    checkName(name);
    require(shards >= 0 && shards <= MAX_SHARDS, "Ask for 1 to " + MAX_SHARDS + " shards.");
    require(
        replicas >= 1 && replicas <= MAX_REPLICAS, "Ask for 1 to " + MAX_REPLICAS + " replicas.");
    require(hashBits >= 1 && hashBits <= Long.SIZE, "The hash has 1 to 64 bits.");
    require(firstCode >= 1 && firstCode <= 1L << 62, "The first code is from 1 to 2^62.");
  }

  /** A new dictionary. */
  public DictionarySpec(
      long id, String name, long seed, int shards, int replicas, int hashBits, long firstCode) {
    this(id, name, seed, shards, replicas, hashBits, firstCode, id, List.of());
  }

  public static void checkName(String name) {
    require(
        NAME.matcher(name).matches(),
        "A dictionary's name is 1 to 128 letters, digits, '_', '-' or '.', and can't start with"
            + " '-' or '.'.");
  }

  /** For a name that is looked up, and so may be quoted in the answer. */
  static void checkLengthOf(String name) {
    require(
        name.length() <= MAX_NAME_LENGTH,
        "A dictionary's name has at most " + MAX_NAME_LENGTH + " characters.");
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw PermacodeException.invalid(message);
    }
  }

  public DictionarySpec withShards(int count) {
    return new DictionarySpec(
        id, name, seed, count, replicas, hashBits, firstCode, origin, formerNames);
  }

  /** The same numbering, for a restore. */
  public DictionarySpec restoredAs(long newId, String newName, int newReplicas) {
    return new DictionarySpec(
        newId, newName, seed, shards, newReplicas, hashBits, firstCode, origin, List.of());
  }

  public boolean isRestored() {
    return id != origin;
  }

  public DictionarySpec renamed(String next) {
    List<String> former = Stream.concat(formerNames.stream(), Stream.of(name)).toList();
    return new DictionarySpec(
        id, next, seed, shards, replicas, hashBits, firstCode, origin, former);
  }

  public KeyedHash hash() {
    return new KeyedHash(seed, hashBits);
  }

  public int shardOf(long hash) {
    return KeyedHash.range(hash, shards);
  }

  public int majority() {
    return replicas / 2 + 1;
  }

  /** Version 0. */
  public Head emptyHead() {
    return new Head(0, firstCode - 1, origin);
  }

  public String identity() {
    return String.format("%016x", id);
  }

  /** The identity that users and marks know it by. */
  public String originalIdentity() {
    return String.format("%016x", origin);
  }

  /** Only the name: the seed must stay out of logs. */
  @Override
  public String toString() {
    return name;
  }
}
