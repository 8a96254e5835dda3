package dev.permacode.server.catalog;

import dev.permacode.consensus.Archive;
import dev.permacode.core.Digests;
import dev.permacode.core.protocol.AnchoredLoadId;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Version;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.Frame;
import dev.permacode.records.SealedVersions;
import dev.permacode.records.StoredHead;
import dev.permacode.records.VersionRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A dictionary's older version records, in the archive. The hash of each one's load id stays in
 * memory, unless that is an {@link AnchoredLoadId}.
 */
final class SealedRecords {
  private final DictionarySpec spec;
  private final Supplier<Archive> archive;
  private final List<SealedVersions.File> files = new ArrayList<>();

  /** The numbers of the files that list any load id. A stream's seldom do. */
  private final List<Integer> listing = new ArrayList<>();

  private final List<SealedVersions.Landmark> landmarks = new ArrayList<>();
  private long[] shardSizes = {};
  private long[] shardDigests = {};

  /** Codes are located in rising order, so the last index that was read is the next one needed. */
  private SealedVersions.Index index = new SealedVersions.Index(new long[0], new int[0]);

  private int indexedFile = -1;

  SealedRecords(DictionarySpec spec, Supplier<Archive> archive) {
    this.spec = spec;
    this.archive = archive;
  }

  static int hash(String loadId) {
    return (int) Digests.fold(0, loadId.chars().asLongStream().toArray());
  }

  Head head() {
    return headBefore(files.size());
  }

  private Head headBefore(int file) {
    return file == 0 ? spec.emptyHead() : files.get(file - 1).last().toHead();
  }

  List<Long> ids() {
    return files.stream().map(SealedVersions.File::id).toList();
  }

  /**
   * Files grow, so that a quiet dictionary leaves little to each snapshot and a busy one has few.
   */
  long nextFileBytes() {
    return (long) archive.get().smallestFileBytes() * Math.min(32, files.size() + 1);
  }

  VersionRecord read(long version) {
    return read(version, 1).getFirst();
  }

  /** That version's record and at most so many in all, to the end of its file. */
  List<VersionRecord> read(long version, int most) {
    int file = firstFile(last -> last.version() >= version);
    int count = (int) Math.min(most, files.get(file).last().version() - version + 1);
    return read(file, (int) (version - headBefore(file).version()), count, VersionRecord.class);
  }

  private <T> List<T> read(int file, int first, int count, Class<T> type) {
    return archive.get().read(files.get(file).id(), first, count).stream()
        .map(part -> Frame.decode(type, part, "A sealed version"))
        .toList();
  }

  private int firstFile(Predicate<StoredHead> endsLateEnough) {
    return firstOf(files.size(), file -> endsLateEnough.test(files.get(file).last()));
  }

  /** The first number that passes a test which all higher ones pass too, or else the count. */
  static int firstOf(int count, IntPredicate test) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private SealedVersions.Index indexOf(int file) {
    if (file != indexedFile) {
      index = read(file, 0, 1, SealedVersions.Index.class).getFirst();
      indexedFile = file;
    }
    return index;
  }

  /** The first version whose highest code is at least this one, which the head's is. */
  long versionOf(long code) {
    if (code <= spec.emptyHead().size()) {
      return 0;
    }
    int file = firstFile(last -> last.size() >= code);
    long[] sizes = indexOf(file).sizes();
    return headBefore(file).version() + 1 + firstOf(sizes.length, at -> sizes[at] >= code);
  }

  Optional<VersionRecord> find(String loadId) {
    int hash = hash(loadId);
    return Stream.concat(
            AnchoredLoadId.anchorOf(loadId).stream().boxed().flatMap(this::filesWithinReachOf),
            listing.stream()
                .filter(file -> Arrays.binarySearch(files.get(file).loadIds(), hash) >= 0))
        .flatMap(file -> withHash(file, hash))
        .filter(record -> record.loadId().equals(loadId))
        .findFirst();
  }

  private Stream<Integer> filesWithinReachOf(long anchor) {
    return IntStream.range(firstFile(last -> last.version() > anchor), files.size())
        .takeWhile(file -> headBefore(file).version() < anchor + AnchoredLoadId.REACH)
        .boxed();
  }

  private Stream<VersionRecord> withHash(int file, int hash) {
    int[] hashes = indexOf(file).loadIds();
    return IntStream.range(0, hashes.length)
        .filter(at -> hashes[at] == hash)
        .mapToObj(at -> read(file, at + 1, 1, VersionRecord.class).getFirst());
  }

  /** Writes the next versions' file. It changes nothing here, so it needs no lock. */
  SealedVersions.File write(List<VersionRecord> records, int level) {
    long[] sizes = records.stream().mapToLong(record -> record.version().size()).toArray();
    int[] hashes = records.stream().mapToInt(record -> hash(record.loadId())).toArray();
    List<byte[]> parts = new ArrayList<>();
    parts.add(
        Frame.encode(SealedVersions.Index.class, new SealedVersions.Index(sizes, hashes), level));
    records.forEach(record -> parts.add(Frame.encode(VersionRecord.class, record, level)));
    Head last = records.getLast().version().head();
    long id =
        Digests.fold(
            spec.id(),
            records.size(),
            last.version(),
            last.digest(),
            last.era(),
            Arrays.hashCode(hashes));
    archive.get().write(id, parts);
    int[] listed =
        records.stream()
            .filter(it -> !AnchoredLoadId.leadsTo(it.loadId(), it.parent().version() + 1))
            .mapToInt(it -> hash(it.loadId()))
            .sorted()
            .toArray();
    return new SealedVersions.File(id, StoredHead.of(last), listed);
  }

  private void add(SealedVersions.File file) {
    if (file.loadIds().length > 0) {
      listing.add(files.size());
    }
    files.add(file);
  }

  void add(SealedVersions.File file, List<VersionRecord> records) {
    add(file);
    shardSizes = Arrays.copyOf(shardSizes, spec.shards());
    shardDigests = Arrays.copyOf(shardDigests, spec.shards());
    for (VersionRecord record : records) {
      record.addTo(shardSizes, shardDigests);
      if (record.kind() != VersionRecord.Kind.LOAD || record.era() != record.parent().era()) {
        Version version = record.version();
        landmarks.add(
            new SealedVersions.Landmark(
                record.kind(),
                record.parent(),
                StoredHead.of(version.head()),
                version.added(),
                record.erased().map(ErasedPlaces::list).orElse(0L),
                record.purgeByMillis()));
      }
    }
  }

  Lineage lineage() {
    Lineage lineage = Lineage.empty(spec);
    for (SealedVersions.Landmark each : landmarks) {
      lineage =
          lineage
              .through(each.parent().toHead())
              .then(each.head().toHead(), each.kind().toKind(), each.added());
    }
    return lineage.through(head());
  }

  Optional<SealedVersions> saved() {
    return Optional.of(
            new SealedVersions(
                spec.id(), List.copyOf(files), List.copyOf(landmarks), shardSizes, shardDigests))
        .filter(_ -> !files.isEmpty());
  }

  void restore(SealedVersions saved) {
    saved.files().forEach(this::add);
    landmarks.addAll(saved.landmarks());
    shardSizes = saved.shardSizes();
    shardDigests = saved.shardDigests();
  }
}
