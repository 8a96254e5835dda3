package dev.permacode.client.load;

import dev.permacode.client.routing.Router;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The road from rows to codes that loads and bulk encoders share. Rows gather until half of the
 * memory is full; that wave is then deduplicated and sent, while the streams wait (R12).
 */
public final class Waves implements AutoCloseable {
  private static final int SHAPE_SAMPLES = 1024;
  private static final long LARGE_BYTES = 64 << 20;
  private static final long MAX_WAVE_BYTES = 8L << 30;

  /** A nominal size, for cutting frames of pieces whose strings may be on disk. */
  private static final int BYTES_PER_STRING = 48;

  /** What a piece takes on the heap besides its strings and codes. */
  private static final int BYTES_PER_PIECE = 256;

  public final Spool spool;
  volatile Runnable beforeLargeFirstWave = () -> {};
  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final Router router;
  private final Frames frames;
  private final boolean wantCodes;
  private final Consumer<List<Piece>> send;
  private final Geometry geometry;
  private final long waveBytes;
  private final int[] nextNumbers;
  private final Lanes lanes;

  /** The shards that need a piece which says that it is the run's last (R5). */
  private final BitSet toClose = new BitSet();

  /** A stream holds one while it adds rows, and whoever sends a wave holds all. */
  private final Permits filling;

  private final List<Wave> waves = new ArrayList<>();
  private @Nullable Shapes shapes;
  private long roomForPieces;
  private int openStreams;
  private long rows;
  private long nulls;
  private boolean finished;
  private volatile @Nullable RuntimeException failure;

  public Waves(
      ShardMap shardMap,
      Router router,
      Spool spool,
      boolean wantCodes,
      Consumer<List<Piece>> send) {
    long memory = shardMap.context.options().memoryBytes();
    int shards = shardMap.spec.shards();
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.router = router;
    this.frames = new Frames(shardMap.context, router);
    this.wantCodes = wantCodes;
    this.send = send;
    this.spool = spool;
    this.waveBytes = Math.max(1, Math.min(MAX_WAVE_BYTES, memory / 2));
    this.geometry = Geometry.of(shardMap.hash, shards, waveBytes, scheduler.parallelism());
    this.lanes = new Lanes(geometry, scheduler.parallelism(), waveBytes);
    this.roomForPieces = memory / 16 / BYTES_PER_PIECE;
    this.nextNumbers = new int[shards];
    toClose.set(0, shards);
    this.filling = new Permits(scheduler, scheduler.parallelism());
  }

  public synchronized void streamOpened() {
    if (finished) {
      throw new IllegalStateException("No rows can be added any more.");
    }
    openStreams++;
  }

  public synchronized void streamEnded(long streamRows, long streamNulls) {
    openStreams--;
    rows += streamRows;
    nulls += streamNulls;
  }

  public synchronized long rows() {
    return rows;
  }

  public synchronized long nulls() {
    return nulls;
  }

  /**
   * One table for the whole run, learnt from its first rows, so that equal strings have equal keys.
   */
  private synchronized Shapes shapesLike(Strings firstRows) {
    if (shapes == null) {
      shapes = Shapes.learn(firstRows, SHAPE_SAMPLES);
    }
    return shapes;
  }

  /** Adds rows to the end of a stream's chunks. Waits while memory is full. */
  public void add(Strings batch, Deque<Chunk> chunks) {
    try {
      for (int row = 0; row < batch.count(); ) {
        int from = row;
        row = filling.call(() -> addSome(batch, from, chunks));
        if (lanes.isFull()) {
          sendWaveIf(lanes::isFull);
        }
      }
    } catch (RuntimeException e) {
      // If the wait was interrupted these rows are gone, so the rest must not commit either.
      failure = e;
      throw e;
    }
  }

  private int addSome(Strings batch, int from, Deque<Chunk> chunks) {
    if (failure != null) {
      throw failure;
    }
    try {
      return lanes.add(batch, from, shapesLike(batch), chunks);
    } catch (RuntimeException | Error e) {
      failure = rowsLost();
      throw e;
    }
  }

  private static PermacodeException rowsLost() {
    return PermacodeException.unavailable(
        "Some rows were lost when a stream failed. Start again with all of them.");
  }

  /** Makes the streams fail, so that they read no more in vain. */
  public void fail(RuntimeException cause) {
    failure = cause;
  }

