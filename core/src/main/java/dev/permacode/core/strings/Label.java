package dev.permacode.core.strings;

import dev.permacode.core.Digests;

/**
 * What an imported string has beside its bytes. Its <em>position</em>, which is the code that a
 * load would have given it, still says where it is stored, but no longer is its code.
 *
 * <p>An import's labels also list its codes in rising order, one at each position, each with the
 * way to its string. So decoding needs no structure besides the strings' own.
 *
 * @param code the string's own
 * @param skipped the code that is listed here, less this position: how many gaps lie below that
 *     code
 * @param target the position of the string that has the listed code
 * @param erased whether its bytes are only a {@linkplain KeyedHash#erase tombstone}. A string that
 *     was not imported may have a label for this alone.
 */
public record Label(long code, long skipped, long target, boolean erased) {
  static final int WORDS = 3;

  public Label(long code, long skipped, long target) {
    this(code, skipped, target, false);
  }

  static Label ofWords(long first, long second, long third) {
    return new Label(first, second >> 1, third, (second & 1) != 0);
  }

  void toWords(long[] into, int at) {
    into[at] = code;
    into[at + 1] = (skipped << 1) | (erased ? 1 : 0);
    into[at + 2] = target;
  }

  /** The code of its string, which is at this position. */
  public long codeAt(long position) {
    return code == Codes.NONE ? position : code;
  }

  public Label asErased() {
    return new Label(code, skipped, target, true);
  }

  /** A labelled string's digest term is this of the one that it would have, plus a listing's. */
  public static long termOfCode(long bareTerm, long code) {
    return Digests.mix(bareTerm + code);
  }

  public static long termOfListing(long skipped, long target) {
    return Digests.mix(Digests.mix(skipped) + target);
  }
}
