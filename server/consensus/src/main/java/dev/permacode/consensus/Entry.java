package dev.permacode.consensus;

import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.Optional;

/** A command for the state machine, unless that is empty; and the voters from here on, if given. */
record Entry(@Tag(1) long term, @Tag(2) byte[] command, @Tag(3) Optional<Roster> roster) {
  static Entry of(long term, byte[] command) {
    return new Entry(term, command, Optional.empty());
  }

  static Entry of(long term, Roster roster) {
    return new Entry(term, new byte[0], Optional.of(roster));
  }

  /** About what it takes, in memory or in a message. */
  long bytes() {
    return command.length + 64L;
  }

  /** The first entries, up to about this many bytes, and at least one if there are any. */
  static List<Entry> batch(List<Entry> entries, long bytes) {
    int count = 0;
    for (long left = bytes; count < entries.size() && left > 0; count++) {
      left -= entries.get(count).bytes();
    }
    return List.copyOf(entries.subList(0, count));
  }
}
