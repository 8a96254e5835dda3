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
 */
public record Label(long code, long skipped, long target) {
  static final int WORDS = 3;

  /** A labelled string's digest term is this of the one that it would have, plus a listing's. */
  public static long termOfCode(long bareTerm, long code) {
    return Digests.mix(bareTerm + code);
  }

  public static long termOfListing(long skipped, long target) {
    return Digests.mix(Digests.mix(skipped) + target);
  }
}
