package dev.permacode.core.values;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.Tag;
import java.io.Serializable;
import java.math.BigDecimal;
import java.util.regex.Pattern;

/** A part of a whole. It is exact, so that one row in a hundred is never over 1%. */
public record Fraction(@Tag(1) long billionths) implements Serializable {
  public static final Fraction NONE = new Fraction(0);

  private static final int DECIMALS = 9;
  private static final long WHOLE = 1_000_000_000;
  private static final Pattern WRITTEN = Pattern.compile("\\d{0,3}\\.?\\d{1,20}%?");

  public Fraction {
    if (billionths < 0 || billionths > WHOLE) {
      throw notOne();
    }
  }

  /** From "1%" or "0.01". */
  public static Fraction parse(String text) {
    if (!WRITTEN.matcher(text).matches()) {
      throw notOne();
    }
    BigDecimal number = new BigDecimal(text.replace("%", ""));
    try {
      return new Fraction(
          number.movePointRight(DECIMALS - (text.endsWith("%") ? 2 : 0)).longValueExact());
    } catch (ArithmeticException tooFineOrLarge) {
      throw notOne();
    }
  }

  private static PermacodeException notOne() {
    return PermacodeException.invalid(
        "A share is written as 1% or 0.01. It is from 0 to 100%, in steps of a billionth.");
  }

  /** The least share of one digit that {@link #allows} so many. */
  public static Fraction roundedUp(long some, long all) {
    for (long step = 1; ; step *= 10) {
      for (int digit = 1; digit < 10; digit++) {
        if (new Fraction(digit * step).allows(some, all)) {
          return new Fraction(digit * step);
        }
      }
    }
  }

  public boolean allows(long some, long all) {
    BigDecimal most = BigDecimal.valueOf(billionths, DECIMALS).multiply(BigDecimal.valueOf(all));
    return BigDecimal.valueOf(some).compareTo(most) <= 0;
  }

  @Override
  public String toString() {
    return BigDecimal.valueOf(billionths, DECIMALS - 2).stripTrailingZeros().toPlainString() + "%";
  }
}
