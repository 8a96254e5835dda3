package dev.permacode.storage.index;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.records.Frame;
import dev.permacode.records.IndexDirectory;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.CachedFile;
import dev.permacode.storage.cache.Priority;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * An immutable file of runs, of any of one dictionary's shards, and then a {@link Frame} that holds
 * the directory. It may be deleted at any time. Its name ends with the time of its last change, so
 * one that has been written to since it was checked is not used (R4).
 */
public final class IndexFile {

  public static final String SUFFIX = ".index";

  private static final int PAGES_PER_CHECK = 2048;

  final CachedFile bytes;

  private volatile String name;

  IndexFile(String name, CachedFile bytes) {
    this.name = name;
    this.bytes = bytes;
  }

  /** Opens a file, and returns its runs, of which there is at least one. */
  public static List<IndexRun> open(Cache cache, String name, DictionarySpec spec) {
    if (!name.endsWith(ending(cache.disk().modified(name)))) {
      throw PermacodeException.damaged(name + " has changed since it was checked.");
    }
    IndexFile file = new IndexFile(name, cache.open(name));
    try {
      IndexDirectory directory = Frame.read(IndexDirectory.class, file.bytes, name);
      if (directory.dictionary() != spec.id() || directory.shards() != spec.shards()) {
        throw PermacodeException.damaged(name + " belongs to another dictionary.");
      }
      return directory.entries().stream()
          .map(entry -> new IndexRun(entry.run(), file, entry.position()))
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

  /** Reads the pages of some of its runs as a restart would: by its name, and from the disk. */
  public void checkOnDisk(Cache cache, List<IndexRun> runs, LongConsumer pace) {
    try (Disk.File stored = cache.disk().openUncached(name)) {
      for (IndexRun run : runs) {
        for (int first = 0; first < run.header.pages(); first += PAGES_PER_CHECK) {
          byte[] pages =
              new byte[Math.min(PAGES_PER_CHECK, run.header.pages() - first) * RunPage.BYTES];
          long position = run.position() + (long) first * RunPage.BYTES;
          pace.accept(pages.length);
          cache.inTurn(
              Priority.UPKEEP, pages.length, () -> stored.read(position, pages, 0, pages.length));
          requireSound(run, first, pages);
        }
      }
    } catch (PermacodeException e) {
      if (e.kind() != PermacodeException.Kind.DAMAGED && cache.disk().list().contains(name)) {
        throw e;
      }
      throw runs.getFirst().damaged("can't be read");
    }
  }

  private static void requireSound(IndexRun run, int first, byte[] pages) {
    for (int at = 0; at < pages.length; at += RunPage.BYTES) {
      byte[] page = Arrays.copyOfRange(pages, at, at + RunPage.BYTES);
      if (!RunPage.isSound(
          page, RunPage.CHECKSUM_AT, run.header.salt(), first + at / RunPage.BYTES)) {
        throw run.damaged("has a bad page");
      }
    }
  }

  public long size() {
    return bytes.size();
  }

  public void close() {
    bytes.close();
  }
}
