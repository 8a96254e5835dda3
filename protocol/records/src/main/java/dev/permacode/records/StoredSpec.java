package dev.permacode.records;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.wire.Tag;

/**
 * A {@link DictionarySpec} on disk. Only in format 2 does it have a kind, which was the whole rule.
 */
public record StoredSpec(
    @Tag(1) long id,
    @Tag(2) String name,
    @Tag(3) long seed,
    @Tag(4) int shards,
    @Tag(5) int replicas,
    @Tag(6) int hashBits,
    @Tag(7) long firstCode,
    @Tag(8) StoredKind kind) {
  public static StoredSpec of(DictionarySpec spec) {
    return new StoredSpec(
        spec.id(),
        spec.name(),
        spec.seed(),
        spec.shards(),
        spec.replicas(),
        spec.hashBits(),
        spec.firstCode(),
        StoredKind.BYTES);
  }

  public DictionarySpec toSpec() {
    return new DictionarySpec(id, name, seed, shards, replicas, hashBits, firstCode);
  }

  /** Only the name: the seed must stay out of logs. */
  @Override
  public String toString() {
    return name;
  }
}
