package dev.permacode.simulator.checks;

import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;

/** Promise 4. A snapshot is all of its version and nothing later, and "latest" is never stale. */
public final class PinnedReads extends Check {
  PinnedReads(Cluster cluster, Ledger ledger) {
    super(cluster, ledger);
  }

  /** {@code atLeast} is the version that was asked for, or was the newest when it was asked. */
  public void checkSnapshot(Snapshot snapshot, long atLeast) {
    long version = snapshot.version();
    require(
        version >= atLeast && version <= ledger.latest() && snapshot.size() == ledger.size(version),
        () ->
            "a reader got version %d of size %d when it was owed version %d"
                .formatted(version, snapshot.size(), atLeast));
  }

  public void checkDecoded(Snapshot snapshot, Codes codes, Strings values) {
    require(values.count() == codes.count(), () -> "decoding changed the number of rows");
    for (int each = 0; each < codes.count(); each++) {
      int row = each;
      require(
          codes.has(row)
              ? codes.get(row) <= snapshot.size()
                  && ledger.mayDecode(codes.get(row), snapshot.version(), values.text(row))
              : values.isNull(row),
          () ->
              "code %d decoded to '%.40s' in version %d"
                  .formatted(codes.array()[row], values.text(row), snapshot.version()));
    }
  }

  /** The read must be refused if, and only if, it asks for something outside its version. */
  public void checkMissing(boolean outside, Runnable read) {
    try {
      read.run();
    } catch (PermacodeException e) {
      if (e.kind() != PermacodeException.Kind.MISSING) {
        throw e;
      }
      require(outside, () -> "nothing was missing, yet: " + e.getMessage());
      return;
    }
    require(!outside, () -> "a read of something outside its version was answered");
  }
}
