package dev.permacode.cli.rehearsal;

import dev.permacode.core.Digests;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.ValueKind;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.UUID;

/** The two kinds of column that take different code: ids of one shape, and a mixture. */
enum MadeUpIds {
  MIXED(ValueKind.BYTES),
  UUIDS(ValueKind.UUID);

  /** So many rows in ten have an id that is not yet known. */
  private static final int NEW_IN_TEN = 4;

  final ValueKind kind;

  MadeUpIds(ValueKind kind) {
    this.kind = kind;
  }

  /**
   * Rows of users from {@code known} to {@code limit}, and of earlier ones, some far more often.
   */
  Strings rows(SplittableRandom random, int count, int known, int limit) {
    Strings rows = new Strings();
    while (rows.count() < count) {
      if (known == 0) {
        rows.add(of(rows.count()));
      } else if (random.nextInt(10) < NEW_IN_TEN) {
        rows.add(of(random.nextInt(known, limit)));
      } else {
        rows.add(of((int) Math.pow(known, Math.sqrt(random.nextDouble()))));
      }
    }
    return rows;
  }

  String of(int user) {
    long bits = Digests.mix(user + 1L);
    return switch (this == UUIDS ? 0 : user % 16) {
      case 0, 1, 2, 3, 4, 5, 6 ->
          new UUID((bits & ~0xF000L) | 0x4000L, Digests.mix(bits) >>> 2 | Long.MIN_VALUE)
              .toString();
      case 7, 8, 9 -> HexFormat.of().toHexDigits(bits) + HexFormat.of().toHexDigits(~bits * bits);
      case 10, 11, 12 -> Long.toString(bits >>> (1 + user % 23));
      case 13 -> Long.toString(bits, Character.MAX_RADIX) + "@example.org";
      case 14 -> "https://example.org/visitors/" + Long.toHexString(bits);
      default -> "\u00e9".repeat(user % 1009 == 0 ? 400 : user % 37) + user;
    };
  }
}
