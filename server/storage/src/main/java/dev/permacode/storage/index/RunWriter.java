package dev.permacode.storage.index;

import dev.permacode.core.Bytes;
import dev.permacode.records.StoredRun;
import dev.permacode.records.StoredRun.Target;
import dev.permacode.storage.index.Outline.Boundary;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Packs one run's entries, which are pairs of fingerprint and value, into {@link RunPage}s. */
final class RunWriter {

  /** The square root of two times all fingerprints. Buckets of 0.7 to 1.4 take the fewest bits. */
  private static final long WIDEST_BUCKETS = 6_074_000_999L;

  private final RunOutput output;
  private final Target target;
  private final boolean tagged;
  private final int lowBits;
  private final int valueBits;
  private final @Nullable ValueGroups groups;
  private final long salt;
  private final IntStream.Builder pageStarts = IntStream.builder();
  private final long[] waiting;
  private final long[] words = new long[RunPage.BYTES / Long.BYTES + 1];
  private final byte[] page = new byte[RunPage.BYTES];
  private int waitingCount;
  private int written;
  private int pages;
  private long lowest;

  /** For about {@code count} entries, whose values are less than {@code values}. */
  RunWriter(RunOutput output, Target target, int count, int values) {
    this(output, target, count, values, null);
  }

  /** One that {@link #finishSlice} ends. Earlier formats have no slices, and no groups. */
  static RunWriter forSlice(RunOutput output, int count, int stretches) {
    ValueGroups groups = new ValueGroups(Math.max(2, stretches));
    return new RunWriter(
        output, Target.STRETCH, count, stretches, groups.digits > 1 ? groups : null);
  }

  private RunWriter(
      RunOutput output, Target target, int count, int values, @Nullable ValueGroups groups) {
    this.groups = groups;
    this.output = output;
    this.target = target;
    this.tagged = TaggedPage.isFor(target, count);
    this.lowBits =
        tagged
            ? TaggedPage.lowBitsFor(count)
            : Long.numberOfTrailingZeros(Long.highestOneBit(WIDEST_BUCKETS / count));
    this.valueBits =
        target == Target.SAME_PLACE ? 0 : Integer.SIZE - Integer.numberOfLeadingZeros(values - 1);
    this.salt = output.newSalt();
    this.waiting =
        new long
            [1
                + (tagged
                    ? TaggedPage.MOST_ENTRIES
                    : RunPage.ROOM_BITS / (1 + lowBits + valueBits - (groups == null ? 0 : 1)))];
  }

  /** Takes entries, in any order, that all come after the earlier ones. */
  void drain(Pairs entries) {
    entries.sortFrom(0);
    for (int next = 0; (next = fillPage(entries, next)) < entries.count(); ) {
      writePage(Pairs.first(entries.get(next)));
    }
    entries.clear();
  }

  /** Returns the first entry that doesn't fit. */
  private int fillPage(Pairs entries, int from) {
    // Only damaged strings are out of order, and their check is about to fail.
    int fitting = from;
    for (int tooMany = Math.min(entries.count(), from + waiting.length - 1 - waitingCount) + 1;
        tooMany - fitting > 1 && bucketOf(entries.get(from)) >= lastBucket(); ) {
      int end = (fitting + tooMany) >>> 1;
      if (fits(bucketOf(entries.get(end - 1)) + 1, waitingCount + end - from)) {
        fitting = end;
      } else {
        tooMany = end;
      }
    }
    System.arraycopy(entries.array(), from, waiting, waitingCount, fitting - from);
    waitingCount += fitting - from;
    return fitting;
  }

  private boolean fits(long buckets, int count) {
    return buckets < RunPage.ROOM_BITS
        && valuesAt((int) buckets, count) + bitsOfValues(count) <= Byte.SIZE * RunPage.CHECKSUM_AT;
  }

  private int bitsOfValues(int count) {
    return groups == null ? count * valueBits : groups.bitsFor(count);
  }

  private int valuesAt(int buckets, int count) {
    return RunPage.lowsAt(tagged, buckets, count) + count * RunPage.storedLowBits(tagged, lowBits);
  }

