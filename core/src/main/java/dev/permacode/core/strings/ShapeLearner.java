package dev.permacode.core.strings;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Finds the common shapes in a sample of strings. A poor guess costs space, never a value. */
final class ShapeLearner {
  static final int MAX_SHAPES = 64;

  static final int MIN_SAMPLES = 16;
  private static final int MIN_MEMBERS = 4;

  /** Bits of what is still true of a position. */
  private static final int SAME = 1;

  private static final int LOWER = 2;
  private static final int UPPER = 4;
  private static final byte[] ALPHABETS_OF = new byte[256];

  static {
    Arrays.fill(ALPHABETS_OF, '0', '9' + 1, (byte) (LOWER | UPPER));
    Arrays.fill(ALPHABETS_OF, 'a', 'f' + 1, (byte) LOWER);
    Arrays.fill(ALPHABETS_OF, 'A', 'F' + 1, (byte) UPPER);
  }

  private ShapeLearner() {}

  /** The shapes of evenly spaced samples, commonest first. */
  static Shape[] learn(Strings strings, int wantedSamples) {
    int count = strings.count();
    int samples = count < MIN_SAMPLES ? 0 : Math.min(count, wantedSamples);
    List<Cluster> clusters = new ArrayList<>();
    for (int sample = 0; sample < samples; sample++) {
      int index = (int) ((long) sample * count / samples);
      int start = strings.start(index);
      int length = strings.length(index);
      if (length > 0 && length <= Shape.MAX_LENGTH) {
        place(clusters, strings.bytes(), start, length);
      }
    }
    // The shape of one repeated value would spell it out in other blocks, where no erasure looks.
    clusters.removeIf(cluster -> cluster.members < MIN_MEMBERS || cluster.isOneValue());
    clusters.sort(Comparator.comparingInt(cluster -> -cluster.members));
    Shape[] shapes = new Shape[Math.min(MAX_SHAPES, clusters.size())];
    Arrays.setAll(shapes, i -> clusters.get(i).shape());
    return shapes;
  }

  private static void place(List<Cluster> clusters, byte[] bytes, int start, int length) {
    for (Cluster cluster : clusters) {
      if (cluster.first.length == length && cluster.admit(bytes, start)) {
        return;
      }
    }
    clusters.add(new Cluster(Arrays.copyOfRange(bytes, start, start + length)));
  }

  private static final class Cluster {
    final byte[] first;
    byte[] traits;
    int members = 1;
    int freePositions;

    Cluster(byte[] first) {
      this.first = first;
      this.traits = new byte[first.length];
      for (int i = 0; i < first.length; i++) {
        traits[i] = (byte) (SAME | ALPHABETS_OF[first[i] & 0xFF]);
      }
    }

    /** Takes the string in, unless that would spoil the shape for the others. */
    boolean admit(byte[] bytes, int start) {
      byte[] merged = new byte[first.length];
      int free = 0;
      for (int i = 0; i < first.length; i++) {
        byte next = bytes[start + i];
        merged[i] =
            (byte) (traits[i] & (ALPHABETS_OF[next & 0xFF] | (next == first[i] ? SAME : 0)));
        free += merged[i] == 0 ? 1 : 0;
      }
      boolean settled = members >= MIN_MEMBERS;
      if (2 * free > first.length || (settled && free > freePositions + 2)) {
        return false;
      }
      traits = merged;
      freePositions = free;
      members++;
      return true;
    }

    boolean isOneValue() {
      for (byte trait : traits) {
        if ((trait & SAME) == 0) {
          return false;
        }
      }
      return true;
    }

    Shape shape() {
      byte[] alphabets = new byte[first.length];
      for (int i = 0; i < first.length; i++) {
        if ((traits[i] & SAME) != 0) {
          alphabets[i] = Shape.FIXED;
        } else if ((traits[i] & LOWER) != 0) {
          alphabets[i] = Shape.LOWER_HEX;
        } else {
          alphabets[i] = (traits[i] & UPPER) != 0 ? Shape.UPPER_HEX : Shape.FREE;
        }
      }
      return new Shape(alphabets, first);
    }
  }
}
