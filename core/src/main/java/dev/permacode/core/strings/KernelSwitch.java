package dev.permacode.core.strings;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The process's {@link Kernels}. They take seconds of a core to compile and are very slow before,
 * so a process prepares them only once it has shown itself busy, and takes them when they are
 * ready.
 */
public final class KernelSwitch {
  /** Fewer strings don't pay for setting a kernel up. */
  static final int LEAST_STRINGS = 128;

  private static final AtomicLong STRINGS_TO_GO = new AtomicLong();
  private static volatile Runnable whenBusy = () -> {};
  private static volatile @Nullable Kernels current;

  private KernelSwitch() {}

  public static @Nullable Kernels current() {
    return current;
  }

  public static void use(@Nullable Kernels kernels) {
    current = kernels;
  }

  /** Runs a short action once this process has hashed, packed or unpacked so many strings. */
  public static void after(long strings, Runnable action) {
    whenBusy = action;
    STRINGS_TO_GO.set(strings);
  }

  /** The kernels, if there are any and they pay for so many strings. */
  static @Nullable Kernels forStrings(int count) {
    if (count < LEAST_STRINGS) {
      return null;
    }
    long toGo = STRINGS_TO_GO.get() > 0 ? STRINGS_TO_GO.getAndAdd(-count) : 0;
    if (toGo > 0 && toGo <= count) {
      whenBusy.run();
    }
    return current;
  }
}
