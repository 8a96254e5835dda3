package dev.permacode.spark;

import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.spark.plan.Provenance;

/** The same codes, with the mark of the version that the user says they are of. */
record Vouching(Target target, Mark mark) implements MarkedCodes {
  /** The user's word settles caveats, but not what the marks disprove. */
  @Override
  public Inspection inspect(Provenance column) {
    Evidence evidence = Evidence.of(column);
    evidence.checkMixesWith(mark, target.name());
    return new Inspection(this, evidence.files());
  }

  @Override
  public Worker start(int partition) {
    Snapshot snapshot = target.snapshotForTask(mark);
    return window ->
        Encoding.cells(Decoding.nextCodes(window, /* isOfPairs= */ false, snapshot, partition));
  }

  @Override
  public String toString() {
    return "vouch at version %d of %s".formatted(mark.version(), target.name());
  }
}
