package dev.permacode.core.strings;

import java.util.List;

/**
 * Quicker forms of a few pure functions, for processors that have wide vectors. Each has a plain
 * twin that gives the same result, and that runs until {@link KernelSwitch} has these.
 */
public interface Kernels {

  /** The twin of {@link KeyedHash#ofRange}, for all 64 bits. */
  interface Hashing {
    void ofRange(Strings strings, int from, int to, long[] into, int at);
  }

  /** The twins of {@link KeyPacker} and {@link KeyUnpacker}, for one table of shapes. */
  interface Packing {
    void pack(Strings strings, int from, int to, Strings keys);

    /**
     * Makes the strings' {@link Slots}, less their places, if all but the nulls have the first
     * shape and its keys are short. Returns whether it did. It may write five words too many.
     */
    boolean packSlots(Strings strings, int from, int to, long[] slots);

    void unpack(Strings keys, Strings into);

    /**
     * Unpacks strings of the first shape that lie end to end with no tags, if it is quick at that
     * shape. Returns whether it did. Both arrays need {@link Strings#SLACK}.
     */
    boolean unpackEven(byte[] keys, int start, int count, byte[] into, int at);
  }

  /**
   * A {@link Shape}, position by position.
   *
   * @param nibbles twice the packed byte that each goes to, plus 1 for its high half; -1 for none
   */
  record Routes(BytePattern pattern, int[] nibbles, int packedLength) {}

  Hashing hashing(Polymur polymur);

  Packing packing(List<Routes> shapes);

  /**
   * The first string from an index on that doesn't match a pattern of up to 64 bytes; or the count.
   */
  int skipMatching(BytePattern pattern, Strings strings, int from);

  /** The twin of {@link Strings#addPrefixed}. */
  int addPrefixed(byte[] source, int start, int end, int most, Strings into);

  /**
   * Expands some of a {@link SnappyBlock}'s tags, or none. It stops before one that is damaged or
   * unusual, and returns that one's place in the high half, and the output's end in the low.
   */
  long expandSnappy(byte[] block, int from, int end, byte[] into, int at, int size);
}
