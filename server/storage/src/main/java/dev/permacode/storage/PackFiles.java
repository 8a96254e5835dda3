package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.storage.cache.Cache;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/**
 * One dictionary's pack files: those in use, those that can't be read, and deleted ones that are
 * still open. {@link PackHoldings} decides which are needed, and changes them under its monitor.
 */
final class PackFiles {
  private static final System.Logger LOG = System.getLogger(PackFiles.class.getName());

  /** A deleted file stays open at least this long, for replicas that are still copying its load. */
  private static final Duration LINGER = Duration.ofSeconds(5);

  static final long SMALL_BYTES = 1 << 20;

  private record Retired(PackFile file, long number, Deadline linger) {}

  private final Scheduler scheduler;
  private final Cache cache;
  private final DictionarySpec spec;
  private final Readers readers;
  private final List<PackFile> inUse = new ArrayList<>();
  private final Set<String> unreadable = new ConcurrentSkipListSet<>();
  private final List<Retired> retired = new ArrayList<>();
  private boolean isClosed;

  PackFiles(Scheduler scheduler, Cache cache, DictionarySpec spec, Readers readers) {
    this.scheduler = scheduler;
    this.cache = cache;
    this.spec = spec;
    this.readers = readers;
  }

  boolean isOwn(String name) {
    return name.startsWith(spec.identity()) && name.endsWith(StoredFile.SUFFIX);
  }

  /** It reads the disk, and needs no monitor. Empty if the file can't be read. */
  Optional<PackFile> open(String name) {
    try {
      return Optional.of(PackFile.open(scheduler, cache, name, spec));
    } catch (PermacodeException e) {
      if (e.kind() != Kind.DAMAGED && e.kind() != Kind.UNAVAILABLE) {
        throw e;
      }
      if (!unreadable.contains(name)) {
        LOG.log(Level.WARNING, "{0} Its strings will be copied from other nodes.", e.getMessage());
      }
      return Optional.empty();
    }
  }

  void add(PackFile file) {
    inUse.add(file);
    if (isClosed) {
      // It was being written when its dictionary was dropped.
      file.close();
    }
  }

  List<PackFile> inUse() {
    return List.copyOf(inUse);
  }

  List<Slab> slabs() {
    return inUse.stream().flatMap(file -> file.slabs().stream()).toList();
  }

  List<String> unreadable() {
    return List.copyOf(unreadable);
  }

  boolean hasUnreadable() {
    return !unreadable.isEmpty();
  }

  void noteUnreadable(String name) {
    unreadable.add(name);
  }

  /** Returns whether it still counted as unreadable. */
  boolean forgetUnreadable(String name) {
    return unreadable.remove(name);
  }

  /** Returns the names of the others, which are to be deleted. */
  List<String> retireAllBut(Set<PackFile> needed) {
    List<String> names = new ArrayList<>();
    for (PackFile file : inUse) {
      if (!needed.contains(file)) {
        names.add(file.name());
        retired.add(new Retired(file, readers.retire(), new Deadline(scheduler, LINGER)));
      }
    }
    inUse.retainAll(needed);
    return names;
  }

  int surplusSlabs() {
    return Stream.concat(
            retired.stream().map(Retired::file),
            inUse.stream().filter(file -> file.size() < SMALL_BYTES).skip(1))
        .mapToInt(PackFile::slabCount)
        .sum();
  }

  /** Returns the retired files that nobody reads any more, which are to be closed. */
  List<PackFile> takeIdle(Set<PackFile> merging) {
    List<Retired> done =
        retired.stream()
            .filter(old -> old.linger().passed() && !readers.mayRead(old.file(), old.number()))
            .filter(old -> !merging.contains(old.file()))
            .toList();
    retired.removeAll(new HashSet<>(done));
    return done.stream().map(Retired::file).toList();
  }

  void close() {
    isClosed = true;
    inUse.forEach(PackFile::close);
    retired.forEach(file -> file.file().close());
  }
}
