package dev.permacode.storage.index;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;
import dev.permacode.records.StoredRun;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A run's small tables. A <em>stretch</em> is one segment, or several in a row that have at most
 * {@link #FENCE_GAP} strings together. A <em>fence</em> is the fingerprint of a string that lies a
 * multiple of that after the first of its stretch. A segment is in hash order, so its fences say
 * where a string must be.
 */
public final class Outline implements PageGuide {

  public static final int FENCE_GAP = 256;

  private static final int BYTES_PER_STRETCH = Integer.BYTES + Long.BYTES;

  /** The ranks {@code from} to {@code to}, whose fingerprints are within these bounds. */
  public record Cell(long from, long to, long lowest, long highest) {
    public static Cell anywhereIn(long from, long to) {
      return new Cell(from, to, 0, RunPage.MAX_FINGERPRINT);
    }
  }

  /** A place between two of a shard's segments, and the shard's digest there. */
  public record Boundary(long rank, long digest) {
    public static final Boundary START = new Boundary(0, 0);
  }

  private final long firstRank;

  /** The lowest fingerprint of each page. Only a hint, since the page says so too. */
  final int[] pageStarts;

  /** Where in the run each stretch ends, and the shard's digest there. */
  final int[] ends;

  final long[] digests;
  final int[] fences;

  /** Where each stretch's fences start, and then their count. */
  private final int[] firstFences;

  private Outline(long firstRank, int[] pageStarts, int[] ends, long[] digests, int[] fences) {
    this.firstRank = firstRank;
    this.pageStarts = pageStarts;
    this.ends = ends;
    this.digests = digests;
    this.fences = fences;
    this.firstFences = new int[ends.length + 1];
    for (int i = 0; i < ends.length; i++) {
      firstFences[i + 1] = firstFences[i] + (ends[i] - startOf(i) - 1) / FENCE_GAP;
    }
  }

  static Outline read(IndexRun run) {
    StoredRun header = run.header;
    byte[] bytes = new byte[header.outlineBytes()];
    int length = bytes.length - Integer.BYTES;
    long offset = (long) header.pages() * RunPage.BYTES;
    run.read(offset, bytes, 0, bytes.length);
    if (!RunPage.isSound(bytes, length, header.salt(), header.pages())) {
      run.readAgain(offset, bytes, bytes.length);
      if (!RunPage.isSound(bytes, length, header.salt(), header.pages())) {
        throw run.damaged("has a bad outline");
      }
    }
    int[] pageStarts = new int[header.pages()];
    int stretches = Bytes.getInt(bytes, length - Integer.BYTES);
    int[] fences =
        new int[(length - BYTES_PER_STRETCH * stretches) / Integer.BYTES - pageStarts.length - 1];
    int[] ends = new int[stretches];
    long[] digests = new long[stretches];
    ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    in.asLongBuffer().get(digests);
    in.position(Long.BYTES * stretches).asIntBuffer().get(ends).get(fences).get(pageStarts);
    return new Outline(run.firstRank(), pageStarts, ends, digests, fences);
  }

  byte[] encode(long salt) {
    int length =
        BYTES_PER_STRETCH * ends.length + Integer.BYTES * (fences.length + pageStarts.length + 1);
    ByteBuffer out = ByteBuffer.allocate(length + Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    out.putInt(length - Integer.BYTES, ends.length);
    out.asLongBuffer().put(digests);
    out.position(Long.BYTES * digests.length).asIntBuffer().put(ends).put(fences).put(pageStarts);
    RunPage.seal(out.array(), length, salt, pageStarts.length);
    return out.array();
  }

  /** Fingerprints are evenly spread, so it guesses twice. */
  @Override
  public int pageOf(long fingerprint) {
    int pages = pageStarts.length;
    int guess = (int) ((fingerprint * pages) >>> Integer.SIZE);
    long error = ((fingerprint - startOfPage(guess)) * pages) >> Integer.SIZE;
    int page = Math.clamp(guess + error, 0, pages - 1);
    while (page > 0 && startOfPage(page) >= fingerprint) {
      page--;
    }
    while (page + 1 < pages && startOfPage(page + 1) < fingerprint) {
      page++;
    }
    return page;
  }

  @Override
  public int mostError() {
    return 0;
  }

  @Override
  public boolean allowsStart(int page, long lowest) {
    return startOfPage(page) == lowest;
  }

  private long startOfPage(int page) {
    return Integer.toUnsignedLong(pageStarts[page]);
  }

  int startOf(int stretch) {
    return stretch == 0 ? 0 : ends[stretch - 1];
  }

  /** The stretch of the string that so many of the run's come before. */
  int stretchOf(int place) {
    return Math.abs(Arrays.binarySearch(ends, place) + 1);
  }

  /** The last end of a stretch at or before a rank of the run, or else the run's start. */
  public Boundary boundaryUpTo(IndexRun run, long rank) {
    int passed = stretchOf((int) (rank - firstRank));
    return new Boundary(
        firstRank + startOf(passed), passed == 0 ? run.parentDigest() : digests[passed - 1]);
  }

  /** Where in a stretch any string with the fingerprint is. */
  public Cell cellOf(int stretch, long fingerprint) {
    long from = firstRank + startOf(stretch);
    int first = firstFences[stretch];
    return Fences.cellOf(
        from,
        firstRank + ends[stretch],
        from + FENCE_GAP,
        i -> Integer.toUnsignedLong(fences[first + i]),
        fingerprint);
  }

  /** For a run of one segment: the same, where that takes its shard to this digest. */
  Outline endingAt(long digest) {
    return new Outline(firstRank, pageStarts, ends, new long[] {digest}, fences);
  }

  /** Its share of the run's sum. */
  long sum() {
    return IntStream.range(0, ends.length).mapToLong(i -> termOf(ends[i], digests[i])).sum()
        + IntStream.range(0, fences.length).mapToLong(i -> termOf(i, fences[i])).sum();
  }

  static long termOf(int place, long content) {
    return Digests.fold(place, content);
  }

  /** Sums each part as it comes, so that a bit which flips while it waits here shows. */
  static final class Builder {
    private final IntStream.Builder ends = IntStream.builder();
    private final LongStream.Builder digests = LongStream.builder();
    private final IntStream.Builder fences = IntStream.builder();
    private int closedStretches;
    private int fenceCount;
    private int start;
    private int end;
    private long digest;
    private long sum;

    /** Adds a segment, or a stretch of another run, and returns the stretch that it is now in. */
    int add(int length, long digestAtEnd) {
      if (end > start && end - start + (long) length > FENCE_GAP) {
        closeStretch();
      }
      end += length;
      digest = digestAtEnd;
      return closedStretches;
    }

    private void closeStretch() {
      sum += termOf(end, digest);
      ends.add(end);
      digests.add(digest);
      closedStretches++;
      start = end;
    }

    void addFence(int fingerprint) {
      sum += termOf(fenceCount++, fingerprint);
      fences.add(fingerprint);
    }

    Outline build(long firstRank, int[] pageStarts) {
      closeStretch();
      return new Outline(
          firstRank,
          pageStarts,
          ends.build().toArray(),
          digests.build().toArray(),
          fences.build().toArray());
    }

    long sum() {
      return sum;
    }
  }
}
