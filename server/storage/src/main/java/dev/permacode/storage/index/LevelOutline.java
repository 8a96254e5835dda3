package dev.permacode.storage.index;

import static dev.permacode.storage.index.Outline.FENCE_GAP;

import dev.permacode.core.Digests;
import dev.permacode.records.StoredLevel;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.Outline.Boundary;
import dev.permacode.storage.index.Outline.Cell;
import java.util.Arrays;
import java.util.List;

/**
 * What an {@link Outline} is to a run, for all the slices of an {@link OldLevel}. It is a file of
 * two {@link WordTable}s: the fingerprint in the shard of every 256th rank, and then each stretch's
 * end and the shard's digest there. A fold writes it last, so it makes the level count.
 */
public final class LevelOutline {

  static final int WORDS_PER_STRETCH = 4;

  final StoredLevel header;
  final WordTable fences;
  final WordTable stretches;

  private final long seal;

  /** Whether this process has compared its words with their sum. */
  private volatile boolean checked;

  LevelOutline(StoredLevel header, IndexFile file) {
    this.header = header;
    this.fences = new WordTable(file, 0, Math.ceilDiv(header.count(), FENCE_GAP), header.salt());
    this.stretches =
        new WordTable(
            file,
            fences.bytes(),
            (long) WORDS_PER_STRETCH * header.stretches(),
            saltOfStretches(header.salt()));
    this.seal = sumOfHeader();
  }

  static long saltOfStretches(long salt) {
    return ~salt;
  }

  /** The sum of two tables with these sums. */
  static long sumOf(long fences, long stretches) {
    return fences + 3 * stretches;
  }

  private long sumOfHeader() {
    return Digests.fold(header.count(), header.digest(), header.sliceSums().length);
  }

  public int shard() {
    return header.shard();
  }

  public Boundary end() {
    return new Boundary(header.count(), header.digest());
  }

  public int stretchCount() {
    return header.stretches();
  }

  public IndexFile file() {
    return fences.file();
  }

  boolean isCopyOf(LevelOutline other) {
    return end().equals(other.end())
        && header.outlineSum() == other.header.outlineSum()
        && Arrays.equals(header.sliceSums(), other.header.sliceSums());
  }

  /** Writes it to another file, and finishes that. */
  public LevelOutline copyTo(IndexFileWriter file) {
    requireChecked();
    for (WordTable table : tables()) {
      WordTable.Writer writer = new WordTable.Writer(file, table.salt());
      table.forEach(writer::add);
      writer.finish();
    }
    LevelOutline copy = new LevelOutline(header, file.file());
    file.finishOutline(copy, copy::check);
    return copy;
  }

  List<WordTable> tables() {
    return List.of(fences, stretches);
  }

  /** Throws unless it is the outline that was built from the strings (R4). */
  void requireChecked() {
    if (seal != sumOfHeader()) {
      throw file().damaged("has changed in memory");
    } else if (!checked) {
      check();
    }
  }

  public void check() {
    if (sumOf(sumOfWords(fences), sumOfWords(stretches)) != header.outlineSum()
        || !new Reader().boundaryAfter(header.stretches() - 1).equals(end())) {
      throw file().damaged("does not match its strings");
    }
    checked = true;
  }

  private static long sumOfWords(WordTable table) {
    WordTable.Cursor reader = table.new Cursor();
    long sum = 0;
    for (long word = 0; word < table.words(); word++) {
      sum += WordSpool.termOf(word, (int) reader.get(word));
    }
    return sum;
  }

  /** What the values of all the level's entries must add up to. */
  long valueSum() {
    Reader reader = new Reader();
    long sum = 0;
    for (int stretch = 0; stretch < header.stretches(); stretch++) {
      long start = reader.endOf(stretch - 1);
      sum += stretch * (reader.endOf(stretch) - start);
    }
    return sum;
  }

  /** Has its own copies of what it reads (R4). Fastest in rising order. Not thread-safe. */
  public final class Reader {
    private final WordTable.Cursor fenceWords = fences.new Cursor();
    private final WordTable.Cursor stretchWords = stretches.new Cursor();

    private long endOf(int stretch) {
      long end = stretch < 0 ? 0 : stretchWords.getLong((long) WORDS_PER_STRETCH * stretch);
      // The first search may read an outline that has yet to be checked.
      if (end < 0 || end > header.count()) {
        throw file().damaged("does not match its strings");
      }
      return end;
    }

    private Boundary boundaryAfter(int stretch) {
      return stretch < 0
          ? Boundary.START
          : new Boundary(
              endOf(stretch), stretchWords.getLong((long) WORDS_PER_STRETCH * stretch + 2));
    }

    /** The last end of a stretch at or before a rank, or else the shard's start. */
    public Boundary boundaryUpTo(long rank) {
      int passed = 0;
      for (int high = header.stretches(); passed < high; ) {
        int middle = (passed + high) >>> 1;
        if (endOf(middle) <= rank) {
          passed = middle + 1;
        } else {
          high = middle;
        }
      }
      return boundaryAfter(passed - 1);
    }

    /** Adds what {@link #wantFence} reads. */
    public void wantStretch(int stretch, Ranges ranges) {
      stretches.want(ranges, (long) WORDS_PER_STRETCH * stretch);
    }

    /** Adds what else {@link #cellOf} will most likely read. */
    public void wantFence(int stretch, long fingerprint, Ranges ranges) {
      long from = endOf(stretch - 1);
      int length = (int) (endOf(stretch) - from);
      if (length > FENCE_GAP) {
        fences.want(ranges, (from + Fences.guess(length, fingerprint)) / FENCE_GAP);
      }
    }

    /** Where in a stretch any string with this fingerprint in the shard is. */
    public Cell cellOf(int stretch, long fingerprint) {
      long from = endOf(stretch - 1);
      long first = Math.ceilDiv(from, FENCE_GAP);
      return Fences.cellOf(
          from, endOf(stretch), first * FENCE_GAP, i -> fenceWords.get(first + i), fingerprint);
    }
  }
}
