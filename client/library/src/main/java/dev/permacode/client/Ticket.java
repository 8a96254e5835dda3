package dev.permacode.client;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.values.Reading;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.Tag;
import java.io.Serializable;

/** How a load stands, as its writer tells its {@link Crew}. It holds no secret. */
public record Ticket(byte[] bytes) implements Serializable {
  private record Facts(
      @Tag(1) String dictionary, @Tag(2) LoadState state, @Tag(3) Reading reading) {}

  static Ticket of(DictionarySpec spec, LoadState state, Reading reading) {
    return new Ticket(Codec.encode(Facts.class, new Facts(spec.identity(), state, reading)));
  }

  /** Whether the load has committed. A contribution then adds nothing, and only checks. */
  public boolean isCommitted() {
    return Codec.decode(Facts.class, bytes).state() instanceof LoadState.Committed;
  }

  Reading reading() {
    return Codec.decode(Facts.class, bytes).reading();
  }

  boolean isFor(DictionarySpec spec) {
    return Codec.decode(Facts.class, bytes).dictionary().equals(spec.identity());
  }

  LoadState state(DictionarySpec spec) {
    if (!isFor(spec)) {
      throw PermacodeException.invalid("The ticket is not for a load of '" + spec.name() + "'.");
    }
    return Codec.decode(Facts.class, bytes).state();
  }
}
