package dev.permacode.core.values;

import dev.permacode.core.values.Spelling.Family;
import dev.permacode.core.values.Spelling.Style;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * About how many distinct values of a {@link Variety} there are, of any length: mostly to within a
 * third. Each value sets one bit by its hash, and each eight bits are half as likely as the eight
 * before. The census of a union is the union of the bits, so it is kept as one {@link Spelling}.
 */
final class Census {
  private static final int BITS_PER_HALVING = 8;
  private static final int MOST_HALVINGS = 40;

  /** Of n values, 8 log2(n) bits less so many are set on average. */
  private static final double BITS_SHORT = 21.3;

  /** The hash tells no more values apart. */
  private static final long MOST_COUNTED = 1L << 32;

  /** Of ids in base 62, a tenth or more look it. */
  private static final int RAREST_SHARE = 32;

  /** The sizes of these spellings start here, above any edition of the scan. */
  private static final int FIRST_SIZE = 100;

  private static final Pattern TEXT = Pattern.compile("(?:[0-9a-f]{2}){1," + MOST_HALVINGS + "}");

  private final Variety variety;
  private final BitSet bits = new BitSet();

  Census(Variety variety) {
    this.variety = variety;
  }

  /** The union of those among the spellings. */
  static Census of(Variety variety, List<Spelling> spellings) {
    Census union = new Census(variety);
    for (Spelling each : spellings) {
      if (isOf(variety, each)) {
        union.bits.or(BitSet.valueOf(HexFormat.of().parseHex(each.text())));
      }
    }
    return union;
  }

  static boolean isOf(Variety variety, Spelling spelling) {
    return spelling.size() == FIRST_SIZE + variety.ordinal() && isOne(spelling);
  }

  static boolean isOne(Spelling spelling) {
    return spelling.family() == Family.TEXT
        && spelling.style() == Style.MANY
        && spelling.size() >= FIRST_SIZE
        && spelling.size() < FIRST_SIZE + Variety.values().length
        && TEXT.matcher(spelling.text()).matches();
  }

  /** The union of the censuses of this one's variety among the spellings. */
  static Spelling merged(Spelling census, List<Spelling> spellings) {
    return of(Variety.values()[census.size() - FIRST_SIZE], spellings).spelling();
  }

  /** Returns whether that changed it. */
  boolean add(long hash) {
    int halvings = Math.min(Long.numberOfLeadingZeros(hash), MOST_HALVINGS - 1);
    int nextThreeBits = (int) ((hash << (halvings + 1)) >>> (Long.SIZE - 3));
    int bit = halvings * BITS_PER_HALVING + nextThreeBits;
    if (bits.get(bit)) {
      return false;
    }
    bits.set(bit);
    return true;
  }

  Spelling spelling() {
    String text = HexFormat.of().formatHex(bits.toByteArray());
    return new Spelling(Family.TEXT, Style.MANY, FIRST_SIZE + variety.ordinal(), text);
  }

  /** About 25 values show it. */
  boolean showsMany() {
    return bits.cardinality() >= 2 * BITS_PER_HALVING;
  }

  /** Whether its values are too few, among so many strings, to be more than junk. */
  boolean isRareAmong(long strings) {
    double values = StrictMath.pow(2, (bits.cardinality() + BITS_SHORT) / BITS_PER_HALVING);
    return values * RAREST_SHARE < Math.min(strings, MOST_COUNTED);
  }
}
