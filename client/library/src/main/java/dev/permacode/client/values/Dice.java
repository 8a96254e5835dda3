package dev.permacode.client.values;

import dev.permacode.core.Digests;

/** Chance from a seed alone, so that an input gets the same verdict every time. */
final class Dice {
  private long state;

  Dice(long seed) {
    state = Digests.mix(seed);
  }

  /** From 0 up to 1. */
  double fraction() {
    return (Digests.mix(state++) >>> 11) * 0x1p-53;
  }
}
