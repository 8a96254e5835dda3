package dev.permacode.simulator.world;

import java.util.Arrays;

/** What befalls a range of a file's bytes while no program writes to it. */
public record Damage(Shape shape, int from, int to) {
  /** Whatever changes only the device stays hidden from cached reads until the power is lost. */
  public enum Shape {
    BIT_FLIPS,
    BIT_FLIPS_ON_THE_DEVICE,
    ZEROS_ON_THE_DEVICE,
    /** The file ends where the range begins. */
    CUT_SHORT,
    /** Another file takes the name, with one bit flipped. Open handles keep the sound one. */
    REPLACED
  }

  /** Changes the bytes in place, or returns fewer. */
  byte[] applyTo(byte[] bytes) {
    if (from >= bytes.length) {
      return bytes;
    }
    int end = Math.min(to, bytes.length);
    switch (shape) {
      case CUT_SHORT -> {
        return Arrays.copyOf(bytes, from);
      }
      case ZEROS_ON_THE_DEVICE -> Arrays.fill(bytes, from, end, (byte) 0);
      case BIT_FLIPS, BIT_FLIPS_ON_THE_DEVICE, REPLACED -> {
        int middle = (from + end - 1) / 2;
        bytes[middle] = (byte) (bytes[middle] ^ (1 << (middle % Byte.SIZE)));
      }
    }
    return bytes;
  }
}
