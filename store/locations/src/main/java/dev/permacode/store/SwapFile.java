package dev.permacode.store;

import java.io.IOException;
import java.util.Optional;

/**
 * A small file that is changed only by compare-and-set, by any number of machines. What a call has
 * returned outlasts a power failure.
 */
public interface SwapFile {
  /**
   * Some bytes that the file has had, and the store's name for them.
   *
   * @param birth stays through every swap, and differs in a copy of the file. It is 0 if the store
   *     can't tell.
   */
  record Revision(byte[] bytes, String tag, long birth) {
    public Revision(byte[] bytes, String tag) {
      this(bytes, tag, 0);
    }
  }

  /** Empty if there is no such file. */
  Optional<Revision> read() throws IOException;

  /**
   * Replaces the revision that has this tag or, with none, creates the file. No two calls may have
   * the same bytes. If this throws or returns nothing, the write may have landed all the same.
   *
   * @return the new revision's tag, or nothing if the file was not as expected
   */
  Optional<String> swap(Optional<String> tag, byte[] bytes) throws IOException;

  /** Whether a swap with a tag succeeds on a file that has gone, as it does in some stores. */
  default boolean swapsIntoAGap() throws IOException {
    return false;
  }
}
