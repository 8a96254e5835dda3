package dev.permacode.client;

import java.util.OptionalLong;

/**
 * What is fixed when a dictionary is created. The last three are for tests.
 *
 * @param shards 0 lets the cluster choose by its size
 * @param seed keys the hash; random if absent
 * @param hashBits fewer than 64 make strings collide
 * @param firstCode where the numbering starts
 */
public record DictionaryOptions(
    int shards, int replicas, OptionalLong seed, int hashBits, long firstCode) {

  public static DictionaryOptions defaults() {
    return new DictionaryOptions(0, 3, OptionalLong.empty(), Long.SIZE, 1);
  }

  public DictionaryOptions withShards(int value) {
    return new DictionaryOptions(value, replicas, seed, hashBits, firstCode);
  }

  public DictionaryOptions withReplicas(int value) {
    return new DictionaryOptions(shards, value, seed, hashBits, firstCode);
  }

  public DictionaryOptions withSeed(long value) {
    return new DictionaryOptions(shards, replicas, OptionalLong.of(value), hashBits, firstCode);
  }

  public DictionaryOptions withHashBits(int value) {
    return new DictionaryOptions(shards, replicas, seed, value, firstCode);
  }

  public DictionaryOptions withFirstCode(long value) {
    return new DictionaryOptions(shards, replicas, seed, hashBits, value);
  }

  /** Without the seed, which must stay out of logs. */
  @Override
  public String toString() {
    return shards + " shards, " + replicas + " replicas";
  }
}
