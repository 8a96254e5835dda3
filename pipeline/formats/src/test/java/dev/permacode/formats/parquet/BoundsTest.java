package dev.permacode.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;

final class BoundsTest {
  private final Random random = new Random(1);

  /** Mostly zeros, so that many start alike. */
  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) (random.nextInt(6) == 0 ? random.nextInt(-1, 2) : 0);
    }
    return bytes;
  }

  private static int compareCut(Values value, byte[] bound) {
    int end = value.start + Math.min(value.length, bound.length);
    return Arrays.compareUnsigned(Arrays.copyOfRange(value.bytes, value.start, end), bound);
  }

  @Test
  void theShortcutAgreesWithComparingEveryByte() {
    SchemaElement column = new SchemaElement("id").setType(Type.BYTE_ARRAY);
    Values value = Values.of(column, Encoding.PLAIN, new Slice(new byte[0], 0, 0), null);
    for (int trial = 0; trial < 200_000; trial++) {
      byte[] least = bytes(random.nextInt(24));
      byte[] greatest = bytes(random.nextInt(24));
      value.start = random.nextInt(3);
      value.length = random.nextInt(24);
      value.bytes = bytes(value.start + value.length + random.nextInt(10));
      assertThat(Bounds.OfBytes.of(least, greatest).hold(value))
          .isEqualTo(compareCut(value, least) >= 0 && compareCut(value, greatest) <= 0);
    }
  }
}
