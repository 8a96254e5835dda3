package dev.permacode.formats.parquet;

import java.lang.ref.SoftReference;
import java.util.function.Supplier;

/** Hands something that is dear to make on to its next user, unless the memory is needed first. */
final class Spare<T> {
  private final SoftReference<T> kept;
  private final Supplier<T> another;

  Spare(T made, Supplier<T> another) {
    this.kept = new SoftReference<>(made);
    this.another = another;
  }

  /** The caller may change it, since no other gets the same one. */
  synchronized T take() {
    T made = kept.get();
    kept.clear();
    return made != null ? made : another.get();
  }
}
