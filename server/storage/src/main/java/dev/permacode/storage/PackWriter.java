package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.records.Frame;
import dev.permacode.records.PackDirectory;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.CachedFile;
import dev.permacode.storage.cache.Priority;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one pack file from many threads. The file has a name of its own (R8), and gets its final
 * one only when it is durable; closing the writer before that removes it.
 */
final class PackWriter implements AutoCloseable {
  private final Scheduler scheduler;
  private final Cache cache;
  private final Disk disk;
  private final DictionarySpec spec;
  private final Priority priority;
  private final String name;
  private @Nullable Started started;
  private long size;
  private volatile boolean ended;

  private record Started(Disk.File file, PackFile pack) {}

  PackWriter(Scheduler scheduler, Cache cache, DictionarySpec spec, Priority priority) {
    this.scheduler = scheduler;
    this.cache = cache;
    this.disk = cache.disk();
    this.spec = spec;
    this.priority = priority;
    this.name = "%s-%016x%s".formatted(spec.identity(), scheduler.randomLong(), StoredFile.SUFFIX);
  }

  Scheduler scheduler() {
    return scheduler;
  }

  DictionarySpec spec() {
    return spec;
  }

  synchronized long size() {
    return size;
  }

  String unfinishedName() {
    return name + StoredFile.UNFINISHED;
  }

  /** Whether the file has its final name, or never will. */
  boolean hasEnded() {
    return ended;
  }

  long newSalt() {
    return scheduler.randomLong();
  }

  private synchronized Started started() {
    if (ended) {
      throw PermacodeException.unavailable("The file is no longer being written.");
    }
    if (started == null) {
      CachedFile file = cache.createBulk(unfinishedName(), priority);
      started = new Started(file, new PackFile(scheduler, cache, name, file));
    }
    return started;
  }

  /** Writes bytes at the end of the file, and returns where. */
  long append(byte[] bytes, int length) {
    Disk.File file = started().file();
    long position;
    synchronized (this) {
      position = size;
      size += length;
    }
    file.write(position, bytes, 0, length);
    return position;
  }

  /** Writes one extent of a slab that another node built, and returns where. */
  long appendCopy(SlabHeader header, int extent, byte[] pages) {
    if (pages.length != header.extentBytes(extent)
        || !SlabPages.isSoundExtent(pages, header.salt(), extent)) {
      throw PermacodeException.damaged("A copy of shard " + header.shard() + " arrived damaged.");
    }
    return append(pages, pages.length);
  }

  /** Enters a copy whose extents are all written. Its builder checked it before letting it out. */
  Slab addCopy(SlabHeader header, long[] extents) {
    return add(header, extents, Slab::markChecked);
  }

  /**
   * Enters a slab whose extents are all written, unless the check throws. It can be read at once.
   */
  Slab add(SlabHeader header, long[] extents, Consumer<Slab> check) {
    PackFile pack = started().pack();
    Slab slab = new Slab(pack, header, extents);
    check.accept(slab);
    return pack.add(slab);
  }

  /** Makes the file and its name durable. Without a slab there is no file. */
  Optional<PackFile> seal() {
    return seal(_ -> {});
  }

  /**
   * As {@link #seal()}, for slabs that have been checked: the disk must first give them back whole.
   */
  Optional<PackFile> sealChecked() {
    return seal(file -> PackCheck.requireSound(file, priority, _ -> {}));
  }

  /** The threads for going through slabs in the background. */
  static int threads(Scheduler scheduler) {
    return Math.ceilDiv(scheduler.parallelism(), 8);
  }

  /** {@code pace} hears how many bytes a thread is about to go through, and may hold it back. */
  void checkMerged(PackFile file, Map<Slab, CopyCheck> copies, LongConsumer pace) {
    // What replaces a file must have been read back from the disk (R8).
    PackCheck.requireSound(file, priority, pace);
    file.bytes().forget(0, file.size());
    List<Slab> slabs = file.slabs();
    scheduler.parallel(
        slabs.size(),
        threads(scheduler),
        i -> {
          Slab slab = slabs.get(i);
          pace.accept(slab.header().length());
          CopyCheck copy = copies.get(slab);
          if (copy != null && copy.proves(spec, slab)) {
            slab.markChecked();
          }
          SlabCheck.require(spec, Link.merged(slab));
        });
  }

  /** Names the file only if the check, which may read its slabs, doesn't throw. */
  Optional<PackFile> seal(Consumer<PackFile> check) {
    Started writing;
    synchronized (this) {
      writing = started;
    }
    if (writing == null || writing.pack().slabs().isEmpty()) {
      return Optional.empty();
    }
    List<PackDirectory.Entry> entries =
        writing.pack().slabs().stream()
            .map(slab -> new PackDirectory.Entry(slab.header().stored(), slab.extents()))
            .toList();
    byte[] directory =
        Frame.encode(PackDirectory.class, new PackDirectory(spec.id(), spec.shards(), entries));
    append(directory, directory.length);
    writing.file().sync();
    writing.pack().noteComplete(directory.length);
    writing.pack().noteModified(disk.modified(unfinishedName()));
    check.accept(writing.pack());
    disk.rename(unfinishedName(), name);
    disk.syncDirectory();
    synchronized (this) {
      ended = true;
    }
    return Optional.of(writing.pack());
  }

  @Override
  public synchronized void close() {
    if (!ended && started != null) {
      started.pack().close();
      disk.delete(unfinishedName());
      disk.delete(name);
    }
    ended = true;
  }
}
