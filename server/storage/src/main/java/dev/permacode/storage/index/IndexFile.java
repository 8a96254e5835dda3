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
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of runs, of any of one dictionary's shards, or of one {@link LevelOutline}, and
 * then a {@link Frame} that holds the directory. It may be deleted at any time. Its name ends with
 * the time of its last change, so one that has been written to since it was checked is not used
 * (R4).
 */
public final class IndexFile {

  public static final String SUFFIX = ".index";

  private static final int PAGES_PER_CHECK = 2048;

  final CachedFile bytes;

  private volatile String name;

  /** The first of its runs that was found damaged. */
  private volatile @Nullable IndexRun badRun;

  IndexFile(String name, CachedFile bytes) {
    this.name = name;
    this.bytes = bytes;
  }

  /** What a file has, which is never nothing. */
  public record Parts(List<IndexRun> runs, Optional<LevelOutline> outline) {}

  public static Parts open(Cache cache, String name, DictionarySpec spec) {
    if (!name.endsWith(ending(cache.disk().modified(name)))) {
      throw PermacodeException.damaged(name + " has changed since it was checked.");
    }
    IndexFile file = new IndexFile(name, cache.open(name));
    try {
      IndexDirectory directory = Frame.read(IndexDirectory.class, file.bytes, name);
      if (directory.dictionary() != spec.id() || directory.shards() != spec.shards()) {
        throw PermacodeException.damaged(name + " belongs to another dictionary.");
      }
      return new Parts(
          directory.entries().stream()
              .map(entry -> new IndexRun(entry.run(), file, entry.position()))
              .toList(),
          directory.level().map(level -> new LevelOutline(level, file)));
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

  /** Unchecked. More than a page counts as part of a pass through the file. */
  void read(long position, byte[] into, int start, int length) {
    try {
      if (length > RunPage.BYTES) {
        bytes.scan(position, into, start, length, Priority.REPAIR);
      } else {
        bytes.read(position, into, start, length);
      }
    } catch (PermacodeException e) {
      e.rethrowUnless(PermacodeException.Kind.DAMAGED);
      throw damaged("can't be read");
    }
  }

  /** Notes a damaged run. The others have checks of their own, but a second fault ends the file. */
  synchronized boolean mayKeepAllBut(IndexRun run) {
    badRun = badRun == null ? run : badRun;
    return run.equals(badRun);
  }

  /** Its other runs should then be copied, or a restart would find the bad one again. */
  public boolean hasABadRun() {
    return badRun != null;
  }

  DamagedRun damaged(String fault) {
    return new DamagedRun(null, this, "The index in file " + name + " " + fault + ".");
  }

  /** Reads the pages of some of its parts as a restart would: by its name, and from the disk. */
  public void checkOnDisk(Cache cache, Parts parts, LongConsumer pace) {
    try (Disk.File stored = cache.disk().openUncached(name)) {
      cache.inTurn(
          Priority.UPKEEP, RunPage.BYTES, () -> Frame.read(IndexDirectory.class, stored, name));
      for (Pages pages : pagesOf(parts)) {
        for (int first = 0; first < pages.count; first += PAGES_PER_CHECK) {
          byte[] some = new byte[Math.min(PAGES_PER_CHECK, pages.count - first) * RunPage.BYTES];
          long position = pages.position + (long) first * RunPage.BYTES;
          pace.accept(some.length);
          cache.inTurn(
              Priority.UPKEEP, some.length, () -> stored.read(position, some, 0, some.length));
          requireSound(some, pages, first);
        }
      }
    } catch (PermacodeException e) {
      if (e.kind() != PermacodeException.Kind.DAMAGED && cache.disk().list().contains(name)) {
        throw e;
      }
      throw damaged("can't be read");
    }
  }

  /** Pages in a row, whose checksums have this salt and their numbers from 0. */
  private record Pages(long position, int count, long salt, Function<String, DamagedRun> damage) {}

  private List<Pages> pagesOf(Parts parts) {
    Stream<WordTable> tables =
        Stream.concat(
            parts.runs.stream().filter(IndexRun::isSlice).map(run -> new SliceGuide(run).table),
            parts.outline.stream().flatMap(outline -> outline.tables().stream()));
    return Stream.concat(
            parts.runs.stream()
                .map(
                    run ->
                        new Pages(
                            run.position(), run.header.pages(), run.header.salt(), run::damaged)),
            tables.map(
                table ->
                    new Pages(
                        table.position(),
                        (int) (table.bytes() / RunPage.BYTES),
                        table.salt(),
                        this::damaged)))
        .toList();
  }

  private static void requireSound(byte[] some, Pages pages, int first) {
    for (int at = 0; at < some.length; at += RunPage.BYTES) {
      byte[] page = Arrays.copyOfRange(some, at, at + RunPage.BYTES);
      if (!RunPage.isSound(page, RunPage.CHECKSUM_AT, pages.salt, first + at / RunPage.BYTES)) {
        throw pages.damage.apply("has a bad page");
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
