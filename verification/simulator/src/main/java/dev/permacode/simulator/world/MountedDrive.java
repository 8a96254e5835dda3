package dev.permacode.simulator.world;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import java.util.List;

/** A drive as one process sees it. */
final class MountedDrive implements Disk {
  private final World world;
  private final Drive drive;
  private final SimProcess process;

  MountedDrive(World world, Drive drive, SimProcess process) {
    this.world = world;
    this.drive = drive;
    this.process = process;
  }

  private void begin(String operation, String name) {
    process.proceed();
    drive.beforeOperation.accept(operation, name);
    process.proceed();
    if (world.chance().percent(drive.errorPercent)) {
      world.log(process.name(), () -> "disk fails to " + operation + " " + name);
      throw operation.equals("read")
          ? PermacodeException.damaged("The disk can't be read.")
          : PermacodeException.unavailable("The disk gave an error.");
    }
  }

  /** Syncs are slow enough for much to happen meanwhile. Other steps are, now and then. */
  private void beginChange(String operation, String name, boolean slow) {
    process.proceed();
    if (slow || world.chance().oneIn(16)) {
      process.spend(world.chance().micros(100, 50_000));
    }
    begin(operation, name);
    if (!operation.equals("write")) {
      world.log(process.name(), () -> "disk " + operation + " " + name);
    }
  }

  private Inode find(String name) {
    Inode inode = drive.files.get(name);
    if (inode == null) {
      throw PermacodeException.unavailable("There is no file " + name + ".");
    }
    return inode;
  }

  @Override
  public List<String> list() {
    begin("list", "");
    return drive.names();
  }

  @Override
  public File create(String name) {
    beginChange("create", name, false);
    if (drive.files.containsKey(name)) {
      throw PermacodeException.unavailable("The file " + name + " exists.");
    }
    Inode inode = new Inode();
    drive.changeDirectory(files -> files.put(name, inode));
    return new OpenFile(name, inode);
  }

  @Override
  public File open(String name) {
    begin("open", name);
    return new OpenFile(name, find(name));
  }

  @Override
  public void rename(String from, String to) {
    beginChange("rename", from + " " + to, false);
    Inode inode = find(from);
    drive.changeDirectory(
        files -> {
          files.remove(from);
          files.put(to, inode);
        });
  }

  @Override
  public void delete(String name) {
    beginChange("delete", name, false);
    drive.changeDirectory(files -> files.remove(name));
  }

  @Override
  public void syncDirectory() {
    beginChange("sync", "directory", true);
    drive.syncDirectory();
  }

  @Override
  public long freeBytes() {
    return drive.freeBytes;
  }

  private final class OpenFile implements File {
    private final String name;
    private final Inode inode;
    private boolean closed;

    OpenFile(String name, Inode inode) {
      this.name = name;
      this.inode = inode;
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
      begin("read", name);
      requireOpen();
      if (position < 0 || position + length > inode.size) {
        throw PermacodeException.damaged("The file " + name + " ends too soon.");
      }
      System.arraycopy(inode.bytes, (int) position, into, offset, length);
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) {
      beginChange("write", name, false);
      requireOpen();
      int fits = (int) Math.min(length, drive.freeBytes);
      drive.freeBytes -= fits;
      inode.write(Math.toIntExact(position), from, offset, fits);
      if (fits < length) {
        throw new PermacodeException(PermacodeException.Kind.DISK_FULL, "The disk is full.");
      }
    }

    @Override
    public void sync() {
      beginChange("sync", name, true);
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
