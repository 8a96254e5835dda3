package dev.permacode.formats.text;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Adds up what a file's sections show, and judges it once the last of them has been read. So the
 * verdict doesn't depend on how the file was cut up.
 */
final class FileEvidence<E extends FileEvidence.Part<E>> {
  /** What some of a file's rows show. */
  interface Part<E> {
    /** The other rows may come before these or after. */
    void add(E other);

    /** Refuses the file, or lets it pass. */
    void judge();
  }

  private final BitSet unread = new BitSet();
  private @Nullable E sum;

  FileEvidence(int sections) {
    unread.set(0, sections);
  }

  /** A section that is read again adds nothing. */
  synchronized void add(int section, E part) {
    if (unread.get(section)) {
      unread.clear(section);
      if (sum == null) {
        sum = part;
      } else {
        sum.add(part);
      }
    }
    if (sum != null && unread.isEmpty()) {
      sum.judge();
      sum = null;
    }
  }
}
