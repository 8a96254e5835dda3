package dev.permacode.client;

import dev.permacode.client.load.Piece;
import dev.permacode.client.load.Waves;
import dev.permacode.client.routing.Router;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.client.values.Intake;
import dev.permacode.core.protocol.Head;
import java.util.List;

/**
 * Encodes any number of rows at one version, in bounded memory: fill streams, {@link #finish}, then
 * read their codes. A string that is not in the version gets none, and nor does an invalid one.
 */
public final class BulkEncoder implements AutoCloseable {
  private final Snapshot snapshot;
  private final Head version;
  private final Intake intake;
  private final Waves waves;
  private volatile boolean missed;

  BulkEncoder(ShardMap shardMap, Router router, Snapshot snapshot, Head version, Intake intake) {
    this.snapshot = snapshot;
    this.intake = intake;
    this.version = version;
    this.waves = new Waves(shardMap, router, shardMap.context.newSpool(), true, this::send);
  }

  private void send(List<Piece> frame) {
    waves.encode(frame, version);
    if (frame.stream().anyMatch(piece -> piece.misses() > 0)) {
      missed = true;
    }
    frame.forEach(Piece::release);
  }

  public RowStream newStream() {
    return newStream(Origin.UNNAMED);
  }

  public RowStream newStream(Origin origin) {
    return new RowStream(waves, intake, origin);
  }

  /** Encodes what is left. Every stream must have ended. */
  public void finish() {
    waves.seal();
    snapshot.surveyor.check(intake.tally());
    waves.sendLastWave(false);
    if (missed) {
      snapshot.surveyor.checkAfterMiss(intake.tally());
    }
    waves.handOutCodes();
  }

  /** Frees temporary files. Read the codes first. */
  @Override
  public void close() {
    waves.close();
  }
}
