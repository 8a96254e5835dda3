package dev.permacode.simulator.world;

/** Unwinds a fiber whose process died in the middle of a step. */
final class Killed extends Error {
  private static final long serialVersionUID = 1L;

  Killed() {
    super(null, null, false, false);
  }
}
