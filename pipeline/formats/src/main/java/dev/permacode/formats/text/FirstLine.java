package dev.permacode.formats.text;

import static dev.permacode.formats.text.ValueProfile.ENOUGH_VALUES;
import static dev.permacode.formats.text.ValueProfile.LONG_VALUE_BYTES;

import java.util.regex.Pattern;

/**
 * Tells whether a list's first value may be a header that no usual name gives away: the only word
 * above many ids, or the only number where it is pandas' {@code 0}. One more like it settles that.
 */
final class FirstLine {
  private static final Pattern WORDS = Pattern.compile("[\\p{L}_][\\p{L}_ .-]*+");

  private final String value;
  private final boolean isShort;

  FirstLine(Rows row) {
    value = row.valueText();
    isShort = row.valueLength < LONG_VALUE_BYTES;
  }

  boolean mayBeHeader(ValueProfile all) {
    boolean standsAlone =
        value.equals("0") ? all.hasOneNumber() : all.hasOneWord() && WORDS.matcher(value).matches();
    boolean othersAreLong = all.noLongerThan(LONG_VALUE_BYTES - 1) == (isShort ? 1 : 0);
    return standsAlone && all.count() > (othersAreLong ? 2 : ENOUGH_VALUES);
  }
}
