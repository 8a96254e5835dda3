package dev.permacode.core.values;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What tells a value once its bytes are gone: a print of those bytes, and then one of its standard
 * text under each kind that would write it otherwise. They say nothing without the seed.
 */
public record Prints(List<Print> all) {
  /** The kinds that read several spellings as one id. */
  public static final List<ValueKind> KINDS = List.of(ValueKind.UUID, ValueKind.INTEGER);

  private static final List<ValueKind> BY_NUMBER =
      List.of(ValueKind.BYTES, ValueKind.UUID, ValueKind.INTEGER);
  private static final int PRINT_BYTES = 1 + Integer.BYTES + 2 * Long.BYTES;

  /**
   * One text's 128 bits of the digest in its tombstone (R3).
   *
   * @param kind the one whose standard text it is of, or {@code BYTES} for the value's own bytes
   * @param hint 32 bits of the text's hash, under a mask, by which few strings need a digest
   */
  public record Print(ValueKind kind, int hint, long high, long low) {
    static Print of(KeyedHash hash, ValueKind kind, Strings texts, int row) {
      long[] digest = hash.digest(texts, row);
      return new Print(
          kind, hash.hint(texts, row) ^ hash.maskOf(digest[0], digest[1]), digest[0], digest[1]);
    }

    /** As {@link KeyedHash#hint} gives it for the text. */
    public int bareHint(KeyedHash hash) {
      return hint ^ hash.maskOf(high, low);
    }
  }

  /** A tombstone has only the first. */
  public static Prints of(KeyedHash hash, Strings values, int row) {
    List<Print> all = new ArrayList<>(List.of(Print.of(hash, ValueKind.BYTES, values, row)));
    for (ValueKind kind : KINDS) {
      respelled(kind, values, row).ifPresent(text -> all.add(Print.of(hash, kind, text, 0)));
    }
    return new Prints(List.copyOf(all));
  }

  /** The value's standard text as the only row, if it is an id of the kind in another spelling. */
  public static Optional<Strings> respelled(ValueKind kind, Strings values, int row) {
    if (values.isErased(row) || kind.isStandard(values, row)) {
      return Optional.empty();
    }
    return kind.canonical(Cells.of(values, row))
        .map(
            text -> {
              Strings one = new Strings(1, text.length());
              Cells.add(text, one);
              return one;
            });
  }

  /** The print of the value's own bytes. */
  public Print exact() {
    return all.get(0);
  }

  public byte[] toBytes() {
    ByteBuffer out = ByteBuffer.allocate(all.size() * PRINT_BYTES).order(LITTLE_ENDIAN);
    for (Print each : all) {
      out.put((byte) BY_NUMBER.indexOf(each.kind));
      out.putInt(each.hint).putLong(each.high).putLong(each.low);
    }
    return out.array();
  }

  public static Prints read(byte[] bytes) {
    int count = bytes.length / PRINT_BYTES;
    if (count == 0 || count > BY_NUMBER.size() || bytes.length % PRINT_BYTES != 0) {
      throw malformed();
    }
    ByteBuffer in = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    List<Print> all = new ArrayList<>(count);
    while (in.hasRemaining()) {
      int kind = Byte.toUnsignedInt(in.get());
      if (kind >= BY_NUMBER.size() || (kind == 0) != all.isEmpty()) {
        throw malformed();
      }
      all.add(new Print(BY_NUMBER.get(kind), in.getInt(), in.getLong(), in.getLong()));
    }
    return new Prints(all);
  }

  private static PermacodeException malformed() {
    return PermacodeException.invalid("The prints of an erased value are malformed.");
  }
}
