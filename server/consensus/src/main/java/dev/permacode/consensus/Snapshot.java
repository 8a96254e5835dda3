package dev.permacode.consensus;

import dev.permacode.core.wire.Tag;

/** Describes the file that holds the state machine as it was after one entry. */
record Snapshot(
    @Tag(1) Position at,
    @Tag(2) Roster roster,
    @Tag(3) long file,
    @Tag(4) long bytes,
    @Tag(5) int checksum) {
  /** The state before the first entry, which needs no file. */
  static final Snapshot NONE = new Snapshot(Position.NONE, Roster.NONE, 0, 0, 0);
}
