package dev.permacode.client;

import dev.permacode.client.load.Chunk;
import dev.permacode.client.load.Waves;
import dev.permacode.client.values.Intake;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rows that go into a load or a bulk encoder in order, and whose codes come back in that order.
 * Each stream is for one thread at a time; use one for each file, and fill many at once.
 */
public final class RowStream {
  private static final int CODES_PER_BATCH = 4096;
  private static final int MAX_GATHERED_BYTES = 1 << 20;

  private final Waves waves;
  private final Runnable onBatch;
  private final UnaryOperator<PermacodeException> unreadCodes;
  private final Intake.Source source;

  /** Null unless the rows are UUIDs, and their codes will be of a later version than read them. */
  private final @Nullable DoubtedRows doubted;

  private final Deque<Chunk> chunks = new ArrayDeque<>();

  /** Small batches wait here: shapes are learnt from the first rows, and those must be enough. */
  private Strings gathered = new Strings();

  private long[] lastCodes = new long[0];
  private long rows;
  private long nulls;
  private long codesRead;
  private boolean ended;

  RowStream(Waves waves, Intake intake, Origin origin) {
    this(waves, intake, origin, () -> {}, UnaryOperator.identity(), null);
  }

  RowStream(
      Waves waves,
      Intake intake,
      Origin origin,
      Runnable onBatch,
      UnaryOperator<PermacodeException> unreadCodes,
      @Nullable DoubtedRows doubted) {
    this.doubted = doubted;
    this.waves = waves;
    this.onBatch = onBatch;
    this.unreadCodes = unreadCodes;
    waves.streamOpened();
    this.source = intake.open(origin);
  }

  /** Applies the dictionary's rule to the rows, and copies them. Waits while memory is full. */
  public void add(Strings cells) {
    if (ended) {
      throw new IllegalStateException("The stream has ended.");
    }
    long before = rows;
    rows += cells.count();
    onBatch.run();
    Strings batch =
        source.read(
            cells,
            row -> {
              if (doubted != null) {
                doubted.noteInvalid(before, cells, row);
              }
            });
    nulls += batch.nullCount();
    if (gathered.count() == 0 && batch.count() >= Strings.STRIDE) {
      waves.add(batch, chunks);
      return;
    }
    gathered.addAll(batch, 0, batch.count());
    if (gathered.count() >= Strings.STRIDE || gathered.totalBytes() >= MAX_GATHERED_BYTES) {
      waves.add(gathered, chunks);
      gathered.clear();
    }
  }

  /** Says that there are no more rows. */
  public void end() {
    waves.add(gathered, chunks);
    gathered = new Strings();
    if (doubted != null) {
      doubted.closePage();
    }
    if (!chunks.isEmpty()) {
      chunks.getLast().endStream();
    }
    if (!ended) {
      ended = true;
      source.end();
      waves.streamEnded(rows, nulls());
    }
  }

  public long rows() {
    return rows;
  }

  /** The rows that are null, or stand for a null. */
  public long nulls() {
    return nulls - invalid();
  }

  /**
   * The rows that are not of the dictionary's kind. Like the nulls, they get no code, except for 16
   * bytes whose UUID was added while they were being loaded.
   */
  public long invalid() {
    return source.invalid();
  }

  /**
   * Once an encoder has finished, and before any codes are read: the index of the first row whose
   * string is not in the version. A null is no miss.
   */
  public OptionalLong firstMiss() {
    long earlier = 0;
    for (Chunk chunk : chunks) {
      if (chunk.firstMiss().isPresent()) {
        return OptionalLong.of(earlier + chunk.firstMiss().getAsInt());
      }
      earlier += chunk.rows();
    }
    return OptionalLong.empty();
  }

  /** After the commit: the codes of the next rows, or null when all have been read. */
  public @Nullable Codes nextCodes() {
    Codes codes = borrowNextCodes();
    lastCodes = new long[0];
    return codes;
  }

  /** Like {@link #nextCodes()}, but the next call overwrites the codes, which spares an array. */
  public @Nullable Codes borrowNextCodes() {
    return readAtMost(CODES_PER_BATCH);
  }

  /** After the commit: the codes of exactly so many of the next rows, in an array of their own. */
  public Codes nextCodes(int count) {
    long[] codes = new long[count];
    for (int filled = 0; filled < count; ) {
      Codes some = readAtMost(Math.min(CODES_PER_BATCH, count - filled));
      if (some == null) {
        throw new IllegalStateException("The stream has fewer rows left than were asked for.");
      }
      System.arraycopy(some.array(), 0, codes, filled, some.count());
      filled += some.count();
    }
    return new Codes(codes);
  }

  private @Nullable Codes readAtMost(int most) {
    Chunk chunk = chunks.peek();
    if (chunk == null) {
      return null;
    }
    int count = Math.min(most, chunk.readable());
    long[] codes = lastCodes.length == count ? lastCodes : new long[count];
    try {
      if (doubted != null) {
        doubted.lookUpBefore(codesRead + count);
      }
      chunk.read(codes);
    } catch (PermacodeException failure) {
      throw unreadCodes.apply(failure);
    }
    if (doubted != null) {
      doubted.fillIn(codesRead, codes);
    }
    codesRead += count;
    if (chunk.readable() == 0) {
      chunks.remove();
    }
    lastCodes = chunks.isEmpty() ? new long[0] : codes;
    return new Codes(codes);
  }
}
