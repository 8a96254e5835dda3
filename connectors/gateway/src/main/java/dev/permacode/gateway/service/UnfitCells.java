package dev.permacode.gateway.service;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;

/**
 * One call's cells that no value can be: those that are too long, or have half of a surrogate pair.
 * They never reach the dictionary's rule, so a call that wants nulls for invalid ids gets them
 * here.
 */
public final class UnfitCells {
  private final boolean areNulls;
  private long count;

  public UnfitCells(boolean areNulls) {
    this.areNulls = areNulls;
  }

  /** Returns false if it has added a null, since {@code adding} refused its cell. */
  public boolean tryAdding(Runnable adding, Strings into) {
    try {
      adding.run();
      return true;
    } catch (PermacodeException unfit) {
      if (!areNulls) {
        throw unfit;
      }
      into.addNull();
      return false;
    }
  }

  public void countRow() {
    count++;
  }

  /** They are part of the answer's invalid rows. */
  public long rows() {
    return count;
  }
}
