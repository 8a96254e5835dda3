package dev.permacode.core.env;

/** The bytes of a cache. Many threads may use them at once, and no access crosses a page's end. */
public interface Memory {
  int PAGE_BYTES = 4096;

  long size();

  void read(long position, byte[] into, int offset, int length);

  void write(long position, byte[] from, int offset, int length);

  /** Has the system hand over a range now, since that is slow. It changes no byte. */
  default void prepare(long position, long length) {}

  /**
   * Pulls ranges into the processor's cache, all at once. The result means nothing, but unless it
   * is kept nothing is fetched.
   */
  default int prefetch(long[] positions, int[] lengths, int count) {
    return 0;
  }
}
