package dev.permacode.vectors;

import static dev.permacode.vectors.Inlined.WIDTH;
import static dev.permacode.vectors.Inlined.load;
import static dev.permacode.vectors.Inlined.lower;
import static jdk.incubator.vector.VectorOperators.SUADD;

import dev.permacode.core.Bytes;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;

/**
 * Finds where Snappy's tags are, which only the one before can say of each. To follow one such
 * chain the processor would mostly wait, so it follows four, from places that are merely guessed. A
 * wrong chain soon meets the true one, and is right from there on. For one thread.
 */
final class VectorTags {
  private static final int CHAINS = 4;
  private static final int CHAIN_BYTES = 2048;
  private static final int MOST_STEPS = CHAIN_BYTES / 2;
  static final int MOST_BYTES = CHAINS * CHAIN_BYTES;

  /** With its literal. What is found after a longer one is wrong. */
  static final int LONGEST_TAG = 255;

  static final int LENGTH_IN_ONE_BYTE = 0xF0;

  /** For each byte, the size that a tag would have if it began there. */
  private final byte[] sizes = new byte[MOST_BYTES];

  private final int[] guessedTags = new int[CHAINS * MOST_STEPS];
  private final int[] guessedEnds = new int[CHAINS];

  // How far the true chain has got.
  private int at;
  private int count;

  /** Lists the first four bytes of the tags that start within a length, and returns their count. */
  int find(byte[] block, int start, int length, int[] tags) {
    findSizes(block, start, length, sizes);
    at = 0;
    count = 0;
    int steps = length == MOST_BYTES ? followGuesses(block, start, sizes, guessedTags) : 0;
    for (int chain = 0; chain < CHAINS && steps > 0; chain++) {
      int guess = chain * CHAIN_BYTES;
      for (int step = 0; step < steps; step++) {
        follow(block, start, guess, tags);
        if (at == guess) {
          System.arraycopy(guessedTags, chain * MOST_STEPS + step, tags, count, steps - step);
          count += steps - step;
          at = guessedEnds[chain];
          break;
        }
        guess += sizes[guess] & 0xFF;
      }
    }
    follow(block, start, steps > 0 ? 0 : length, tags);
    return count;
  }

  static boolean isLongLiteral(int tag) {
    return (tag & 0xF3) == LENGTH_IN_ONE_BYTE;
  }

  static boolean isTooLong(int tag) {
    return isLongLiteral(tag)
        && ((tag & 0xFF) != LENGTH_IN_ONE_BYTE || (tag >> 8 & 0xFF) + 3 > LONGEST_TAG);
  }

  private static void findSizes(byte[] block, int start, int length, byte[] sizes) {
    for (int at = 0; at < length; at += WIDTH) {
      ByteVector first = load(block, start + at);
      ByteVector second = load(block, start + at + 1);
      ByteVector kind = first.and((byte) 3);
      ByteVector literal = lower(first, 2).and((byte) 63).add((byte) 1);
      ByteVector size = kind.blend(literal, kind.eq((byte) 0)).add((byte) 1);
      VectorMask<Byte> isLong = first.eq((byte) LENGTH_IN_ONE_BYTE);
      size.blend(second.lanewise(SUADD, (byte) 3), isLong).intoArray(sizes, at);
    }
  }

  private void follow(byte[] block, int start, int until, int[] tags) {
    byte[] known = sizes;
    int next = at;
    int found = count;
    for (; next < until; next += known[next] & 0xFF) {
      tags[found++] = Bytes.getInt(block, start + next);
    }
    at = next;
    count = found;
  }

  /** Returns how many steps each has taken when the first reaches the next one's start. */
  private int followGuesses(byte[] block, int start, byte[] known, int[] tags) {
    int a = 0;
    int b = CHAIN_BYTES;
    int c = 2 * CHAIN_BYTES;
    int d = 3 * CHAIN_BYTES;
    int step = 0;
    for (; step < MOST_STEPS; step++) {
      if (a >= CHAIN_BYTES || b >= 2 * CHAIN_BYTES || c >= 3 * CHAIN_BYTES || d >= MOST_BYTES) {
        break;
      }
      tags[step] = Bytes.getInt(block, start + a);
      tags[MOST_STEPS + step] = Bytes.getInt(block, start + b);
      tags[2 * MOST_STEPS + step] = Bytes.getInt(block, start + c);
      tags[3 * MOST_STEPS + step] = Bytes.getInt(block, start + d);
      a += known[a] & 0xFF;
      b += known[b] & 0xFF;
      c += known[c] & 0xFF;
      d += known[d] & 0xFF;
    }
    guessedEnds[0] = a;
    guessedEnds[1] = b;
    guessedEnds[2] = c;
    guessedEnds[3] = d;
    return step;
  }
}
