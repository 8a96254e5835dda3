package dev.permacode.storage;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.storage.Holdings.PurgeOwed;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/** Knows which of one dictionary's files, finished or not, may still have an erased string. */
final class Purges {
  final OpenWriters writers = new OpenWriters();

  private final Scheduler scheduler;
  private final PackHoldings holdings;
  private final Predicate<String> isPack;
  private volatile DirtyFiles dirty = new DirtyFiles(Erased.NONE);

  /** {@code isPack} tells the names of the dictionary's pack files. */
  Purges(Scheduler scheduler, PackHoldings holdings, Predicate<String> isPack) {
    this.scheduler = scheduler;
    this.holdings = holdings;
    this.isPack = isPack;
  }

  Erased erased() {
    return dirty.erased;
  }

  void replaceErased(Erased all) {
    dirty = new DirtyFiles(all);
    writers.noteErasure();
  }

  /** The files that have an erased string whose bytes can wait no longer. */
  Set<PackFile> dueFiles() {
    long now = scheduler.now().toEpochMilli();
    Map<PackFile, Grace> due = dirty.among(holdings.files(), holdings.shards());
    due.values().removeIf(grace -> !grace.hasStarted(now));
    return due.keySet();
  }

  Optional<PurgeOwed> owed() {
    Map<PackFile, Grace> found = dirty.among(holdings.files(), holdings.shards());
    long bytes = found.keySet().stream().mapToLong(PackFile::size).sum();
    return (holdings.unreadable().isEmpty() ? found.values().stream() : erased().oldest().stream())
        .min(Comparator.comparingLong(Grace::version))
        .map(grace -> new PurgeOwed(grace, bytes));
  }

  /** See {@link Holdings#bytesToErase}. */
  OptionalLong bytesToErase() {
    Disk disk = holdings.disk();
    // First, since a listing can miss a file that is being renamed.
    OptionalLong unfinished = writers.bytesBegunBeforeErasure();
    if (unfinished.isPresent()) {
      return unfinished;
    }

    // By the folder, which also has the files that can't be read, or have yet to be deleted.
    Set<String> names = new HashSet<>(writers.begunSinceErasure());
    List<String> listed = disk.list();
    names.addAll(writers.begunSinceErasure());
    Set<PackFile> clean = new HashSet<>(holdings.files());
    clean.removeAll(dueFiles());
    clean.forEach(file -> names.add(file.name()));
    OptionalLong bytes =
        listed.stream()
            .filter(
                name ->
                    isPack.test(name.replace(StoredFile.UNFINISHED, "")) && !names.contains(name))
            .mapToLong(name -> disk.size(name).orElse(0))
            .reduce(Long::sum);
    if (bytes.isEmpty()) {
      disk.syncDirectory();
    }
    return bytes;
  }
}
