package dev.permacode.backup;

import java.util.function.LongSupplier;

/** Is told, once, where to see how far the work has come. */
@FunctionalInterface
public interface Watcher {
  Watcher NONE = (_, _) -> {};

  void watch(LongSupplier done, long total);
}
