package dev.permacode.server.witness;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.records.WitnessEntry.Reached;
import java.util.Set;

/**
 * The witness's folder of takeovers. Its empty files say that a former owner of a dictionary can't
 * show what a later one erases. Each names the former owner's turn, and so ends with its next
 * resume.
 */
public final class TakeoverFiles {
  /** The names that the folder had throughout one call. */
  public record Listing(Set<String> names) {
    /** Whether the owner decodes only by the witness, for as long as that standby is there. */
    public boolean hasAcknowledged(Reached owner, Reached standby) {
      return names.contains(acknowledgement(owner, standby));
    }

    /** By an operator's word. */
    public boolean isStopped(Reached owner) {
      return names.contains(stop(owner));
    }
  }

  private final WitnessStore witness;
  private final WitnessStore folder;

  TakeoverFiles(WitnessStore witness) {
    this.witness = witness;
    this.folder = witness.inside("takeovers");
  }

  private static String acknowledgement(Reached owner, Reached standby) {
    return "%016x-%016x.acknowledged"
        .formatted(
            owner.origin(), Digests.fold(owner.dictionary(), owner.turn(), standby.dictionary()));
  }

  private static String stop(Reached owner) {
    return "%016x-%016x.stopped"
        .formatted(owner.origin(), Digests.fold(owner.dictionary(), owner.turn()));
  }

  public Listing list() {
    return new Listing(folder.names());
  }

  public void acknowledge(Reached owner, Reached standby) {
    create(acknowledgement(owner, standby));
  }

  public void markStopped(Reached owner) {
    create(stop(owner));
  }

  private void create(String name) {
    // A file must not make the folder of a witness that has gone, which would pass for a new one.
    if (!witness.exists()) {
      throw PermacodeException.unavailable("The witness " + witness + " is not there.");
    }
    folder.create(name, new byte[0]);
  }
}
