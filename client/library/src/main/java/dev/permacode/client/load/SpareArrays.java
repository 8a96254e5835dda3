package dev.permacode.client.load;

import dev.permacode.core.strings.Slots;
import java.lang.ref.SoftReference;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Arrays that one wave leaves to the next, and one run to the next: new memory is slow to touch,
 * and the collector would copy it. They are held softly, since no budget counts them (R12).
 *
 * <p>A page comes back only when its last user has ended well. After a failure some thread may
 * still have it, so it is left to the collector.
 */
final class SpareArrays<T> {
  /** Smaller pages are for runs with little memory, and are not kept. */
  static final int MOST_BITS = 15;

  /** Of the size for slots. Codes use two thirds of each. */
  static final SpareArrays<long[]> LONGS =
      new SpareArrays<>(Slots.WORDS << (MOST_BITS - 1), long[]::new);

  static final SpareArrays<int[]> INTS = new SpareArrays<>(1 << MOST_BITS, int[]::new);
  static final SpareArrays<byte[]> BYTES = new SpareArrays<>(Long.BYTES << MOST_BITS, byte[]::new);

  private final Deque<SoftReference<T>> idle = new ArrayDeque<>();
  private final int keptLength;
  private final IntFunction<T> maker;

  private SpareArrays(int keptLength, IntFunction<T> maker) {
    this.keptLength = keptLength;
    this.maker = maker;
  }

  /** It may be longer, and its content is unknown. */
  T take(int length) {
    T page = length <= keptLength && length > keptLength / 2 ? poll() : null;
    return page != null ? page : maker.apply(length);
  }

  private synchronized @Nullable T poll() {
    T page = null;
    while (page == null && !idle.isEmpty()) {
      page = idle.pop().get();
    }
    return page;
  }

  synchronized void giveBack(Iterable<T> pages) {
    for (T page : pages) {
      if (Array.getLength(page) == keptLength) {
        idle.push(new SoftReference<>(page));
      }
    }
  }
}
