package dev.permacode.core.values;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;

/**
 * What the catalog keeps of a prefix or a domain, whose value may be erased: an at sign, a digest
 * of the text in lower case, a colon, and "x" or "X" for each character. So two differ only in case
 * just if their texts do. It has no key, since that would be stored beside it. It must not change.
 */
final class SealedText {
  /** No prefix or domain has it. */
  private static final String SIGN = "@";

  private SealedText() {}

  static boolean isOne(String text) {
    return text.startsWith(SIGN);
  }

  static String of(String text) {
    UUID digest =
        UUID.nameUUIDFromBytes(text.toLowerCase(Locale.ROOT).getBytes(StandardCharsets.UTF_8));
    StringBuilder sealed =
        new StringBuilder(
            SIGN + HexFormat.of().toHexDigits(digest.getLeastSignificantBits()) + ":");
    text.chars().forEach(each -> sealed.append(Character.isUpperCase(each) ? 'X' : 'x'));
    return sealed.toString();
  }

  /** The text, if one of the guesses is that in any case. */
  static Optional<String> open(String sealed, List<String> guesses) {
    return guesses.stream()
        .filter(guess -> of(guess).equalsIgnoreCase(sealed))
        .findFirst()
        .map(guess -> inCases(guess, sealed.substring(sealed.indexOf(':') + 1)));
  }

  private static String inCases(String text, String cases) {
    StringBuilder changed = new StringBuilder();
    for (int i = 0; i < text.length(); i++) {
      char each = text.charAt(i);
      changed.append(
          cases.charAt(i) == 'X' ? Character.toUpperCase(each) : Character.toLowerCase(each));
    }
    return changed.toString();
  }
}
