package dev.permacode.formats.text;

import java.util.regex.Pattern;

/**
 * Tells whether a list's first value may be a header that no usual name gives away: the only word
 * above many ids, or the only number where it is pandas' {@code 0}. One more like it settles that.
 */
final class FirstLine {
  private static final Pattern WORDS = Pattern.compile("[\\p{L}_][\\p{L}_ .-]*+");

  private final boolean isWord;
  private boolean standsAlone;
  private long others;
  private int shortest = Integer.MAX_VALUE;

  FirstLine(String value) {
    isWord = WORDS.matcher(value).matches();
    standsAlone = isWord || value.equals("0");
  }

  /** Of each later value that is not empty. */
  void compare(Rows row) {
    if (standsAlone) {
      int at = row.valueStart;
      int end = at + row.valueLength;
      while (at < end && isAlike(row.value[at])) {
        at++;
      }
      standsAlone = at < end;
      others++;
      shortest = Math.min(shortest, row.valueLength);
    }
  }

  private boolean isAlike(byte next) {
    boolean isDigit = next >= '0' && next <= '9';
    return isWord ? !isDigit && next != '@' : isDigit;
  }

  boolean mayBeHeader() {
    return standsAlone
        && others >= (shortest >= TableCheck.LONG_VALUE_BYTES ? 2 : TableCheck.ENOUGH_VALUES);
  }
}
