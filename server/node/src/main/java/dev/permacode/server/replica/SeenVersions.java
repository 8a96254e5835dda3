package dev.permacode.server.replica;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Reply.Sighting;
import dev.permacode.records.SeenVersionsRecord;
import dev.permacode.storage.RecordFile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The newest committed version of each dictionary that this node has seen. If every voter that held
 * a version goes back in time, this is what keeps its codes from being issued again.
 */
final class SeenVersions {

  final MilestoneKeeper milestones;
  private final RecordFile<SeenVersionsRecord> file;
  private final Permits saving;
  private final Map<Long, Sighting> seen = new TreeMap<>();
  private volatile List<Sighting> saved;

  /** By dictionary, the versions that this node's files tell of and the catalog seems to lack. */
  private final Map<Long, List<Head>> missingFromCatalog = new TreeMap<>();

  SeenVersions(Scheduler scheduler, Disk disk) {
    this.file = new RecordFile<>(scheduler, disk, "witness", SeenVersionsRecord.class);
    this.milestones = new MilestoneKeeper(scheduler, disk);
    this.saving = new Permits(scheduler, 1);
    this.saved = file.read().map(SeenVersionsRecord::toSightings).orElse(List.of());
    saved.forEach(version -> seen.put(version.dictionary(), version));
  }

  RecordFile<?> file() {
    return file;
  }

  /** A missing version is evidence, and no later one of another history replaces it. */
  synchronized void saw(long dictionary, Head head) {
    Optional<Head> known = newest(dictionary);
    if (head.version() > known.map(Head::version).orElse(0L)
        && known.filter(missingFromCatalog(dictionary)::contains).isEmpty()) {
      seen.put(dictionary, new Sighting(dictionary, head));
    }
  }

  synchronized void noteMissing(long dictionary, List<Head> versions) {
    missingFromCatalog.put(dictionary, versions);
  }

  synchronized List<Head> missingFromCatalog(long dictionary) {
    return missingFromCatalog.getOrDefault(dictionary, List.of());
  }

  synchronized void forget(Sighting abandoned) {
    seen.remove(abandoned.dictionary(), abandoned);
  }

  synchronized void forgetAllOf(long dropped) {
    seen.remove(dropped);
    missingFromCatalog.remove(dropped);
  }

  /** All that the leader must hold against the catalog. */
  synchronized List<Sighting> evidence() {
    Stream<Sighting> missing =
        missingFromCatalog.entrySet().stream()
            .flatMap(
                each -> each.getValue().stream().map(head -> new Sighting(each.getKey(), head)));
    return Stream.concat(seen.values().stream(), missing).distinct().toList();
  }

  synchronized Optional<Head> newest(long dictionary) {
    return Optional.ofNullable(seen.get(dictionary)).map(Sighting::head);
  }

  private synchronized List<Sighting> all() {
    return List.copyOf(seen.values());
  }

  boolean hasNews() {
    return !all().equals(saved);
  }

  /** Returns whether there was anything to write. */
  boolean save() {
    return saving.call(this::write);
  }

  /** Waits for no later version's write if the one on the disk will do. */
  void saveUnless(long dictionary, Predicate<Head> willDo) {
    BooleanSupplier isSaved =
        () ->
            saved.stream().anyMatch(it -> it.dictionary() == dictionary && willDo.test(it.head()));
    if (!isSaved.getAsBoolean()) {
      saving.call(() -> isSaved.getAsBoolean() || write());
    }
  }

  private boolean write() {
    List<Sighting> now = all();
    if (!now.equals(saved)) {
      file.write(SeenVersionsRecord.of(now));
      saved = now;
      return true;
    }
    return false;
  }
}
