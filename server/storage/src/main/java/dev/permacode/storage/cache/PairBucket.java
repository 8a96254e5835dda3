package dev.permacode.storage.cache;

import dev.permacode.core.Bytes;
import dev.permacode.core.env.Memory;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;

/**
 * A copy of one bucket of a {@link PairTable}: entries end to end, the newest first. An entry is a
 * checksum of the rest; a word with its own size, its owner and the code; and the string. A
 * checksum is made once and only moved after that, so no rewriting hides a flipped bit. Not
 * thread-safe.
 */
final class PairBucket {
  static final int BYTES = 1024;

  private static final int SIZE_BITS = 9;
  private static final int OWNER_BITS = 10;
  private static final int CODE_SHIFT = SIZE_BITS + OWNER_BITS;
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  static final int OWNERS = 1 << OWNER_BITS;

  private final byte[] bytes = new byte[BYTES];
  private long position;

  static boolean canHold(int stringLength, long code) {
    return code > Codes.NONE
        && code < 1L << (Long.SIZE - CODE_SHIFT)
        && HEADER_BYTES + stringLength < 1 << SIZE_BITS;
  }

  void read(Memory memory, long from) {
    position = from;
    memory.read(position, bytes, 0, BYTES);
  }

  void writeBack(Memory memory) {
    memory.write(position, bytes, 0, BYTES);
  }

  long codeOf(int owner, Strings strings, int index) {
    int at = find(owner, strings, index);
    // Before the check, or a bit could flip between the two.
    long code = sizeAt(at) > 0 ? wordAt(at) >>> CODE_SHIFT : Codes.NONE;
    return code != Codes.NONE && isSound(at) ? code : Codes.NONE;
  }

  void putFirst(int owner, Strings strings, int index, long code) {
    int size = HEADER_BYTES + strings.length(index);
    int old = find(owner, strings, index);
    int moved = old;
    if (sizeAt(old) == 0) {
      moved = endOfEntriesWithin(BYTES - size);
      Arrays.fill(bytes, moved + size, BYTES, (byte) 0);
    }
    System.arraycopy(bytes, 0, bytes, size, moved);
    Bytes.setLong(bytes, Integer.BYTES, code << CODE_SHIFT | (long) owner << SIZE_BITS | size);
    System.arraycopy(
        strings.bytes(), strings.start(index), bytes, HEADER_BYTES, size - HEADER_BYTES);
    Bytes.setInt(bytes, 0, checksumOf(0));
  }

  /** Damaged entries go too, since they may have been this owner's. */
  void removeAll(int owner) {
    int kept = 0;
    for (int at = 0, size; (size = sizeAt(at)) > 0; at += size) {
      if (ownerAt(at) != owner && isSound(at)) {
        System.arraycopy(bytes, at, bytes, kept, size);
        kept += size;
      }
    }
    Arrays.fill(bytes, kept, BYTES, (byte) 0);
  }

  /** Where the string's entry is, or else where the entries end. All bytes are compared (R3). */
  private int find(int owner, Strings strings, int index) {
    int length = strings.length(index);
    int at = 0;
    for (int size; (size = sizeAt(at)) > 0; at += size) {
      if (size == HEADER_BYTES + length
          && ownerAt(at) == owner
          && Bytes.equal(bytes, at + HEADER_BYTES, strings.bytes(), strings.start(index), length)) {
        break;
      }
    }
    return at;
  }

  private int endOfEntriesWithin(int limit) {
    int end = 0;
    while (sizeAt(end) > 0 && end + sizeAt(end) <= limit) {
      end += sizeAt(end);
    }
    return end;
  }

  /** It is 0 after the last entry, and where damage has made it impossible. */
  private int sizeAt(int at) {
    int size = at + HEADER_BYTES > BYTES ? 0 : (int) wordAt(at) & ((1 << SIZE_BITS) - 1);
    return size >= HEADER_BYTES && at + size <= BYTES ? size : 0;
  }

  private int ownerAt(int at) {
    return (int) (wordAt(at) >>> SIZE_BITS) & (OWNERS - 1);
  }

  private long wordAt(int at) {
    return Bytes.getLong(bytes, at + Integer.BYTES);
  }

  private boolean isSound(int at) {
    return Bytes.getInt(bytes, at) == checksumOf(at);
  }

  private int checksumOf(int at) {
    return Bytes.checksum(bytes, at + Integer.BYTES, sizeAt(at) - Integer.BYTES);
  }
}
