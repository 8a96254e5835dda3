package dev.permacode.simulator.world;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Memory;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalLong;

/** One folder of a drive, as one process sees it. */
final class MountedDrive implements Disk {
  /** The mean of the waits, which otherwise differ 500-fold. */
  private static final Duration USUAL_WAIT = Duration.ofMillis(8);

  private static final int MOST_READS_TOGETHER = 16;

  private final World world;
  private final Drive drive;
  private final SimProcess process;
  private final String folder;

  /** When each read that the device already has will end, by its array. It is only looked up. */
  private final IdentityHashMap<byte[], Long> started = new IdentityHashMap<>();

  MountedDrive(World world, Drive drive, SimProcess process, String folder) {
    this.world = world;
    this.drive = drive;
    this.process = process;
    this.folder = folder;
  }

  /** Throws if the operation is to fail, perhaps after doing what {@code halfDone} does. */
  private void begin(String operation, String name, Runnable halfDone) {
    process.proceed();
    drive.beforeOperation.accept(operation, folder + name);
    process.proceed();
    DiskError error = drive.errorFor(operation, folder + name).orElse(null);
    if (error != null) {
      world.log(
          process.name(), () -> "disk fails to " + operation + " " + folder + name + ": " + error);
      if (error != DiskError.REFUSAL) {
        halfDone.run();
      }
      throw error.of(operation);
    }
  }

  /** Syncs are slow enough for much to happen meanwhile. Other steps are, now and then. */
  private void beginChange(String operation, String name, Runnable halfDone) {
    process.proceed();
    if (operation.equals("sync") || world.chance().oneIn(16)) {
      process.spend(drive.isSteady ? USUAL_WAIT : world.chance().micros(100, 50_000));
    }
    begin(operation, name, halfDone);
    if (!operation.equals("write")) {
      world.log(process.name(), () -> "disk " + operation + " " + folder + name);
    }
  }

  private Inode find(String name) {
    Inode inode = drive.files.get(folder + name);
    if (inode == null) {
      throw PermacodeException.unavailable("There is no file " + name + ".");
    }
    return inode;
  }

  @Override
  public List<String> list() {
    begin("list", "", () -> {});
    return drive.names().stream()
        .filter(name -> name.startsWith(folder) && name.indexOf('/', folder.length()) < 0)
        .map(name -> name.substring(folder.length()))
        .toList();
  }

  @Override
  public OptionalLong size(String name) {
    begin("stat", name, () -> {});
    Inode inode = drive.files.get(folder + name);
    return inode == null ? OptionalLong.empty() : OptionalLong.of(inode.size);
  }

  @Override
  public long modified(String name) {
    begin("stat", name, () -> {});
    return find(name).modified();
  }

  @Override
  public long born(String name) {
    begin("stat", name, () -> {});
    return find(name).born;
  }

  @Override
  public File create(String name) {
    return create(name, true);
  }

  /** As on Linux, such a file is written around the cache. */
  @Override
  public File createBulk(String name) {
    return create(name, false);
  }

  private File create(String name, boolean keepsWrites) {
    beginChange("create", name, () -> {});
    if (drive.files.containsKey(folder + name)) {
      throw PermacodeException.unavailable("The file " + name + " exists.");
    }
    Inode inode = new Inode();
    inode.born = world.nanos() + 1;
    drive.changeDirectory(folder, files -> files.put(folder + name, inode));
    return new OpenFile(name, inode, true, keepsWrites);
  }

  @Override
  public File open(String name) {
    begin("open", name, () -> {});
    return new OpenFile(name, find(name), true, true);
  }

  @Override
  public File openUncached(String name) {
    begin("open", name, () -> {});
    return new OpenFile(name, find(name), false, false);
  }

  @Override
  public void rename(String from, String to) {
    Runnable renaming =
        () -> {
          Inode inode = find(from);
          drive.changeDirectory(
              folder,
              files -> {
                files.remove(folder + from);
                files.put(folder + to, inode);
              });
        };
    beginChange("rename", from + " " + to, renaming);
    renaming.run();
  }

