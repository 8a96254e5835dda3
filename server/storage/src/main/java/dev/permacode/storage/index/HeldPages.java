package dev.permacode.storage.index;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pages of runs that a search has had from the disk, so that its second search need not read
 * them again. Like the cache it vouches for no byte (R4). Not thread-safe.
 */
public final class HeldPages {
  private record Name(IndexRun run, int number) {}

  private final Map<Name, byte[]> pages = new HashMap<>();
  private final int mostPages;

  public HeldPages(long mostBytes) {
    this.mostPages = pagesIn(mostBytes);
  }

  public static int pagesIn(long bytes) {
    return Math.toIntExact(bytes / RunPage.BYTES);
  }

  public void clear() {
    pages.clear();
  }

  boolean hasRoomForAny() {
    return mostPages > 0;
  }

  boolean has(IndexRun run, int number, IndexRun.Copy copy) {
    return find(run, number, copy) != null;
  }

  /** Reads a page from here, or else from the cache, and checks it. */
  void read(IndexRun run, int number, IndexRun.Copy copy, RunPage into) {
    byte[] held = find(run, number, copy);
    if (held != null) {
      System.arraycopy(held, 0, into.bytes, 0, held.length);
      into.open(run, number);
      return;
    }
    into.read(run, number);
    if (copy == IndexRun.Copy.FIRST && pages.size() < mostPages && !run.staysInMemory(number)) {
      // Not a clone: a wrong bit in the first search's copy would then mislead both.
      byte[] own = new byte[RunPage.BYTES];
      run.read((long) number * RunPage.BYTES, own, 0, own.length);
      pages.put(new Name(run, number), own);
    }
  }

  private byte @Nullable [] find(IndexRun run, int number, IndexRun.Copy copy) {
    return copy == IndexRun.Copy.FIRST || pages.isEmpty() ? null : pages.get(new Name(run, number));
  }
}
