package dev.permacode.core.env;

import java.util.concurrent.atomic.AtomicReferenceArray;

/** Takes each page from the heap when it is first used. */
public final class HeapMemory implements Memory {
  private final AtomicReferenceArray<byte[]> pages;

  public HeapMemory(long bytes) {
    this.pages = new AtomicReferenceArray<>(Math.toIntExact(bytes / PAGE_BYTES));
  }

  @Override
  public long size() {
    return (long) pages.length() * PAGE_BYTES;
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    System.arraycopy(pageOf(position), (int) (position % PAGE_BYTES), into, offset, length);
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) {
    System.arraycopy(from, offset, pageOf(position), (int) (position % PAGE_BYTES), length);
  }

  private byte[] pageOf(long position) {
    return pages.updateAndGet(
        (int) (position / PAGE_BYTES), page -> page == null ? new byte[PAGE_BYTES] : page);
  }
}
