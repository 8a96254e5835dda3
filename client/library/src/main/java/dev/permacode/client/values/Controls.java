package dev.permacode.client.values;

/**
 * Changes that are no respelling, made where a respelling made its own. The dictionary holds about
 * as many of their results as it would hold respellings by chance.
 */
final class Controls {
  private final Dice dice = new Dice(0);

  /** Like {@code respelled}, with other characters wherever that differs from {@code value}. */
  String beside(String value, String respelled) {
    StringBuilder control = new StringBuilder(respelled);
    int shorter = Math.min(value.length(), respelled.length());
    int start = 0;
    while (start < shorter && value.charAt(start) == respelled.charAt(start)) {
      start++;
    }
    int tail = 0;
    while (start + tail < shorter && fromEnd(value, tail) == fromEnd(respelled, tail)) {
      tail++;
    }
    if (start + tail == respelled.length()) {
      // The respelling only took something out, so the control puts something else there.
      for (int at = start; at < value.length() - tail; at++) {
        control.insert(at, other(value.charAt(at)));
      }
    }
    for (int at = start; at < respelled.length() - tail; at++) {
      if (value.length() != respelled.length() || value.charAt(at) != respelled.charAt(at)) {
        control.setCharAt(at, other(respelled.charAt(at)));
      }
    }
    return control.toString();
  }

  private static char fromEnd(String value, int index) {
    return value.charAt(value.length() - 1 - index);
  }

  /** Another of the same class, so that the control is as likely an id as the respelling is. */
  private char other(char one) {
    for (String range : new String[] {"09", "az", "AZ"}) {
      if (one >= range.charAt(0) && one <= range.charAt(1)) {
        return other(one, range.charAt(0), range.charAt(1));
      }
    }
    return other(one, '\0', '\u00ff');
  }

  private char other(char one, char first, char last) {
    int count = last - first + 1;
    return (char) (first + (one - first + 1 + (int) (dice.fraction() * (count - 1))) % count);
  }
}
