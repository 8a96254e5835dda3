package dev.permacode.storage;

import static java.nio.file.StandardOpenOption.READ;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * A folder whose finished files are read through memory maps, so a cached page costs no call. The
 * kernel's own guesses at what comes next are turned off: readers say it, with {@code readAhead}.
 */
public final class MappedDisk extends LocalDisk {
  private static final System.Logger LOG = System.getLogger(MappedDisk.class.getName());
  private static final int CACHE_LINE_BYTES = 64;

  /** The blocks that may wait for the disk in all files: enough for a load and a merge (R12). */
  final Semaphore sharedBacklog;

  /** It waits out a short limit on threads. */
  final Scheduler threads;

  private final PageCache cache;

  private final LongSupplier keptFree;
  private final long memoryBytes;
  private final long fileSystemBlockBytes;
  private final BlockPool blocks;
  private final AtomicBoolean warned = new AtomicBoolean();

  public MappedDisk(Path folder, long memoryBytes) {
    this(folder, memoryBytes, new SystemScheduler());
  }

  /** Bulk files leave {@code keptFree} bytes of the disk, which don't count as free. */
  public MappedDisk(Path folder, long memoryBytes, LongSupplier keptFree) {
    this(folder, memoryBytes, new SystemScheduler(), keptFree);
  }

  MappedDisk(Path folder, long memoryBytes, Scheduler threads) {
    this(folder, memoryBytes, threads, () -> 0);
  }

  private MappedDisk(Path folder, long memoryBytes, Scheduler threads, LongSupplier keptFree) {
    super(folder);
    this.keptFree = keptFree;
    this.threads = threads;
    this.cache = new PageCache(memoryBytes);
    this.memoryBytes = memoryBytes;
    this.fileSystemBlockBytes = io(() -> Files.getFileStore(folder).getBlockSize());
    this.blocks = new BlockPool(memoryBytes, fileSystemBlockBytes);
    this.sharedBacklog = new Semaphore(2 * blocks.backlog, true);
  }

  @Override
  public File createBulk(String name) {
    return new BoundedFile(
        new DirectFile(this, name, create(name), blocks), this::room, this::full);
  }

  @Override
  public long freeBytes() {
    return Math.max(0, room());
  }

  private long room() {
    return super.freeBytes() - keptFree.getAsLong();
  }

  private PermacodeException full() {
    return new PermacodeException(
        Kind.DISK_FULL,
        "The disk that holds "
            + folder
            + " is full, but for what the catalog needs. Free some space.");
  }

  @Override
  public File openUncached(String name) {
    return new UncachedFile(this, name, io(() -> openDirect(name, READ)), blocks);
  }

  /** Opens a file around the page cache, if its file system allows that. */
  FileChannel openDirect(String name, OpenOption... access) throws IOException {
    Path file = folder.resolve(name);
    if (blocks.alignment % fileSystemBlockBytes == 0) {
      try {
        OpenOption[] options = Arrays.copyOf(access, access.length + 1);
        options[access.length] = directOption();
        return FileChannel.open(file, options);
      } catch (FileSystemException | UnsupportedOperationException notOffered) {
        // If the cause is anything else, the next line fails too.
      }
    }
    FileChannel cached = FileChannel.open(file, access);
    if (!warned.getAndSet(true)) {
      LOG.log(
          Level.WARNING,
          "The file system of {0} offers no direct I/O, so checks of its files may read the page cache and miss damage on the disk.",
          folder);
    }
    return cached;
  }

  /** The JDK exports this option, but naming it draws a warning that can't be suppressed. */
  private static OpenOption directOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This JDK has no direct I/O.", e);
    }
  }

  /** Brings a new file into the page cache, in the background, if it could stay there. */
  void readBack(String name) {
    run(
        () -> {
          try (FileChannel file = FileChannel.open(folder.resolve(name))) {
            if (file.size() <= memoryBytes) {
              cache.fill(file, threads);
            }
          }
        });
  }

  @Override
  public boolean isCold() {
    return cache.isCold();
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // The mapping owns the arena.
  public File open(String name) {
    return io(
        () -> {
          FileChannel channel = FileChannel.open(folder.resolve(name));
          Arena arena = Arena.ofShared();
          try {
            MemorySegment bytes =
                channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            PageCache.readOnlyWhatIsAsked(bytes);
            return new Mapping(name, arena, bytes, cache, fileOf(channel));
          } catch (IOException e) {
            arena.close();
            channel.close();
            throw e;
          }
        });
  }

  private record Mapping(
      String name, Arena arena, MemorySegment bytes, PageCache cache, File unmapped)
      implements FinishedFile {
    @Override
    public long size() {
      return bytes.byteSize();
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      try {
        MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, position, into, offset, length);
      } catch (IndexOutOfBoundsException | InternalError e) {
        // The JVM turns a bus error on a mapped page into an InternalError.
        throw new PermacodeException(Kind.DAMAGED, "File " + name + " can't be read.", e);
      } catch (IllegalStateException e) {
        throw new PermacodeException(Kind.UNAVAILABLE, "File " + name + " was replaced.", e);
      }
    }

    @Override
    public void readAhead(long position, long length) {
      if (cache.isCold()) {
        cache.readAhead(bytes, position, length);
      }
    }

    @Override
    public int prefetch(long position, int length) {
      try {
        int sum = bytes.get(ValueLayout.JAVA_BYTE, position + length - 1);
        for (int at = 0; at < length - 1; at += CACHE_LINE_BYTES) {
          sum += bytes.get(ValueLayout.JAVA_BYTE, position + at);
        }
        return sum;
      } catch (IndexOutOfBoundsException | InternalError | IllegalStateException e) {
        // The read that follows says what is wrong.
        return 0;
      }
    }

    @Override
    public void close() {
      try (unmapped) {
        arena.close();
      }
    }
  }
}
