package dev.permacode.server.replica;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Reply.Witnessed;
import dev.permacode.records.WitnessRecord;
import dev.permacode.storage.RecordFile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The newest committed version of each dictionary that this node has seen. If every voter that held
 * a version goes back in time, this is what keeps its codes from being issued again.
 */
final class Witness {

  private final RecordFile<WitnessRecord> file;
  private final Map<Long, Witnessed> seen = new TreeMap<>();
  private volatile List<Witnessed> saved;

  Witness(Scheduler scheduler, Disk disk) {
    this.file = new RecordFile<>(scheduler, disk, "witness", WitnessRecord.class);
    this.saved = file.read().map(WitnessRecord::toWitnessed).orElse(List.of());
    saved.forEach(version -> seen.put(version.dictionary(), version));
  }

  RecordFile<?> file() {
    return file;
  }

  synchronized void saw(long dictionary, Head head) {
    if (newest(dictionary).filter(known -> known.version() >= head.version()).isEmpty()) {
      seen.put(dictionary, new Witnessed(dictionary, head));
    }
  }

  synchronized Optional<Head> newest(long dictionary) {
    return Optional.ofNullable(seen.get(dictionary)).map(Witnessed::head);
  }

  synchronized List<Witnessed> all() {
    return List.copyOf(seen.values());
  }

  boolean hasNews() {
    return !all().equals(saved);
  }

  /** For one thread at a time. Returns whether there was anything to write. */
  boolean save() {
    List<Witnessed> now = all();
    if (!now.equals(saved)) {
      file.write(WitnessRecord.of(now));
      saved = now;
      return true;
    }
    return false;
  }
}
