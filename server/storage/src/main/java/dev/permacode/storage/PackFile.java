package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.records.Frame;
import dev.permacode.records.PackDirectory;
import java.util.ArrayList;
import java.util.List;

/**
 * An immutable file of slabs from one step of one dictionary: the extents of their pages, and then
 * a {@link Frame} that holds the directory.
 */
public final class PackFile {
  public static final String SUFFIX = ".pack";

  private final Disk disk;
  private final String name;
  private final List<Slab> slabs = new ArrayList<>();
  private final List<Disk.File> handles = new ArrayList<>();
  private volatile Disk.File file;

  PackFile(Disk disk, String name, Disk.File file) {
    this.disk = disk;
    this.name = name;
    this.file = file;
    handles.add(file);
  }

  static PackFile open(Disk disk, String name, DictionarySpec spec) {
    PackFile pack = new PackFile(disk, name, disk.open(name));
    try {
      PackDirectory directory = pack.readDirectory();
      if (directory.dictionary() != spec.id() || directory.shards() != spec.shards()) {
        throw PermacodeException.damaged(name + " belongs to another dictionary.");
      }
      directory
          .entries()
          .forEach(entry -> pack.add(SlabHeader.of(entry.header()), entry.extents()));
      return pack;
    } catch (PermacodeException e) {
      pack.close();
      throw e;
    }
  }

  PackDirectory readDirectory() {
    return Frame.read(PackDirectory.class, file, name);
  }

  String name() {
    return name;
  }

  long size() {
    return file.size();
  }

  synchronized List<Slab> slabs() {
    return List.copyOf(slabs);
  }

  synchronized Slab add(SlabHeader header, long[] extents) {
    Slab slab = new Slab(this, header, extents);
    slabs.add(slab);
    return slab;
  }

  /** Reads through a faster handle from now on. The old one may still be in use. */
  synchronized void readThrough(Disk.File finished) {
    handles.add(finished);
    file = finished;
  }

  void read(long position, byte[] into, int start, int length) {
    file.read(position, into, start, length);
  }

  boolean isCold() {
    return disk.isCold();
  }

  int prefetch(long position, int length) {
    return file.prefetch(position, length);
  }

  void readAhead(long position, long length) {
    file.readAhead(position, length);
  }

  synchronized void close() {
    handles.forEach(Disk.File::close);
    handles.clear();
  }
}
