package dev.permacode.backup;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.VersionRecord;
import dev.permacode.records.VersionSplit;
import dev.permacode.storage.SegmentProof;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Works out how a backup's versions fall into a multiple of its shards. It reads their strings, and
 * holds them against the backup's digests, so the new digests stand for the same strings and codes.
 */
final class Splitter {
  /** What one version has of one of the new shards. */
  private static final class Piece {
    final int shard;
    int count;
    long digest;
    long lastListed;

    Piece(int shard) {
      this.shard = shard;
    }
  }

  /** A segment of the backup, and the pieces that it has been cut into. */
  private record Cut(long firstCode, int count, long shardDigest, List<Piece> pieces) {}

  private final Backup backup;
  private final DictionarySpec grown;
  private final KeyedHash hash;
  private final Scheduler scheduler;

  Splitter(Backup backup, DictionarySpec grown, Scheduler scheduler) {
    this.backup = backup;
    this.grown = grown;
    this.hash = grown.hash();
    this.scheduler = scheduler;
  }

  /** One for each of these consecutive versions. */
  List<VersionSplit> split(List<VersionRecord> versions) {
    List<List<Cut>> byShard =
        Stream.<List<Cut>>generate(ArrayList::new).limit(backup.spec.shards()).toList();
    List<List<Cut>> byVersion = new ArrayList<>();
    for (VersionRecord version : versions) {
      byVersion.add(new ArrayList<>());
      long firstCode = version.parent().size() + 1;
      for (int i = 0; i < version.shards().length; firstCode += version.counts()[i++]) {
        Cut cut =
            new Cut(firstCode, version.counts()[i], version.shardDigests()[i], new ArrayList<>());
        byShard.get(version.shards()[i]).add(cut);
        byVersion.getLast().add(cut);
      }
    }
    scheduler.parallel(byShard.size(), threads(), shard -> cut(shard, byShard.get(shard)));
    return IntStream.range(0, versions.size())
        .mapToObj(i -> join(versions.get(i), byVersion.get(i)))
        .toList();
  }

  private int threads() {
    return 2 * scheduler.parallelism();
  }

  /** The segments follow one another in the shard, and so in its blocks. */
  private void cut(int shard, List<Cut> segments) {
    if (segments.isEmpty()) {
      return;
    }
    SegmentProof proof =
        new SegmentProof(
            backup.spec, shard, backup.digestBefore(shard, segments.getFirst().firstCode));
    Strings strings = new Strings(0, 0);
    long[] hashes = {};
    int row = 0;
    for (Cut segment : segments) {
      while (proof.count() < segment.count) {
        long position = segment.firstCode + proof.count();
        if (row == strings.count()) {
          Carrier.Delivery found = backup.find(shard, position);
          strings = read(found, shard);
          hashes = hash.ofAll(strings);
          row = found.skip();
        }
        int end = row + Math.min(strings.count() - row, segment.count - proof.count());
        proof.add(strings, hashes, row, end);
        for (; row < end; row++, position++) {
          Piece piece = pieceOf(segment.pieces, grown.shardOf(hashes[row]));
          piece.count++;
          piece.digest += hash.digestTerm(strings, row, hashes[row]);
          piece.lastListed =
              strings.hasLabels() ? position + strings.label(row).skipped() : position;
        }
      }
      proof.endSegment(segment.firstCode);
      if (!proof.proves(segment.shardDigest)) {
        throw backup.wrongStringsIn(shard);
      }
    }
  }

  private Strings read(Carrier.Delivery found, int shard) {
    Strings strings = backup.stringsOf(found);
    if (strings.count() != found.block().count()) {
      throw backup.wrongStringsIn(shard);
    }
    return strings;
  }

  private static Piece pieceOf(List<Piece> pieces, int shard) {
    if (pieces.isEmpty() || pieces.getLast().shard != shard) {
      pieces.add(new Piece(shard));
    }
    return pieces.getLast();
  }

  private VersionSplit join(VersionRecord version, List<Cut> segments) {
    List<Piece> pieces = segments.stream().flatMap(it -> it.pieces.stream()).toList();
    return new VersionSplit(
        pieces.stream().mapToInt(it -> it.shard).toArray(),
        pieces.stream().mapToInt(it -> it.count).toArray(),
        pieces.stream().mapToLong(it -> it.digest).toArray(),
        version.lastListed().length == 0
            ? new long[0]
            : pieces.stream().mapToLong(it -> it.lastListed).toArray(),
        version.erased().map(this::shardsOf).orElse(new int[0]));
  }

  /** A tombstone keeps its string's hash. Positions rise, so those of one block come together. */
  private int[] shardsOf(ErasedPlaces erased) {
    int[] shards = new int[erased.positions().length];
    int threads = Math.min(threads(), shards.length);
    scheduler.parallel(
        threads,
        threads(),
        thread -> {
          Carrier.Delivery last = null;
          Strings strings = new Strings(0, 0);
          for (int i = shards.length * thread / threads;
              i < shards.length * (thread + 1) / threads;
              i++) {
            int old = erased.shards()[i];
            if (!backup.has(old, erased.positions()[i])) {
              // A position that is another shard's erases nothing, here as there.
              shards[i] = old * (grown.shards() / backup.spec.shards());
              continue;
            }
            Carrier.Delivery found = backup.find(old, erased.positions()[i]);
            if (last == null
                || last.offset() != found.offset()
                || !last.part().equals(found.part())) {
              strings = read(found, old);
              last = found;
            }
            shards[i] = grown.shardOf(hash.of(strings, found.skip()));
          }
        });
    return shards;
  }
}
