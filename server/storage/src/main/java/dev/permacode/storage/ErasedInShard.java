package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One shard's erased positions, at nine bytes each. It never changes. The positions rise, and each
 * group of them has the digest of all before it, so that the two arrays vouch for each other.
 */
final class ErasedInShard {
  static final ErasedInShard NONE = new ErasedInShard(new long[0]);

  private static final int GROUP = 8;

  private final long[] positions;
  private final long[] digests;
  private volatile boolean hasChanged;

  private ErasedInShard(long[] positions) {
    this.positions = positions;
    this.digests = new long[Math.ceilDiv(positions.length, GROUP) + 1];
    for (int group = 1; group < digests.length; group++) {
      digests[group] = digestBefore(group - 1, group * GROUP);
    }
  }

  /** Those of the positions that it lacks. */
  ErasedInShard lackedAmong(LongStream some) {
    return new ErasedInShard(some.filter(position -> !has(position)).sorted().distinct().toArray());
  }

  /** The two must have no position in common. */
  ErasedInShard plus(ErasedInShard more) {
    if (more.positions.length == 0) {
      return this;
    }
    long[] all = new long[positions.length + more.positions.length];
    int copied = 0;
    for (int i = 0; i < more.positions.length; i++) {
      int before = countThrough(more.positionAt(i));
      System.arraycopy(positions, copied, all, copied + i, before - copied);
      all[before + i] = more.positionAt(i);
      copied = before;
    }
    System.arraycopy(
        positions, copied, all, copied + more.positions.length, positions.length - copied);
    ErasedInShard sum = new ErasedInShard(all);
    IntStream.range(0, digests.length - 1).forEach(this::check);
    require(sum.wholeDigest() == wholeDigest() + more.wholeDigest());
    return sum;
  }

  boolean isEmpty() {
    return positions.length == 0;
  }

  long heapBytes() {
    return (long) Long.BYTES * (positions.length + digests.length);
  }

  boolean hasChanged() {
    return hasChanged;
  }

  long positionAt(int index) {
    long position = positions[index];
    check(index / GROUP);
    return position;
  }

  /** A search that a changed position misled ends beside it. */
  int countThrough(long position) {
    int count = Spans.floor(Arrays.binarySearch(positions, position)) + 1;
    int last = Math.min(count / GROUP, digests.length - 2);
    for (int group = Math.max(0, count - 1) / GROUP; group <= last; group++) {
      check(group);
    }
    return count;
  }

  boolean has(long position) {
    int count = countThrough(position);
    return count > 0 && positions[count - 1] == position;
  }

  /** Of the positions above one and up to another. It is 0 if there are none. */
  long digest(long after, long upTo) {
    return digestThrough(upTo) - digestThrough(after);
  }

  private long digestThrough(long position) {
    int count = countThrough(position);
    return digestBefore(count / GROUP, count);
  }

  private long wholeDigest() {
    return digests[digests.length - 1];
  }

  /** Of the positions before an index, which is in the group or at its end. */
  private long digestBefore(int group, int index) {
    long digest = digests[group];
    for (int i = group * GROUP; i < Math.min(index, positions.length); i++) {
      digest += Digests.mix(positions[i]);
    }
    return digest;
  }

  private void check(int group) {
    require(digestBefore(group, (group + 1) * GROUP) == digests[group + 1]);
  }

  private void require(boolean isIntact) {
    if (!isIntact) {
      hasChanged = true;
      throw PermacodeException.damaged(
          "The list of erased codes has changed in memory. Test this machine's memory.");
    }
  }
}
