package dev.permacode.records.legacy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.ByteReader;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.Tag;
import dev.permacode.records.CatalogSnapshot;
import dev.permacode.records.Command;
import dev.permacode.records.NodeIdentity;
import dev.permacode.records.PackDirectory;
import dev.permacode.records.SeenVersionsRecord;
import dev.permacode.records.VersionRecord;
import java.util.List;
import java.util.Map;

/**
 * The records of format 1, as the first release stored them. They are only read, and must never
 * change: the order of their components, and the names of alternatives, are in the bytes.
 *
 * <p>The tags are not. They say which of today's fields each component becomes, so a field that has
 * been added since simply reads as zero.
 */
@SuppressWarnings("UnusedVariable") // The components are read by reflection.
public final class Format1 {
  /** For each of today's records, the one that stood in its place. */
  public static final Map<Class<?>, Class<?>> PREDECESSORS =
      Map.of(
          NodeIdentity.class, Identity.class,
          SeenVersionsRecord.class, SeenVersions.class,
          PackDirectory.class, Directory.class,
          Command.class, LogEntry.class,
          CatalogSnapshot.class, Snapshot.class,
          VersionRecord.class, Version.class);

  private Format1() {}

  /** Reads the first {@code end} bytes as the predecessor of the type. */
  public static <T> T read(Class<T> type, byte[] bytes, int end) {
    Class<?> predecessor = PREDECESSORS.get(type);
    if (predecessor == null) {
      throw PermacodeException.damaged("Format 1 has no " + type.getSimpleName() + ".");
    }
    return Codec.decode(type, tagged(predecessor, new ByteReader(bytes, 0, end)));
  }

  private static <F> byte[] tagged(Class<F> type, ByteReader in) {
    return Codec.encode(type, new Format1Reader(in).readAll(type));
  }

  record Identity(@Tag(1) long cluster, @Tag(2) int node) {}

  record SeenVersions(@Tag(1) List<Sighting> versions) {}

  record Sighting(@Tag(1) long dictionary, @Tag(2) Head head) {}

  record Head(@Tag(1) long version, @Tag(2) long size, @Tag(3) long digest) {}

  record Directory(@Tag(1) long dictionary, @Tag(2) int shards, @Tag(3) List<Entry> entries) {}

  record Entry(@Tag(1) SlabHeader header, @Tag(2) long[] extents) {}

  record SlabHeader(
      @Tag(1) int shard,
      @Tag(2) int count,
      @Tag(3) long salt,
      @Tag(4) long length,
      @Tag(5) long contentsOffset,
      @Tag(6) Origin origin) {}

  sealed interface Origin {}

  @Tag(1)
  record Staged(@Tag(1) StagingId id, @Tag(2) long checkedSize, @Tag(3) long digest)
      implements Origin {}

  @Tag(2)
  record Merged(@Tag(1) long parentDigest, @Tag(2) long digest, @Tag(3) Head last)
      implements Origin {}

  record StagingId(@Tag(1) long attempt, @Tag(2) long roster) {}

  sealed interface LogEntry {}

  @Tag(1)
  record Found(@Tag(1) long cluster) implements LogEntry {}

  @Tag(2)
  record Admit(@Tag(1) int node, @Tag(2) Address address, @Tag(3) String rack)
      implements LogEntry {}

  @Tag(3)
  record Drain(@Tag(1) int node) implements LogEntry {}

  @Tag(4)
  record Create(@Tag(1) Layout layout) implements LogEntry {}

  @Tag(5)
  record Begin(@Tag(1) long dictionary, @Tag(2) String loadId, @Tag(3) int parts)
      implements LogEntry {}

  @Tag(6)
  record Abort(@Tag(1) long attempt) implements LogEntry {}

  @Tag(7)
  record Commit(
      @Tag(1) long attempt,
      @Tag(2) Head parent,
      @Tag(3) long epoch,
      @Tag(4) long[] runs,
      @Tag(5) long rebase,
      @Tag(6) int[] shards,
      @Tag(7) int[] counts,
      @Tag(8) long[] segmentDigests)
      implements LogEntry {}

  @Tag(8)
  record Place(@Tag(1) long revision, @Tag(2) Head proved, @Tag(3) Layout layout)
      implements LogEntry {}

  @Tag(9)
  record Halt(@Tag(1) String reason) implements LogEntry {}

  record Address(@Tag(1) String host, @Tag(2) int port) {}

  record Layout(
      @Tag(1) Spec spec,
      @Tag(2) long epoch,
      @Tag(3) int[] holders,
      @Tag(4) List<Move> moves,
      @Tag(5) int[] ring) {}

  record Spec(
      @Tag(1) long id,
      @Tag(2) String name,
      @Tag(3) long seed,
      @Tag(4) int shards,
      @Tag(5) int replicas,
      @Tag(6) int hashBits,
      @Tag(7) long firstCode) {}

  record Move(@Tag(1) int shard, @Tag(2) int from, @Tag(3) int to) {}

  record Snapshot(
      @Tag(1) Topology topology,
      @Tag(2) long[] heads,
      @Tag(3) long lastAttempt,
      @Tag(4) List<OpenAttempt> attempts,
      @Tag(5) String halted) {}

  record Topology(
      @Tag(1) long cluster,
      @Tag(2) long revision,
      @Tag(3) List<Member> members,
      @Tag(4) List<Layout> layouts) {}

  record Member(
      @Tag(1) int id, @Tag(2) Address address, @Tag(3) String rack, @Tag(4) boolean draining) {}

  record OpenAttempt(
      @Tag(1) long id, @Tag(2) long dictionary, @Tag(3) String loadId, @Tag(4) int parts) {}

  record Version(
      @Tag(1) Kind kind,
      @Tag(2) Head parent,
      @Tag(3) String loadId,
      @Tag(4) long attempt,
      @Tag(5) long[] runs,
      @Tag(6) long rebase,
      @Tag(7) long epoch,
      @Tag(8) int[] shards,
      @Tag(9) int[] counts,
      @Tag(10) long[] shardDigests) {}

  enum Kind {
    @Tag(0)
    LOAD
  }
}
