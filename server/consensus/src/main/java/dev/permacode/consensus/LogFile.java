package dev.permacode.consensus;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Disk;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Frame;
import dev.permacode.records.LogPage;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code log}: a series of pages. Each is its length (u32), a check of that length and of
 * its own offset (u32), and a {@link Frame}.
 *
 * <p>A page is synced before the next is written, so a power loss can tear only the last. A bad
 * page that has another after it is damage. A file is added to only by the process that made it,
 * and only until a write fails: after a failed sync, not even reading it back shows what the disk
 * has.
 */
final class LogFile implements AutoCloseable {
  static final String NAME = "log";
  private static final String DRAFT = "log.new";
  private static final int HEADER = 2 * Integer.BYTES;
  private static final int PAGE_BYTES = 256 << 10;

  /**
   * What a restart would find.
   *
   * @param log as of the last good page; null if there is none
   */
  record Found(@Nullable Log log, boolean damaged) {}

  /** The length and the CRC32C of all that has gone into the file. */
  record Written(long bytes, int checksum) {}

  private final Disk disk;
  private final CRC32C checksum = new CRC32C();
  private Disk.@Nullable File file;
  private long end;

  LogFile(Disk disk) {
    this.disk = disk;
  }

  static Found read(Disk disk) {
    if (!disk.list().contains(NAME)) {
      return new Found(null, false);
    }
    try (Disk.File file = disk.openUncached(NAME)) {
      long size = file.size();
      FileStream in = new FileStream(file, size);
      Log log = null;
      long end = 0;
      long commit = 0;
      for (LogPage page; (page = readPage(in, end, size)) != null; ) {
        log =
            log == null
                ? LogPages.begin(page.head().orElseThrow(), born -> disk.wasBornAt(NAME, born))
                : log;
        LogPages.replay(page, log);
        end = in.position();
        commit = page.commit();
      }
      return new Found(
          log, log == null || commit > log.lastIndex() || hasPageAfter(file, end, size));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private static @Nullable LogPage readPage(InputStream in, long offset, long size)
      throws IOException {
    byte[] header = in.readNBytes(HEADER);
    if (header.length < HEADER || !isHeader(header, 0, offset)) {
      return null;
    }
    byte[] frame = in.readNBytes((int) Math.min(Bytes.getInt(header, 0), size - offset));
    try {
      return Frame.decode(LogPage.class, frame, "The catalog's log");
    } catch (PermacodeException e) {
      if (e.kind() != Kind.DAMAGED) {
        throw e;
      }
      return null;
    }
  }

  private static boolean hasPageAfter(Disk.File file, long broken, long size) {
    byte[] window = new byte[PAGE_BYTES + HEADER];
    for (long from = broken; from + HEADER <= size; from += PAGE_BYTES) {
      int length = (int) Math.min(window.length, size - from);
      file.read(from, window, 0, length);
      for (int at = 0; at + HEADER <= length; at++) {
        // The bad page's own header may show that the file goes on after it.
        if (isHeader(window, at, from + at)
            && (from + at > broken || broken + HEADER + Bytes.getInt(window, at) < size)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isHeader(byte[] bytes, int at, long offset) {
    int length = Bytes.getInt(bytes, at);
    return length > 0 && Bytes.getInt(bytes, at + Integer.BYTES) == check(length, offset);
  }

  private static int check(int length, long offset) {
    return (int) Digests.fold(offset, length);
  }

  /** Returns once it would survive a power loss. After a failure, only a whole log may follow. */
  void save(Log.Unsaved state) {
    if (!state.whole()) {
      write(LogPages.of(state, state.first(), state.entries()));
      Objects.requireNonNull(file).sync();
      // A restart reads whatever has the name, which may by now be a copy of the file, or nothing.
      if (!disk.size(NAME).equals(OptionalLong.of(end))) {
        throw PermacodeException.damaged("The catalog's log was replaced, cut or removed.");
      }
      return;
    }
    close();
    disk.delete(DRAFT);
    Disk.File draft = disk.create(DRAFT);
    file = draft;
    end = 0;
    checksum.reset();
    write(LogPages.first(state, disk.born(DRAFT)));
    List<Entry> page;
    int done = 0;
    // The last page is empty, so that damage to the one before can't pass for a torn write.
    do {
      page = Entry.batch(state.entries().subList(done, state.entries().size()), PAGE_BYTES);
      write(LogPages.of(state, state.first() + done, page));
      done += page.size();
    } while (!page.isEmpty());
    draft.sync();
    disk.rename(DRAFT, NAME);
    disk.syncDirectory();
  }

  private void write(LogPage page) {
    byte[] frame = Frame.encode(LogPage.class, page, FormatLevel.LAST_FULL_STOP);
    byte[] bytes = new byte[HEADER + frame.length];
    Bytes.setInt(bytes, 0, frame.length);
    Bytes.setInt(bytes, Integer.BYTES, check(frame.length, end));
    System.arraycopy(frame, 0, bytes, HEADER, frame.length);
    Objects.requireNonNull(file).write(end, bytes, 0, bytes.length);
    checksum.update(bytes);
    end += bytes.length;
  }

  Written written() {
    return new Written(end, (int) checksum.getValue());
  }

  /** Compares the bytes, since an old copy of the file has sound pages too. */
  boolean startsWith(Written written) {
    return disk.size(NAME).orElse(0) >= written.bytes()
        && FileStream.checksum(disk, NAME, written.bytes()) == written.checksum();
  }

  /** Gives back the room that a failed save took. */
  void abandon() {
    close();
    disk.delete(DRAFT);
  }

  @Override
  public void close() {
    Disk.File open = file;
    file = null;
    if (open != null) {
      open.close();
    }
  }
}
