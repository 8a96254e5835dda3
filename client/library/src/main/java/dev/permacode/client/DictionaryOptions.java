package dev.permacode.client;

import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import java.util.OptionalLong;

/**
 * What a dictionary is created with. The seed, the hash's bits and the first code are for tests.
 *
 * @param shards 0 lets the cluster choose by its size
 * @param seed keys the hash; random if absent
 * @param hashBits fewer than 64 make strings collide
 * @param firstCode where the numbering starts
 * @param rule see {@link Dictionary#alter}
 */
public record DictionaryOptions(
    int shards, int replicas, OptionalLong seed, int hashBits, long firstCode, Rule rule) {

  public static DictionaryOptions defaults() {
    return new DictionaryOptions(0, 3, OptionalLong.empty(), Long.SIZE, 1, Rule.DEFAULT);
  }

  public DictionaryOptions withShards(int value) {
    return new DictionaryOptions(value, replicas, seed, hashBits, firstCode, rule);
  }

  public DictionaryOptions withReplicas(int value) {
    return new DictionaryOptions(shards, value, seed, hashBits, firstCode, rule);
  }

  public DictionaryOptions withSeed(long value) {
    return new DictionaryOptions(
        shards, replicas, OptionalLong.of(value), hashBits, firstCode, rule);
  }

  public DictionaryOptions withHashBits(int value) {
    return new DictionaryOptions(shards, replicas, seed, value, firstCode, rule);
  }

  public DictionaryOptions withFirstCode(long value) {
    return new DictionaryOptions(shards, replicas, seed, hashBits, value, rule);
  }

  public DictionaryOptions withKind(ValueKind value) {
    return withRule(rule.withKind(value));
  }

  public DictionaryOptions withRule(Rule value) {
    return new DictionaryOptions(shards, replicas, seed, hashBits, firstCode, value);
  }

  /** Without the seed, which must stay out of logs. */
  @Override
  public String toString() {
    return shards + " shards, " + replicas + " replicas";
  }
}
