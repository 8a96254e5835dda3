package dev.permacode.core.strings;

import java.util.Arrays;

/**
 * Strings of one length that have at each position a byte from one of two ranges. A range is its
 * lowest byte, and how many more it has. The arrays go on for a vector, and there allow any byte.
 */
public record BytePattern(
    int length, byte[] lowest, byte[] more, byte[] otherLowest, byte[] otherMore) {
  /** At first it allows any byte anywhere. */
  public static BytePattern ofLength(int length) {
    int size = length + Strings.SLACK;
    byte[] all = new byte[size];
    Arrays.fill(all, (byte) 0xFF);
    return new BytePattern(length, new byte[size], all, new byte[size], new byte[size]);
  }

  public void allow(int position, int first, int last, int otherFirst, int otherLast) {
    lowest[position] = (byte) first;
    more[position] = (byte) (last - first);
    otherLowest[position] = (byte) otherFirst;
    otherMore[position] = (byte) (otherLast - otherFirst);
  }

  public void allowOnly(int position, int value) {
    allow(position, value, value, value, value);
  }

  public void allowHex(int position, boolean capitals) {
    allow(position, '0', '9', capitals ? 'A' : 'a', capitals ? 'F' : 'f');
  }

  /** Passes over some strings that match, or none, and returns the next one's index. */
  public int skipSome(Strings strings, int from) {
    Kernels kernels = KernelSwitch.current();
    return kernels == null ? from : kernels.skipMatching(this, strings, from);
  }
}
