package dev.permacode.vectors;

import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.ByteWriter;
import java.util.random.RandomGenerator;

/** Made-up input that takes every branch of the kernels. */
final class Samples {
  /** In a template, x and X stand for a hex digit of that case, and ? for any byte. */
  static final String UUID = "xxxxxxxx-xxxx-4xxx-xxxx-xxxxxxxxxxxx";

  private Samples() {}

  /** Each has one of the templates. */
  static Strings strings(RandomGenerator random, int count, String... templates) {
    Strings strings = new Strings();
    while (strings.count() < count) {
      String template = templates[random.nextInt(templates.length)];
      int at = strings.append(template.length());
      for (int i = 0; i < template.length(); i++) {
        char wanted = template.charAt(i);
        strings.bytes()[at++] =
            (byte)
                switch (wanted) {
                  case 'x' -> "0123456789abcdef".charAt(random.nextInt(16));
                  case 'X' -> "0123456789ABCDEF".charAt(random.nextInt(16));
                  case '?' -> random.nextInt(256);
                  default -> wanted;
                };
      }
    }
    return strings;
  }

  /** Each string after its length. */
  static byte[] prefixed(Strings strings) {
    ByteWriter out = new ByteWriter(strings.totalBytes());
    for (int i = 0; i < strings.count(); i++) {
      out.writeInt(strings.length(i));
      out.writeBytes(strings.bytes(), strings.start(i), strings.length(i));
    }
    return out.toArray();
  }

  /** A valid block of random tags, of which about one in {@code longOneIn} is a long literal. */
  static byte[] snappy(RandomGenerator random, int size, int longOneIn) {
    ByteWriter out = new ByteWriter(size);
    out.writeCount(size);
    for (int made = 0, length; made < size; made += length) {
      boolean isLong = random.nextInt(longOneIn) == 0;
      length =
          1
              + random.nextInt(
                  Math.min(size - made, isLong ? 600 : random.nextInt(8) == 0 ? 64 : 11));
      if (made == 0 || isLong || (length <= 60 && random.nextBoolean())) {
        addLiteral(random, length, out);
        continue;
      }
      int distance = 1 + random.nextInt(Math.min(made, (2 << random.nextInt(16)) - 1));
      if (length >= 4 && length <= 11 && distance < 1 << 11) {
        out.writeByte((distance >> 8) << 5 | (length - 4) << 2 | 1);
        out.writeByte(distance);
      } else {
        out.writeByte((length - 1) << 2 | 2);
        out.writeByte(distance);
        out.writeByte(distance >> 8);
      }
    }
    return out.toArray();
  }

  private static void addLiteral(RandomGenerator random, int length, ByteWriter out) {
    int extra = length <= 60 ? 0 : random.nextInt(length <= 256 ? 1 : 2, 5);
    out.writeByte((extra == 0 ? length - 1 : 59 + extra) << 2);
    for (int i = 0; i < extra; i++) {
      out.writeByte((length - 1) >> (i * Byte.SIZE));
    }
    for (int i = 0; i < length; i++) {
      out.writeByte(random.nextInt(256));
    }
  }
}
