package dev.permacode.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.strings.Strings;
import java.util.Arrays;

/**
 * Turns id numbers into strings. Every string holds a one-to-one scramble of its number, and no two
 * kinds of string look alike, so different numbers always give different strings. For one thread.
 */
public final class Speller {
  private static final int MAX_BYTES = 8192;
  private static final int ID_BITS = 36;
  private static final byte[] HEX = "0123456789abcdef".getBytes(UTF_8);
  private static final byte[] LETTERS_AND_DIGITS =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ".getBytes(UTF_8);
  private static final byte[] PLACEHOLDER = "00000000-0000-0000-0000-000000000000".getBytes(UTF_8);
  private static final byte[] LONG_PREFIX =
      ("https://ids.example.com/v3/tenants/northern-europe/partners/exchange/"
              + "audiences/returning/visitor/id/")
          .getBytes(UTF_8);
  private static final byte[][] PREFIXES =
      utf8(
          "urn:example:adtech:identity:v2:mobile:android:advertising-id:",
          "https://sync.example.net/match?partner=exchange&region=eu-west&uid=",
          "connected-tv/household/device/");
  private static final byte[][] NAMES =
      utf8("ana", "ben", "chen", "dmitri", "eve", "fatima", "giovanni", "h", "ingrid", "jo");
  private static final byte[][] DOMAINS =
      utf8("@example.com", "@mail.example.org", "@example.net", "@students.university.example");
  private static final byte[][] NON_ASCII = utf8("用户", "ユーザー", "гость", "Zoë", "مستخدم", "🙂");
  private static final byte[][] EQUAL_HASHCODE_PAIRS = utf8("Aa", "BB");

  private final Workload workload;
  private final long key;
  private final Permutation shortScramble;
  private final byte[] bytes = new byte[MAX_BYTES];
  private int length;
  private long scrambled;
  private long draws;

  Speller(Workload workload, long seed) {
    this.workload = workload;
    this.key = Permutation.random(seed, -2);
    this.shortScramble = new Permutation(1L << ID_BITS, key);
  }

  /** The id's string, in UTF-8. */
  public byte[] spell(long id) {
    length = 0;
    draws = 0;
    scrambled = Permutation.random(key, id);
    switch (workload) {
      case STANDARD, HOT_ID, FEW -> uuid();
      case INTEGER -> decimal(shortScramble.apply(id));
      case URL -> {
        append(LONG_PREFIX);
        lettersAndDigits(280 + below(41));
      }
      case MIXED, MIXED_EVEN -> mixed(id);
      case PREFIX -> {
        append(LONG_PREFIX);
        uuid();
      }
      case ORDINARY_136 -> lettersAndDigits(136);
      case ORDINARY_72 -> lettersAndDigits(72);
      case EQUAL_HASHCODE -> {
        long bits = shortScramble.apply(id);
        for (int bit = 0; bit < ID_BITS; bit++) {
          append(EQUAL_HASHCODE_PAIRS[(int) (bits >>> bit) & 1]);
        }
      }
    }
    return Arrays.copyOf(bytes, length);
  }

  public Strings spellAll(long[] ids) {
    Strings strings = new Strings(ids.length, 40 * ids.length);
    for (long id : ids) {
      byte[] bytes = spell(id);
      strings.add(bytes, 0, bytes.length);
    }
    return strings;
  }

  private void mixed(long id) {
    int percent = below(100);
    if (id == 0) {
      append(PLACEHOLDER);
    } else if (below(100_000) == 0) {
      lettersAndDigits(1024 + below(MAX_BYTES - 1024));
    } else if (percent < 30) {
      uuid();
    } else if (percent < 50) {
      hex(scrambled, 16);
      for (int words = percent < 44 ? 1 : 3; words > 0; words--) { // MD5 or SHA-256
        hex(draw(), 16);
      }
    } else if (percent < 68) {
      decimal(shortScramble.apply(id));
    } else if (percent < 83) {
      append(pick(NAMES));
      bytes[length++] = '.';
      append(Long.toString(shortScramble.apply(id), 36).getBytes(UTF_8));
      append(pick(DOMAINS));
    } else if (percent < 95) {
      append(pick(PREFIXES));
      hex(scrambled, 16);
    } else {
      append(pick(NON_ASCII));
      bytes[length++] = '_';
      decimal(shortScramble.apply(id));
    }
  }

  /** A version 4 UUID, with the scramble in digits that the version and variant leave alone. */
  private void uuid() {
    long filler = draw();
    hex(scrambled >>> 32, 8);
    bytes[length++] = '-';
    hex(filler, 4);
    bytes[length++] = '-';
    hex(0x4000 | ((filler >>> 16) & 0xfff), 4);
    bytes[length++] = '-';
    hex(0x8000 | ((filler >>> 28) & 0x3fff), 4);
    bytes[length++] = '-';
    hex(filler >>> 48, 4);
    hex(scrambled, 8);
  }

  private void lettersAndDigits(int count) {
    base62(scrambled, 11); // 62^11 > 2^64
    while (length < count) {
      base62(draw(), Math.min(10, count - length));
    }
  }

  private void base62(long value, int digits) {
    long rest = value;
    for (int i = 0; i < digits; i++) {
      bytes[length++] = LETTERS_AND_DIGITS[(int) Long.remainderUnsigned(rest, 62)];
      rest = Long.divideUnsigned(rest, 62);
    }
  }

  private void hex(long value, int digits) {
    for (int digit = digits - 1; digit >= 0; digit--) {
      bytes[length++] = HEX[(int) (value >>> (4 * digit)) & 15];
    }
  }

  private void decimal(long value) {
    append(Long.toString(value).getBytes(UTF_8));
  }

  private void append(byte[] part) {
    System.arraycopy(part, 0, bytes, length, part.length);
    length += part.length;
  }

  private byte[] pick(byte[][] choices) {
    return choices[below(choices.length)];
  }

  private int below(int bound) {
    return (int) Math.unsignedMultiplyHigh(draw(), bound);
  }

  private long draw() {
    return Permutation.random(scrambled, draws++);
  }

  private static byte[][] utf8(String... texts) {
    return Arrays.stream(texts).map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new);
  }
}