  /**
   * Takes no more rows. A stream that has not ended would be silently cut short, so it is refused.
   */
  public synchronized void seal() {
    if (openStreams > 0 || finished) {
      throw new IllegalStateException(
          finished ? "This is finished already." : "A stream has not been ended.");
    }
    finished = true;
  }

  /** Sends the rows that have gathered, without waiting for more. */
  public void sendEarly() {
    sendWaveIf(() -> lanes.bytes() > 0);
  }

  private void sendWaveIf(BooleanSupplier isDue) {
    filling.run(
        Long.MAX_VALUE,
        () -> {
          if (isDue.getAsBoolean()) {
            sendWave(false);
          }
        });
  }

  /** Once it is sealed: returns the shards that have any string, and sends no others a piece. */
  public BitSet keepToTouchedShards() {
    for (int shard = 0; shard < nextNumbers.length; shard++) {
      toClose.set(shard, nextNumbers[shard] > 0 || lanes.touches(shard));
    }
    return (BitSet) toClose.clone();
  }

  public void sendLastWave(boolean markLast) {
    filling.run(
        Long.MAX_VALUE,
        () -> {
          // Counted apart, so that no kind of failure in a stream can leave a load short of rows.
          if (failure == null && lanes.rows() != rows()) {
            failure = rowsLost();
          }
          sendWave(markLast);
        });
  }

  private void sendWave(boolean markLast) {
    if (failure != null) {
      throw failure;
    }
    long bytes = lanes.bytes();
    List<Lane> filled = lanes.take();
    try {
      if (waves.isEmpty() && bytes >= Math.min(LARGE_BYTES, waveBytes / 2)) {
        beforeLargeFirstWave.run();
      }
      Cutter cutter =
          new Cutter(
              scheduler,
              geometry,
              shapesLike(new Strings()),
              filled,
              nextNumbers,
              markLast ? Optional.of(toClose) : Optional.empty());
      List<Piece> pieces = Collections.synchronizedList(new ArrayList<>());
      frames.forEach(
          cutter.groups(),
          Cutter.Group::bytes,
          groups -> {
            List<Piece> frame = cutter.cut(groups);
            send.accept(frame);
            pieces.addAll(frame);
          });
      WayBack wayBack = wantCodes ? cutter.keepWayBack(spool) : null;
      if (!wantCodes) {
        cutter.giveBackAll();
      }
      roomForPieces -= pieces.size();
      waves.add(
          roomForPieces >= 0 || isFinished()
              ? new Wave(pieces, List.of(), wayBack)
              : new Wave(List.of(), Shelf.of(pieces, spool), wayBack));
    } catch (RuntimeException e) {
      // Half a wave can't be sent again, so nothing more may be.
      failure = e;
      throw e;
    } catch (Error e) {
      failure = rowsLost();
      throw e;
    }
  }

  private synchronized boolean isFinished() {
    return finished;
  }

  /** Hands over every piece, as many at a time as fit. Returns whether the work said so of any. */
  boolean visitPieces(Predicate<List<Piece>> work) {
    AtomicBoolean any =
        new AtomicBoolean(
            work.test(waves.stream().flatMap(wave -> wave.pieces().stream()).toList()));
    for (Wave wave : waves) {
      wave.shelves()
          .forEach(shelf -> shelf.lend(some -> any.compareAndSet(false, work.test(some))));
    }
    return any.get();
  }

  /** Sends pieces that were made before, in frames. */
  void resend(List<Piece> pieces, Consumer<List<Piece>> sender) {
    frames.forEach(
        pieces,
        piece -> Math.max(piece.packedBytes(), (long) piece.count() * BYTES_PER_STRING),
        sender);
  }

  /** Gets the pieces' codes by their strings. */
  public void encode(List<Piece> frame, Head version) {
    router.deliver(
        frame,
        pieces ->
            new Router.Shipment<>(
                new NodeRequest.Encode(
                    shardMap.spec.id(), version, pieces.stream().map(Piece::strings).toList()),
                (blocks, route) -> {
                  for (int i = 0; i < pieces.size(); i++) {
                    pieces.get(i).answered(blocks.get(i), spool);
                  }
                  return List.of();
                }));
  }

  public void handOutCodes() {
    // A wave gives its pages away as it goes, so none may be asked twice.
    List<Wave> all = List.copyOf(waves);
    waves.clear();
    for (int i = 0; i < all.size(); i++) {
      all.get(i).handOutCodes(scheduler, spool, i == all.size() - 1);
    }
  }

  @Override
  public void close() {
    spool.close();
  }
}
