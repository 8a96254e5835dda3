package dev.permacode.storage.index;

import java.util.HashMap;
import java.util.Map;

/**
 * The pages of runs that a search has had from the disk, so that its second search need not read
 * them again. Like the cache it vouches for no byte (R4). Not thread-safe.
 */
public final class HeldPages {
  private record Name(Run run, int number) {}

  private final Map<Name, byte[]> pages = new HashMap<>();
  private final long mostPages;

  public HeldPages(long mostBytes) {
    this.mostPages = mostBytes / RunPage.BYTES;
  }

  public void clear() {
    pages.clear();
  }

  boolean hasRoomForAny() {
    return mostPages > 0;
  }

  boolean has(Run run, int number) {
    return !pages.isEmpty() && pages.containsKey(new Name(run, number));
  }

  /** Reads a page from here, or else from the cache, and checks it. */
  void read(Run run, int number, RunPage into) {
    byte[] held = pages.isEmpty() ? null : pages.get(new Name(run, number));
    if (held != null) {
      System.arraycopy(held, 0, into.bytes, 0, held.length);
      into.open(run, number);
      return;
    }
    into.read(run, number);
    if (pages.size() < mostPages && !run.staysInMemory(number)) {
      pages.put(new Name(run, number), into.bytes.clone());
    }
  }
}
