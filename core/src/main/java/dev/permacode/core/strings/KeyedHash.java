package dev.permacode.core.strings;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary's hash, whose unsigned order fixes shards and codes. It finds a string and never
 * identifies one (R3).
 */
public final class KeyedHash {
  private static final String DIGEST = "HmacSHA256";
  private static final int DIGEST_BYTES = 24;

  private final Hasher64 hasher;
  private final @Nullable Polymur polymur;
  private final long mask;
  private volatile Kernels.@Nullable Hashing hashing;
  private final long seed;

  /** Keeps the top {@code bits} bits: 64, except in tests that want collisions. */
  public KeyedHash(long seed, int bits) {
    this.hasher = Hashing.polymurHash2_0(0, seed);
    this.polymur = bits == Long.SIZE ? Polymur.of(hasher).orElse(null) : null;
    this.seed = seed;
    this.mask = -1L << (Long.SIZE - bits);
  }

  public long of(Strings strings, int index) {
    return whole(strings, index) & mask;
  }

  /** Whether it keeps all 64 bits. */
  boolean isWhole() {
    return mask == -1;
  }

  public long[] ofAll(Strings strings) {
    long[] hashes = new long[strings.count()];
    for (int from = 0; from < hashes.length; from += Strings.STRIDE) {
      ofRange(strings, from, Math.min(hashes.length, from + Strings.STRIDE), hashes, from);
    }
    return hashes;
  }

  public void ofRange(Strings strings, int from, int to, long[] into, int at) {
    Kernels kernels = KernelSwitch.forStrings(to - from);
    if (polymur != null) {
      Kernels.Hashing made = kernels == null ? polymur : hashing;
      if (made == null) {
        hashing = made = Objects.requireNonNull(kernels).hashing(polymur);
      }
      made.ofRange(strings, from, to, into, at);
      for (int index = from; strings.hasLabels() && index < to; index++) {
        if (strings.isErased(index)) {
          into[at + index - from] = of(strings, index);
        }
      }
      return;
    }
    for (int index = from; index < to; index++) {
      into[at + index - from] = of(strings, index);
    }
  }

  /**
   * What a string adds to its segment's digest. The digest is a plain sum, since content fixes a
   * segment's order; so dropping a string from a segment is one subtraction.
   */
  public long digestTerm(Strings strings, int index, long hash) {
    long term = bareTerm(strings, index, hash);
    return strings.hasLabels() ? labelled(term, strings.label(index)) : term;
  }

  /** What the same string adds where it has no label. */
  public long bareTerm(Strings strings, int index, long hash) {
    return Digests.mix(mask == -1 ? hash : whole(strings, index));
  }

  private static long labelled(long term, Label label) {
    return label.code() == Codes.NONE
        ? term
        : Label.termOfCode(term, label.code())
            + Label.termOfListing(label.skipped(), label.target());
  }

  private long whole(Strings strings, int index) {
    if (strings.isErased(index)) {
      return Bytes.getLong(strings.bytes(), strings.start(index));
    }
    return hasher.hashBytesToLong(strings.bytes(), strings.start(index), strings.length(index));
  }

  /**
   * The list with a <em>tombstone</em> in place of each chosen string: its whole hash, and a keyed
   * cryptographic digest. That hashes as the string did, adds the same to digests, and is the
   * {@link #same} as it.
   */
  public Strings erase(Strings strings, IntPredicate chosen) {
    Strings left = new Strings(strings.count(), strings.totalBytes());
    for (int i = 0; i < strings.count(); i++) {
      if (chosen.test(i)) {
        byte[] tombstone = tombstoneOf(strings, i);
        left.add(tombstone, 0, tombstone.length);
        left.setLabel(i, strings.label(i).asErased());
      } else {
        left.add(strings, i);
      }
    }
    return left;
  }

  /** Whether two strings are one, though either may have been erased (R3). */
  public boolean same(Strings strings, int index, Strings other, int otherIndex) {
    return (strings.isErased(index) || other.isErased(otherIndex))
        ? Arrays.equals(tombstoneOf(strings, index), tombstoneOf(other, otherIndex))
        : strings.equal(index, other, otherIndex);
  }

  /**
   * 64 bits of the cryptographic digest in the string's tombstone. Nothing of its hash is in them.
   */
  public long fingerprint(Strings strings, int index) {
    return Bytes.getLong(tombstoneOf(strings, index), Long.BYTES);
  }

  /** The first 128 bits of that digest. */
  public long[] digest(Strings strings, int index) {
    byte[] tombstone = tombstoneOf(strings, index);
    return new long[] {
      Bytes.getLong(tombstone, Long.BYTES), Bytes.getLong(tombstone, 2 * Long.BYTES)
    };
  }

  /** 32 bits of the string's hash, whatever {@code bits} keeps. */
  public int hint(Strings strings, int index) {
    return (int) whole(strings, index);
  }

  /** What hides the {@link #hint} beside this digest, since the hash itself is no cipher. */
  public int maskOf(long high, long low) {
    byte[] digest = new byte[2 * Long.BYTES];
    Bytes.setLong(digest, 0, high);
    Bytes.setLong(digest, Long.BYTES, low);
    return Bytes.getInt(macOf(digest), DIGEST_BYTES);
  }

  private byte[] tombstoneOf(Strings strings, int index) {
    int start = strings.start(index);
    byte[] bytes = Arrays.copyOfRange(strings.bytes(), start, start + strings.length(index));
    if (strings.isErased(index)) {
      return bytes;
    }
    byte[] tombstone = new byte[Long.BYTES + DIGEST_BYTES];
    Bytes.setLong(tombstone, 0, whole(strings, index));
    System.arraycopy(macOf(bytes), 0, tombstone, Long.BYTES, DIGEST_BYTES);
    return tombstone;
  }

  private byte[] macOf(byte[] bytes) {
    byte[] key = new byte[Long.BYTES];
    Bytes.setLong(key, 0, seed);
    try {
      Mac mac = Mac.getInstance(DIGEST);
      mac.init(new SecretKeySpec(key, DIGEST));
      return mac.doFinal(bytes);
    } catch (GeneralSecurityException everyJavaHasIt) {
      throw new IllegalStateException(everyJavaHasIt);
    }
  }

  /** Which of {@code count} equal, contiguous ranges holds the hash. */
  public static int range(long hash, int count) {
    return (int) (Math.multiplyHigh(hash, count) + ((hash >> 63) & count));
  }

  /** The hash's place inside its range, as 32 bits in the same order. */
  public static long placeInRange(long hash, int count) {
    return (hash * count) >>> 32;
  }

  /** The order of a segment: by hash, then by bytes. */
  public static int compare(
      long hash, Strings strings, int index, long otherHash, Strings other, int otherIndex) {
    return hash != otherHash
        ? Long.compareUnsigned(hash, otherHash)
        : strings.compare(index, other, otherIndex);
  }
}
