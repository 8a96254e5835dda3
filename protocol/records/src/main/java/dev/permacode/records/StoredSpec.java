package dev.permacode.records;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.wire.Tag;
import java.util.List;

/**
 * A {@link DictionarySpec} on disk. Only in format 2 does it have a kind, which was the whole rule.
 *
 * @param origin 0 if it is the id
 */
public record StoredSpec(
    @Tag(1) long id,
    @Tag(2) String name,
    @Tag(3) long seed,
    @Tag(4) int shards,
    @Tag(5) int replicas,
    @Tag(6) int hashBits,
    @Tag(7) long firstCode,
    @Tag(8) StoredKind kind,
    @Tag(600) long origin,
    @Tag(601) List<String> formerNames) {
  public static StoredSpec of(DictionarySpec spec) {
    return new StoredSpec(
        spec.id(),
        spec.name(),
        spec.seed(),
        spec.shards(),
        spec.replicas(),
        spec.hashBits(),
        spec.firstCode(),
        StoredKind.BYTES,
        spec.origin() == spec.id() ? 0 : spec.origin(),
        spec.formerNames());
  }

  public DictionarySpec toSpec() {
    return new DictionarySpec(
        id,
        name,
        seed,
        shards,
        replicas,
        hashBits,
        firstCode,
        origin == 0 ? id : origin,
        formerNames);
  }

  /** Only the name: the seed must stay out of logs. */
  @Override
  public String toString() {
    return name;
  }
}
