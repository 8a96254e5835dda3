package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.records.CheckTimes;
import dev.permacode.records.Frame;
import dev.permacode.records.PackDirectory;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.CachedFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * An immutable file of slabs from one step of one dictionary: the extents of their pages, and then
 * a {@link Frame} that holds the directory.
 */
final class PackFile implements StoredFile {

  private final Scheduler scheduler;
  private final Cache cache;
  private final String name;
  private final List<Slab> slabs = new ArrayList<>();
  private final CachedFile file;
  private volatile long size;
  private volatile long modified;
  private volatile boolean hasStrayPages;

  PackFile(Scheduler scheduler, Cache cache, String name, CachedFile file) {
    this.scheduler = scheduler;
    this.cache = cache;
    this.name = name;
    this.file = file;
    this.size = file.size();
  }

  static PackFile open(Scheduler scheduler, Cache cache, String name, DictionarySpec spec) {
    PackFile pack = new PackFile(scheduler, cache, name, cache.open(name));
    try {
      pack.noteModified(cache.disk().modified(name));
      byte[] frame = Frame.bytesAtEndOf(pack.file, name);
      PackDirectory directory = Frame.decode(PackDirectory.class, frame, name);
      if (directory.dictionary() != spec.id() || directory.shards() != spec.shards()) {
        throw PermacodeException.damaged(name + " belongs to another dictionary.");
      }
      directory
          .entries()
          .forEach(
              entry -> pack.add(SlabHeader.of(entry.header()), entry.extents()).setUnread(true));
      pack.noteComplete(frame.length);
      return pack;
    } catch (PermacodeException e) {
      pack.close();
      throw e;
    }
  }

  /** Whether a file ends with this one's directory, and so is this one or a copy of it. */
  boolean hasDirectoryOf(Disk.File stored) {
    try {
      List<PackDirectory.Entry> entries = Frame.read(PackDirectory.class, stored, name).entries();
      List<Slab> own = slabs();
      return entries.size() == own.size()
          && IntStream.range(0, own.size()).allMatch(i -> describes(entries.get(i), own.get(i)));
    } catch (PermacodeException e) {
      e.rethrowUnless(PermacodeException.Kind.DAMAGED);
      return false;
    }
  }

  private static boolean describes(PackDirectory.Entry entry, Slab slab) {
    return entry.header().equals(slab.header().stored())
        && Arrays.equals(entry.extents(), slab.extents());
  }

  Scheduler scheduler() {
    return scheduler;
  }

  Disk disk() {
    return cache.disk();
  }

  Cache cache() {
    return cache;
  }

  CachedFile bytes() {
    return file;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public boolean hasChangedSize() {
    try {
      return !disk().size(name).equals(OptionalLong.of(size));
    } catch (PermacodeException e) {
      return true;
    }
  }

  @Override
  public synchronized boolean hasDamagedSlab() {
    return slabs.stream().anyMatch(Slab::isDamaged);
  }

  @Override
  public synchronized int slabCount() {
    return slabs.size();
  }

  synchronized List<Slab> slabs() {
    return List.copyOf(slabs);
  }

  Slab add(SlabHeader header, long[] extents) {
    return add(new Slab(this, header, extents));
  }

  synchronized Slab add(Slab slab) {
    slabs.add(slab);
    return slab;
  }

  long modified() {
    return modified;
  }

  void noteModified(long time) {
    modified = time;
  }

  @Override
  public synchronized CheckTimes.Indexed checks() {
    return new CheckTimes.Indexed(
        name,
        modified,
        IntStream.range(0, slabs.size()).filter(i -> !slabs.get(i).isChecked()).boxed().toList());
  }

  @Override
  public synchronized void recall(CheckTimes.Indexed earlier) {
    if (earlier.modified() == modified) {
      Set<Integer> except = Set.copyOf(earlier.except());
      IntStream.range(0, slabs.size())
          .filter(i -> !except.contains(i))
          .forEach(i -> slabs.get(i).markChecked());
    }
  }

  void noteComplete(int directoryBytes) {
    size = file.size();
    long pages = slabs().stream().mapToLong(slab -> slab.header().pages()).sum();
    hasStrayPages = size - directoryBytes > pages * SlabPages.STORED_BYTES;
  }

  /** Whether a build or a copy that failed has left pages here, which no slab accounts for. */
  boolean hasStrayPages() {
    return hasStrayPages;
  }

  /** Reads whichever file has the name now. */
  void reopen() {
    file.reopen(name);
    size = file.size();
  }

  void close() {
    file.close();
  }
}