  private long lastBucket() {
    return waitingCount == 0 ? 0 : bucketOf(waiting[waitingCount - 1]);
  }

  private long bucketOf(long entry) {
    return (Pairs.first(entry) >>> lowBits) - (lowest >>> lowBits);
  }

  private void writePage(long highest) {
    int count = waitingCount;
    int buckets = count == 0 ? 0 : (int) bucketOf(waiting[count - 1]) + 1;

    Arrays.fill(words, 0);
    RunPage.putHeader(words, lowest, highest, written, count, buckets);
    if (!tagged) {
      putBuckets(count);
    }
    waiting[count] = 0;
    putFields(
        RunPage.lowsAt(tagged, buckets, count),
        Pairs.SECOND_BITS,
        RunPage.storedLowBits(tagged, lowBits),
        count);
    putValues(valuesAt(buckets, count), count);
    for (int word = 0; word < words.length - 1; word++) {
      Bytes.setLong(page, word * Long.BYTES, words[word]);
    }
    if (tagged) {
      TaggedPage.putBuckets(waiting, count, lowBits, lowest >>> lowBits, buckets, page);
    }
    RunPage.seal(page, RunPage.CHECKSUM_AT, salt, pages++);
    output.write(page, page.length);
    pageStarts.add((int) lowest);
    lowest = highest;
    written += count;
    waitingCount = 0;
  }

  private void putBuckets(int count) {
    long[] entries = waiting;
    long[] bits = words;
    int shift = Pairs.SECOND_BITS + lowBits;
    int first = RunPage.BUCKETS_AT + 1 - (int) (lowest >>> lowBits);
    for (int i = 0; i < count; i++) {
      int bit = first + (int) (entries[i] >>> shift) + i;
      bits[bit >>> 6] |= 1L << bit;
    }
  }

  private void putValues(int start, int count) {
    if (groups == null) {
      putFields(start, 0, valueBits, valueBits == 0 ? 0 : count);
      return;
    }
    for (int i = 0, at = start; i < count; i += groups.digits, at += groups.bits) {
      put(at, groups.pack(waiting, i, count));
    }
  }

  /** Two at a time. */
  private void putFields(int start, int shift, int width, int count) {
    long[] entries = waiting;
    long mask = (1L << width) - 1;
    for (int i = 0, at = start; i < count; i += 2, at += 2 * width) {
      put(at, (entries[i] >>> shift & mask) | (entries[i + 1] >>> shift & mask) << width);
    }
  }

  private void put(int bit, long bits) {
    words[bit >>> 6] |= bits << bit;
    words[(bit >>> 6) + 1] |= bits >>> 1 >>> ~bit;
  }

  /** {@code entrySum} is the sum of the entries' terms, from when they were made. */
  IndexRun finish(int shard, Boundary start, Outline.Builder tables, long entrySum) {
    writePage(RunPage.MAX_FINGERPRINT);
    Outline outline = tables.build(start.rank(), pageStarts.build().toArray());
    byte[] bytes = outline.encode(salt);
    output.writePadded(bytes);
    return output.endRun(
        new StoredRun(
            shard,
            start.rank(),
            written,
            start.digest(),
            outline.digests[outline.digests.length - 1],
            target,
            lowBits,
            valueBits,
            pages,
            bytes.length,
            salt,
            entrySum + tables.sum(),
            tagged,
            Optional.empty(),
            0));
  }

  /** The same for a slice of a level that takes its shard to this digest. */
  IndexRun finishSlice(int shard, StoredRun.Slice place, long digest, long entrySum) {
    writePage(RunPage.MAX_FINGERPRINT);
    int guideBytes = SliceGuide.write(pageStarts.build().toArray(), salt, output);
    return output.endRun(
        new StoredRun(
            shard,
            0,
            written,
            0,
            digest,
            target,
            lowBits,
            valueBits,
            pages,
            guideBytes,
            salt,
            entrySum + IndexRun.sumOfPlace(Optional.of(place)),
            tagged,
            Optional.of(place),
            groups == null ? 0 : groups.radix));
  }
}
