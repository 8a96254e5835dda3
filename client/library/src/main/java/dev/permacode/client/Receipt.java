package dev.permacode.client;

import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.values.RowTally;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.Tag;
import java.io.Serializable;
import java.util.Optional;

/** Names a {@link Contribution} to the load's writer, and says where its strings are. */
public record Receipt(@Tag(1) byte[] bytes) implements Serializable {
  static final long NOT_DELIVERED = -1;

  // In place of an attempt, once the load has committed.
  static final long ALL_IN_VERSION = -2;
  static final long NOT_ALL_IN_VERSION = -3;

  /**
   * Every piece of the run is in this attempt, at the node that this routing names. The tally is
   * there once the run has all of its rows.
   */
  record Facts(
      @Tag(1) long run,
      @Tag(2) long attempt,
      @Tag(3) long routing,
      @Tag(4) Strikes strikes,
      @Tag(5) long revision,
      @Tag(6) long rule,
      @Tag(7) Optional<RowTally> tally) {}

  static Receipt of(Facts facts) {
    return new Receipt(Codec.encode(Facts.class, facts));
  }

  boolean isAt(long attempt, long routing) {
    Facts facts = facts();
    return facts.attempt() == attempt && facts.routing() == routing;
  }

  Facts facts() {
    return Codec.decode(Facts.class, bytes);
  }
}
