package dev.permacode.server;

import dev.permacode.core.env.Disk;

/** A real file, for a test to override one call of. */
public abstract class ForwardingFile implements Disk.File {
  private final Disk.File file;

  protected ForwardingFile(Disk.File file) {
    this.file = file;
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    file.read(position, into, offset, length);
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) {
    file.write(position, from, offset, length);
  }

  @Override
  public long size() {
    return file.size();
  }

  @Override
  public void sync() {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }
}
