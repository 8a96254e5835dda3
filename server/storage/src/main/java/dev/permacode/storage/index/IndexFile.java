package dev.permacode.storage.index;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.records.Frame;
import dev.permacode.records.IndexDirectory;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.CachedFile;
import java.util.List;

/**
 * An immutable file of runs, of any of one dictionary's shards, and then a {@link Frame} that holds
 * the directory. It may be deleted at any time. Its name ends with the time of its last change, so
 * one that has been written to since it was checked is not used (R4).
 */
public final class IndexFile {

  public static final String SUFFIX = ".index";

  final CachedFile bytes;

  private volatile String name;

  IndexFile(String name, CachedFile bytes) {
    this.name = name;
    this.bytes = bytes;
  }

  /** Opens a file, and returns its runs, of which there is at least one. */
  public static List<Run> open(Cache cache, String name, DictionarySpec spec) {
    if (!name.endsWith(ending(cache.disk().modified(name)))) {
      throw PermacodeException.damaged(name + " has changed since it was checked.");
    }
    IndexFile file = new IndexFile(name, cache.open(name));
    try {
      IndexDirectory directory = Frame.read(IndexDirectory.class, file.bytes, name);
      if (directory.dictionary() != spec.id() || directory.shards() != spec.shards()) {
        throw PermacodeException.damaged(name + " belongs to another dictionary.");
      }
      file.bytes.markAsIndex();
      return directory.entries().stream()
          .map(entry -> new Run(entry.run(), file, entry.position()))
          .toList();
    } catch (PermacodeException e) {
      file.close();
      throw e;
    }
  }

  static String ending(long modified) {
    return "-%016x%s".formatted(modified, SUFFIX);
  }

  public String name() {
    return name;
  }

  void noteRenamed(String to) {
    name = to;
  }

  public long size() {
    return bytes.size();
  }

  public void close() {
    bytes.close();
  }
}
