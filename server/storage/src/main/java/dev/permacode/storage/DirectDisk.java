package dev.permacode.storage;

import static java.nio.file.StandardOpenOption.READ;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Memory;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/** A folder whose bulk files are written and read around the kernel's page cache. */
public final class DirectDisk extends LocalDisk {
  private static final System.Logger LOG = System.getLogger(DirectDisk.class.getName());

  /** The blocks that may wait for the disk in all loads' files, and in all others (R12). */
  final Semaphore loadsBacklog;

  private final Semaphore backgroundBacklog;

  /** It waits out a short limit on threads. */
  final Scheduler threads;

  private final LongSupplier keptFree;
  private final long fileSystemBlockBytes;
  private final BlockPool blocks;
  private final BlockPool readBuffers;
  private final ReadsTogether together;

  /** The open files that are yet to be renamed. */
  private final Set<DirectReader> unfinished = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean warned = new AtomicBoolean();

  public DirectDisk(Path folder, long memoryBytes) {
    this(folder, memoryBytes, new SystemScheduler());
  }

  /** Bulk files leave {@code keptFree} bytes of the disk, which don't count as free. */
  public DirectDisk(Path folder, long memoryBytes, LongSupplier keptFree) {
    this(folder, memoryBytes, new SystemScheduler(), keptFree);
  }

  DirectDisk(Path folder, long memoryBytes, Scheduler threads) {
    this(folder, memoryBytes, threads, () -> 0);
  }

  private DirectDisk(Path folder, long memoryBytes, Scheduler threads, LongSupplier keptFree) {
    super(folder);
    this.keptFree = keptFree;
    this.threads = threads;
    this.fileSystemBlockBytes = io(() -> Files.getFileStore(folder).getBlockSize());
    this.blocks = BlockPool.forWrites(memoryBytes, fileSystemBlockBytes);
    this.readBuffers = BlockPool.forReads(fileSystemBlockBytes);
    this.together = new ReadsTogether(readBuffers);
    this.loadsBacklog = new Semaphore(blocks.backlog + 1, true);
    this.backgroundBacklog = new Semaphore(blocks.backlog, true);
  }

  @Override
  public File createBulk(String name) {
    return createBulk(name, Runnable::run);
  }

  @Override
  public File createBulk(String name, Turns turns) {
    Semaphore shared = turns.givesWay() ? backgroundBacklog : loadsBacklog;
    return new BoundedFile(
        new DirectFile(this, name, create(name), blocks, shared, turns), this::room, this::full);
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
    return new UncachedFile(openReader(name), blocks);
  }

  @Override
  public File openBulk(String name) {
    DirectReader file = openReader(name);
    if (name.endsWith(StoredFile.UNFINISHED)) {
      unfinished.add(file);
    }
    return file;
  }

  @Override
  public void rename(String from, String to) {
    super.rename(from, to);
    List<DirectReader> renamed = unfinished.stream().filter(it -> it.name.equals(from)).toList();
    renamed.forEach(file -> file.name = to);
    renamed.forEach(unfinished::remove);
  }

  void noteClosed(DirectReader file) {
    unfinished.remove(file);
  }

  Path pathOf(String name) {
    return folder.resolve(name);
  }

  @Override
  public int mostReadsTogether() {
    // Through the page cache, the kernel would do them one after another.
    return warned.get() ? 1 : together.most();
  }

  @Override
  public boolean[] readTogether(List<Read> reads) {
    boolean[] done = reads.size() > 1 ? together.attempt(reads) : new boolean[reads.size()];
    for (int i = 0; i < done.length; i++) {
      done[i] = done[i] || reads.get(i).attempt();
    }
    return done;
  }

  private DirectReader openReader(String name) {
    return new DirectReader(this, name, io(() -> openDirect(name, READ)), readBuffers);
  }

  @Override
  public Memory newCacheMemory(long bytes) {
    return new NativeMemory(NativeMemory.allocate(bytes, NativeMemory.HUGE_PAGE_BYTES));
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
}
