package dev.permacode.core.strings;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Strings that are to be hashed, compared and chosen from. Those of one shape stay packed, which
 * spares most of the work and the memory. Not thread-safe.
 */
public final class OpenBlock {
  /** So many strings stay in the processor's first cache from their unpacking to their hashing. */
  private static final int HASHED_AT_ONCE = 256;

  /**
   * Some of the chosen strings, as a block.
   *
   * @param end where among the chosen the next block starts
   * @param wellPacked see {@link Packer#isWellPacked}
   */
  public record Selection(byte[] block, int end, int plainBytes, boolean wellPacked) {}

  private final byte[] block;
  private final @Nullable EvenKeys even;
  private final @Nullable Keys keys;

  /** All of the strings, unless they are even: then it is only room to work in. */
  private final Strings plain;

  private OpenBlock(byte[] block, @Nullable EvenKeys even, @Nullable Keys keys, Strings plain) {
    this.block = block;
    this.even = even;
    this.keys = keys;
    this.plain = plain;
  }

  /** What is selected from it is not packed. */
  public static OpenBlock of(Strings strings) {
    return new OpenBlock(new byte[0], null, null, strings);
  }

  static OpenBlock of(EvenKeys keys) {
    return new OpenBlock(new byte[0], keys, null, new Strings());
  }

  /** It clears both lists, and uses them for as long as it is used. */
  public static OpenBlock of(byte[] block, Strings forKeys, Strings forStrings) {
    forStrings.clear();
    EvenKeys even = PackedBlock.evenKeysOf(block);
    Keys keys = even == null ? PackedBlock.unpack(block, forKeys, forStrings) : null;
    return new OpenBlock(block, even, keys, forStrings);
  }

  /** The same strings in less memory, but they are no longer packed. */
  public OpenBlock withoutKeys() {
    return even != null ? this : of(plain);
  }

  public int count() {
    return even != null ? even.count() : plain.count();
  }

  public boolean hasLabels() {
    return plain.hasLabels();
  }

  /** Adds one string to a list. */
  public void unpack(int index, Strings into) {
    if (even != null) {
      even.unpack(index, into);
    } else {
      into.add(plain, index);
    }
  }

  /** Adds all of the strings to a list. */
  public void unpack(Strings into) {
    unpack(0, count(), into);
  }

  void unpack(int from, int to, Strings into) {
    if (even != null) {
      even.unpack(from, to, into);
    } else {
      into.addAll(plain, from, to);
    }
  }

  @Nullable EvenKeys even() {
    return even;
  }

  /** All of its strings as one block, if they fit and have no labels. */
  public Optional<byte[]> packed() {
    long bytes = even == null ? plain.totalBytes() : (long) count() * even.shape().length;
    if (count() > PackedBlock.MAX_COUNT || bytes > PackedBlock.TARGET_BYTES || hasLabels()) {
      return Optional.empty();
    }
    return Optional.of(even == null ? Packer.pack(plain) : even.toBlock());
  }

  /** Makes one string the only one of a list, and returns that. */
  public Strings alone(int index, Strings list) {
    list.clear();
    unpack(index, list);
    return list;
  }

  public long[] hashes(KeyedHash hash) {
    if (even == null) {
      return hash.ofAll(plain);
    }
    long[] hashes = new long[even.count()];
    for (int from = 0; from < hashes.length; from += HASHED_AT_ONCE) {
      plain.clear();
      even.unpack(from, Math.min(hashes.length, from + HASHED_AT_ONCE), plain);
      hash.ofRange(plain, 0, plain.count(), hashes, from);
    }
    return hashes;
  }

  /** See {@link KeyedHash#digestTerm}. */
  public long digestTerm(KeyedHash hash, int index, long itsHash) {
    if (even == null) {
      return hash.digestTerm(plain, index, itsHash);
    }
    return hash.isWhole() ? Digests.mix(itsHash) : hash.digestTerm(alone(index, plain), 0, itsHash);
  }

  /** Compares two of the strings as unsigned bytes. */
  public int compare(int index, int other) {
    Strings both = alone(index, new Strings());
    unpack(other, both);
    return both.compare(0, both, 1);
  }

  boolean equal(int index, Strings other, int otherIndex) {
    return even == null
        ? plain.equal(index, other, otherIndex)
        : alone(index, plain).equal(0, other, otherIndex);
  }

  /** Whether a string was packed by the same shape, to the same bytes. */
  boolean isPackedAs(int index, Shape shape, byte[] bytes, int at) {
    if (even != null) {
      return even.shape().isSameAs(shape)
          && Bytes.equal(even.block(), even.startOf(index), bytes, at, shape.packedLength);
    } else if (keys == null || hasLabels()) {
      return false;
    }
    byte[] own = keys.list().bytes();
    int start = keys.list().start(index);
    int tag = own[start] & 0xFF;
    return tag < Shapes.FIRST_PLAIN_TAG
        && keys.shapes().shapes[tag].isSameAs(shape)
        && Bytes.equal(own, start + 1, bytes, at, shape.packedLength);
  }

  /** The same, for a key with its tag. */
  boolean hasKey(int index, Shapes table, byte[] bytes, int at) {
    int tag = bytes[at] & 0xFF;
    if (keys != null
        && !hasLabels()
        && (keys.shapes().equals(table) || tag >= Shapes.FIRST_PLAIN_TAG)) {
      Strings own = keys.list();
      int length = own.length(index);
      // A key starts with all that decides its length.
      return length <= bytes.length - at
          && Bytes.equal(own.bytes(), own.start(index), bytes, at, length);
    }
    return tag < Shapes.FIRST_PLAIN_TAG && isPackedAs(index, table.shapes[tag], bytes, at + 1);
  }

  /** Takes strings as a {@link Packer} does. The chosen must rise. */
  public Selection select(int[] chosen, int from, int limit, int maxBytes) {
    if (even != null) {
      int length = even.shape().length;
      int taken = Math.min(limit - from, (maxBytes - 1) / Math.max(1, length) + 1);
      byte[] selected =
          taken == count() && block.length > 0 ? block : even.select(chosen, from, from + taken);
      return new Selection(selected, from + taken, taken * length, true);
    }
    if (keys == null) {
      return selectPlain(chosen, from, limit, maxBytes);
    }
    Packer packer = new Packer(keys, chosen, from, limit, maxBytes);
    byte[] selected = packer.end() - from == count() ? block : packer.blockToKeep();
    return new Selection(selected, packer.end(), packer.plainBytes(), packer.isWellPacked());
  }

  private Selection selectPlain(int[] chosen, int from, int limit, int maxBytes) {
    int end = from;
    int bytes = 0;
    while (end < Math.min(limit, from + PackedBlock.MAX_COUNT) && bytes < maxBytes) {
      bytes += plain.length(chosen[end++]);
    }
    Strings list = new Strings(end - from, bytes + 3 * (end - from));
    for (int i = from; i < end; i++) {
      Shapes.addPlainKey(plain, chosen[i], list);
    }
    Packer packer = Packer.ofAll(new Keys(Shapes.NONE, list), Integer.MAX_VALUE);
    return new Selection(packer.blockToKeep(), end, bytes, false);
  }
}
