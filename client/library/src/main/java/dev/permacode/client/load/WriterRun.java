package dev.permacode.client.load;

import dev.permacode.client.routing.Router;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.values.RowTally;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One run's dealings with the replicas. It keeps its strings until the commit, so it can send them
 * again wherever a node fails.
 */
public final class WriterRun {
  public final long id;
  public final Waves waves;

  private final ShardMap shardMap;
  private final Router router;
  private volatile Head base;
  private final LongSupplier openAttempt;
  private final boolean wantCodes;
  private final boolean committedBefore;
  private volatile Optional<Head> committedMeanwhile = Optional.empty();
  private final LongAdder framesSent = new LongAdder();
  private final LongAdder lookedUp = new LongAdder();
  private final LongAdder known = new LongAdder();

  /**
   * The start of a run.
   *
   * @param base the version that all of its strings are checked against, in every attempt (R6)
   * @param committedBefore whether that is the load's own version, so that it can only encode
   */
  public record Start(long id, Head base, boolean committedBefore, boolean wantCodes) {}

  public WriterRun(
      ShardMap shardMap, Router router, Spool spool, Start start, LongSupplier openAttempt) {
    this.shardMap = shardMap;
    this.router = router;
    this.id = start.id();
    this.base = start.base();
    this.committedBefore = start.committedBefore();
    this.wantCodes = start.wantCodes();
    this.openAttempt = openAttempt;
    this.waves = new Waves(shardMap, router, spool, wantCodes, this::send);
  }

  /** Lets a large run choose a later base, just before it sends its first piece. */
  public void chooseBaseIfLarge(Supplier<Head> choice) {
    waves.beforeLargeFirstWave = () -> base = choice.get();
  }

  private void send(List<Piece> frame) {
    if (committedBefore) {
      waves.encode(frame, base);
      frame.forEach(Piece::release);
    } else {
      committedMeanwhile.ifPresentOrElse(
          version -> waves.encode(frame, version), () -> offer(frame));
      frame.forEach(piece -> piece.retain(waves.spool));
    }
    for (Piece piece : frame) {
      lookedUp.add(piece.count());
      known.add(piece.count() - piece.misses());
    }
    framesSent.increment();
  }

  /** Once the last wave is sent: the tally of its rows, with how many strings were known. */
  public RowTally withLookups(RowTally rows) {
    return rows.withLookups(lookedUp.sum(), known.sum());
  }

  public long framesSent() {
    return framesSent.sum();
  }

  /** The load has committed as this version, so what has yet to be sent can't be offered. */
  public void onlyLookUpIn(Head version) {
    committedMeanwhile = Optional.of(version);
  }

  private void offer(List<Piece> frame) {
    router.deliver(
        frame,
        pieces -> {
          long attempt = openAttempt.getAsLong();
          return new Router.Shipment<>(
              new NodeRequest.Offer(
                  shardMap.spec.id(),
                  attempt,
                  id,
                  base,
                  pieces.stream().map(piece -> Misses.of(piece, shardMap)).toList()),
              (blocks, route) -> {
                for (int i = 0; i < pieces.size(); i++) {
                  pieces
                      .get(i)
                      .offered(blocks.get(i), new Piece.Delivery(attempt, route), waves.spool);
                }
                return List.of();
              });
        });
  }

  /** Sends the pieces that are not where this routing wants them. Returns whether any were. */
  public boolean resendAstray(long attempt, Routing routing) {
    return waves.visitPieces(pieces -> resendAstray(pieces, attempt, routing));
  }

  private boolean resendAstray(List<Piece> pieces, long attempt, Routing routing) {
    List<Piece> astray = pieces.stream().filter(p -> !isDelivered(p, attempt, routing)).toList();
    if (!astray.isEmpty()) {
      waves.resend(astray, this::offer);
    }
    return !astray.isEmpty();
  }

  private static boolean isDelivered(Piece piece, long attempt, Routing routing) {
    int server = routing.serverOf(piece.shard());
    return piece.isAt(new Piece.Delivery(attempt, Router.Route.to(server, routing)));
  }

  /**
   * By position where the node that staged them can tell, and otherwise by string (R5). Returns
   * false, and gives no row a code, if a string is not in the version.
   */
  public boolean fetchCodes(LoadState.Committed load) {
    if (!isAllIn(load)) {
      return false;
    }
    waves.handOutCodes();
    return true;
  }

  /** Whether the version has every string. It gets their codes, and hands none out. */
  public boolean isAllIn(LoadState.Committed load) {
    // Its hits are from the base, which the cluster may have lost before another run committed.
    if (!load.lineage().contains(base)) {
      throw base.notInThisHistory();
    }
    router.grid.expectLightWork();
    return (load.includes(id) && !wantCodes)
        || !waves.visitPieces(pieces -> lacksCodes(pieces, load));
  }

  private boolean lacksCodes(List<Piece> pieces, LoadState.Committed load) {
    Head version = load.version().head();
    if (load.includes(id)) {
      waves.resend(withMisses(pieces), frame -> resolve(frame, load.attempt(), version));
    }
    if (!committedBefore) {
      waves.resend(withMisses(pieces), frame -> waves.encode(frame, version));
    }
    return !withMisses(pieces).isEmpty();
  }

  private static List<Piece> withMisses(List<Piece> pieces) {
    return pieces.stream().filter(piece -> piece.misses() > 0).toList();
  }

  private void resolve(List<Piece> frame, long attempt, Head version) {
    router.deliver(
        frame,
        pieces ->
            new Router.Shipment<>(
                new NodeRequest.Resolve(
                    shardMap.spec.id(),
                    attempt,
                    id,
                    version,
                    pieces.stream().mapToInt(Piece::shard).toArray(),
                    pieces.stream().mapToInt(Piece::number).toArray()),
                (blocks, route) -> {
                  for (int i = 0; i < pieces.size(); i++) {
                    pieces.get(i).resolved(blocks.get(i), waves.spool);
                  }
                  return List.of();
                }));
  }
}