  @Override
  public void delete(String name) {
    beginChange("delete", name, () -> {});
    drive.changeDirectory(folder, files -> files.remove(folder + name));
  }

  @Override
  public void syncDirectory() {
    beginChange("sync", "directory", () -> {});
    drive.syncDirectory(folder);
  }

  @Override
  public long freeBytes() {
    return drive.hasQuota ? Drive.ROOMY_BYTES : drive.freeBytes;
  }

  @Override
  public File openBulk(String name) {
    return openUncached(name);
  }

  @Override
  public int mostReadsTogether() {
    return MOST_READS_TOGETHER;
  }

  /** The device has all of them before the first ends. Each may then fail by itself. */
  @Override
  public boolean[] readTogether(List<Read> reads) {
    List<byte[]> rooms = reads.stream().map(Read::roomForAll).toList();
    for (byte[] room : rooms) {
      if (drive.device != null) {
        started.put(room, drive.device.transfer(room.length));
      }
    }
    boolean[] done = new boolean[reads.size()];
    for (int i = 0; i < done.length; i++) {
      done[i] = reads.get(i).attempt(rooms.get(i));
    }
    return done;
  }

  @Override
  public Memory newCacheMemory(long bytes) {
    long pages = drive.device == null ? Integer.MAX_VALUE : drive.device.cachePages();
    FaultyMemory memory = new FaultyMemory(drive, Math.min(bytes, pages * Memory.PAGE_BYTES));
    drive.caches.add(memory);
    return memory;
  }

  private final class OpenFile implements File {
    private final String name;
    private final Inode inode;
    private final boolean cached;
    private final boolean keepsWrites;
    private boolean closed;

    OpenFile(String name, Inode inode, boolean cached, boolean keepsWrites) {
      this.name = name;
      this.inode = inode;
      this.cached = cached;
      this.keepsWrites = keepsWrites;
      drive.open.add(inode);
    }

    private void requireOpen() {
      if (closed) {
        throw PermacodeException.unavailable("The file " + name + " is closed.");
      }
    }

    @Override
    public long size() {
      requireOpen();
      return inode.size;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      process.proceed();
      Device device = drive.device;
      if (device != null) {
        Long begun = started.remove(into);
        long ready =
            begun != null
                ? begun
                : cached ? device.fetch(inode, position, length) : device.transfer(length);
        await(Duration.ofNanos(ready - world.nanos()));
      }
      begin("read", name, () -> {});
      requireOpen();
      if (position < 0 || position + length > inode.size) {
        throw PermacodeException.damaged("The file " + name + " ends too soon.");
      }
      System.arraycopy(
          cached ? inode.bytes : inode.uncached(), (int) position, into, offset, length);
    }

    /** The catalog reads its spilled records in its monitor, where they must take no time. */
    private void await(Duration wait) {
      if (wait.isPositive() && name.contains(StoredFile.SUFFIX)) {
        process.awaitDisk(wait);
      } else if (wait.isPositive()) {
        process.spend(wait);
      }
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) {
      drive.memory.pass("write", from, offset, length);
      beginChange("write", name, () -> store(position, from, offset, length / 2));
      store(position, from, offset, length);
    }

    private void store(long position, byte[] from, int offset, int length) {
      requireOpen();
      int fits = (int) Math.min(length, drive.freeBytes);
      drive.freeBytes -= fits;
      inode.write(Math.toIntExact(position), from, offset, fits);
      if (drive.device != null && keepsWrites) {
        drive.device.noteWritten(inode, position, fits);
      }
      if (fits < length) {
        throw DiskError.NO_ROOM.of("write");
      }
    }

    @Override
    public void sync() {
      process.proceed();
      if (drive.device != null) {
        process.spend(Duration.ofNanos(drive.device.transfer(inode.dirtyBytes()) - world.nanos()));
      }
      beginChange("sync", name, () -> inode.failSync(world.chance()));
      requireOpen();
      inode.sync();
    }

    @Override
    public void close() {
      if (!closed && process.isAlive()) {
        drive.open.remove(inode);
      }
      closed = true;
    }
  }
}
