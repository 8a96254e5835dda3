package dev.permacode.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Cuts a list that grows with a dictionary's age into pieces that fit a file or a request. */
public final class ListPieces {
  private ListPieces() {}

  /** In order. Only a batch of one item weighs more than {@code most}. */
  public static <T> List<List<T>> of(List<T> items, ToLongFunction<T> weight, long most) {
    List<List<T>> batches = new ArrayList<>();
    long room = -1;
    for (T item : items) {
      long needed = weight.applyAsLong(item);
      if (needed > room) {
        batches.add(new ArrayList<>());
        room = most;
      }
      batches.getLast().add(item);
      room -= needed;
    }
    return batches;
  }
}
