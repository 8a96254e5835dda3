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
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The road from rows to codes that loads and bulk encoders share. Rows gather until half of the
 * memory is full; that wave is then deduplicated and sent, while the streams wait (R12).
 */
public final class Waves implements AutoCloseable {
  private static final int MIN_PARTITIONS = 2048;
  private static final int SHAPE_SAMPLES = 1024;
  private static final int MAX_CHUNK_BYTES = 6 << 20;
  private static final long LARGE_BYTES = 64 << 20;
  private static final long MAX_WAVE_BYTES = 8L << 30;

  /** A nominal size, for cutting frames of pieces whose strings may be on disk. */
  private static final int BYTES_PER_STRING = 48;

  /** What a piece takes on the heap besides its strings and codes. */
  private static final int BYTES_PER_PIECE = 256;

  final Spool spool;
  volatile Runnable beforeLargeFirstWave = () -> {};
  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final Router router;
  private final Frames frames;
  private final boolean wantCodes;
  private final Consumer<List<Piece>> send;
  private final int partitions;
  private final int chunkBytes;
  private final long waveBytes;
  private final int[] nextNumbers;
  private final Permits filling;
  private final Permits building;
  private final Queue<ChunkBuilder> idleBuilders = new ConcurrentLinkedQueue<>();
  private final List<Wave> waves = new ArrayList<>();
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<Chunk.Contents> contents = new ArrayList<>();

  /** Soft, since no budget counts them (R12). */
  private final List<SoftReference<byte[]>> spareKeys = new ArrayList<>();

  private @Nullable Shapes shapes;
  private long bytes;
  private long roomForPieces;
  private int openStreams;
  private int buildersKept;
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
    this.waveBytes = Math.min(MAX_WAVE_BYTES, memory / 2);
    this.chunkBytes =
        (int) Math.max(1, Math.min(MAX_CHUNK_BYTES, memory / 32 / scheduler.parallelism()));
    int wanted = (int) Math.max(1, Math.min(MIN_PARTITIONS, waveBytes >> 18));
    this.partitions = (wanted + shards - 1) / shards * shards;
    this.roomForPieces = memory / 16 / BYTES_PER_PIECE;
    this.nextNumbers = new int[shards];
    this.filling = new Permits(scheduler, 1);
    this.building = new Permits(scheduler, scheduler.parallelism());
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

  /** Whether a stream may keep a builder between its batches. The budget has one for each core. */
  public synchronized boolean reserveBuilder() {
    if (buildersKept >= Math.max(2, scheduler.parallelism())) {
      return false;
    }
    buildersKept++;
    return true;
  }

  public synchronized void releaseBuilder() {
    buildersKept--;
  }

  /** For the other streams, which take turns with as many builders again. */
  public void buildInTurn(Runnable work) {
    building.run(work);
  }

  public ChunkBuilder borrowBuilder(Strings firstRows) {
    ChunkBuilder idle = idleBuilders.poll();
    int maxRows = Math.min(Chunk.MAX_ROWS, 1 + chunkBytes / 32);
    return idle != null
        ? idle
        : new ChunkBuilder(
            shardMap.hash,
            shapesLike(firstRows),
            shardMap.spec.shards(),
            partitions,
            maxRows,
            chunkBytes);
  }

  public void returnBuilder(ChunkBuilder builder) {
    idleBuilders.add(builder);
  }

  public Chunk add(Chunk.Contents added) {
    Chunk chunk = new Chunk(added.slotOfRow().length);
    try {
      filling.run(
          () -> {
            chunks.add(chunk);
            contents.add(added);
            bytes += added.bytes();
            if (bytes >= waveBytes || failure != null) {
              sendWave(false);
            }
          });
    } catch (RuntimeException e) {
      // If the wait was interrupted these rows are gone, so the rest must not commit either.
      failure = e;
      throw e;
    }
    return chunk;
  }

  /** Makes the streams fail, so that they read no more than a chunk in vain. */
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
    idleBuilders.clear();
  }

  /** Sends the rows that have gathered, without waiting for more. */
  public void sendEarly() {
    filling.run(
        () -> {
          if (!chunks.isEmpty()) {
            sendWave(false);
          }
        });
  }

  public void sendLastWave(boolean markLast) {
    filling.run(
        () -> {
          if (failure == null && rowsHeld() != rows()) {
            failure =
                PermacodeException.unavailable(
                    "Some rows were lost when a stream failed. Start again with all of them.");
          }
          sendWave(markLast);
        });
  }

  /** Counted afresh, so that no kind of failure in a stream can leave a load short of rows. */
  private long rowsHeld() {
    return Stream.concat(waves.stream().flatMap(wave -> wave.chunks().stream()), chunks.stream())
        .mapToLong(Chunk::rows)
        .sum();
  }

  private void sendWave(boolean markLast) {
    if (failure != null) {
      throw failure;
    }
    try {
      if (waves.isEmpty() && bytes >= Math.min(LARGE_BYTES, waveBytes / 2)) {
        beforeLargeFirstWave.run();
      }
      // A copy: after an interrupt other threads go on cutting, and must not find the wave empty.
      WaveCutter cutter =
          new WaveCutter(
              scheduler,
              shardMap.hash,
              shapesLike(new Strings()),
              List.copyOf(contents),
              partitions,
              nextNumbers,
              markLast);
      List<Piece> pieces = Collections.synchronizedList(new ArrayList<>());
      frames.forEach(
          cutter.groups(),
          WaveCutter.Group::bytes,
          groups -> {
            List<Piece> frame = cutter.cut(groups);
            send.accept(frame);
            pieces.addAll(frame);
          });
      if (wantCodes) {
        scheduler.parallel(chunks.size(), i -> chunks.get(i).keepPositions(contents.get(i), spool));
        keepSpareKeys(cutter.distinct());
      }
      roomForPieces -= pieces.size();
      waves.add(
          roomForPieces >= 0 || isFinished()
              ? new Wave(List.copyOf(chunks), pieces, List.of(), cutter.distinct())
              : new Wave(
                  List.copyOf(chunks), List.of(), Shelf.of(pieces, spool), cutter.distinct()));
    } catch (RuntimeException e) {
      // Half a wave can't be sent again, so nothing more may be.
      failure = e;
      throw e;
    } finally {
      chunks.clear();
      contents.clear();
      bytes = 0;
    }
  }

  /** About as much of the last wave's memory as its codes will take. */
  private void keepSpareKeys(int distinct) {
    long wanted = isFinished() ? 12L * distinct : 0;
    for (int i = 0; i < contents.size() && wanted > 0; i++) {
      byte[] keys = contents.get(i).keys().bytes();
      spareKeys.add(new SoftReference<>(keys));
      wanted -= keys.length;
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
            new Router.Errand<>(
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
    List<byte[]> spare = spareKeys.stream().flatMap(keys -> Stream.ofNullable(keys.get())).toList();
    for (int i = 0; wantCodes && i < waves.size(); i++) {
      waves.get(i).handOutCodes(scheduler, spool, spare, i == waves.size() - 1);
    }
    spareKeys.clear();
    waves.clear();
  }

  @Override
  public void close() {
    spool.close();
  }
}
