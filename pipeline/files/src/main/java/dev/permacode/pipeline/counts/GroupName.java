package dev.permacode.pipeline.counts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.Sha256;
import dev.permacode.formats.Utf8;
import java.math.BigInteger;
import java.net.URLDecoder;
import java.util.HexFormat;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A group's name as the stem of a file's name. Bitmaps of different years are merged by it, so it
 * depends on nothing but the name, and must never change. No two names share a stem, even where
 * case is ignored.
 */
public final class GroupName {
  /** The one bitmap of rows that are not grouped. */
  static final String ALL = "@all";

  static final String NULL = "@null";
  private static final String BEFORE_DIGEST = "@@";
  private static final String EMPTY = "@empty";

  /** With any ending, this is within the 255 bytes that file systems allow. */
  private static final int MOST_CHARACTERS = 240;

  private static final int CHARACTERS_BEFORE_DIGEST = 160;

  /** Passed over by readers, taken for an option, or a device on Windows. */
  private static final Pattern BAD_START =
      Pattern.compile("(?i)[._-].*|(con|prn|aux|nul|com\\d|lpt\\d)(\\..*)?");

  private static final Pattern WHOLE_NAME =
      Pattern.compile("((?:[\\w.-]|%[0-9A-F]{2})+)(?:@[0-9a-f]+)?");
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\\\\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");
  private static final HexFormat ESCAPE = HexFormat.of().withUpperCase().withPrefix("%");

  private GroupName() {}

  /** The name, percent-encoded. If it has capitals, a number follows whose bits say which. */
  static String stem(byte[] name) {
    if (name.length == 0) {
      return EMPTY;
    }
    StringBuilder stem = new StringBuilder();
    BigInteger capitals = BigInteger.ZERO;
    for (int i = 0; i < name.length && stem.length() <= MOST_CHARACTERS; i++) {
      char next = (char) name[i];
      boolean plain = name[i] > 0 && (Character.isLetterOrDigit(next) || "._-".indexOf(next) >= 0);
      stem.append(plain ? String.valueOf(next) : ESCAPE.formatHex(name, i, i + 1));
      capitals = plain && Character.isUpperCase(next) ? capitals.setBit(i) : capitals;
    }
    if (BAD_START.matcher(stem).matches()) {
      stem.replace(0, 1, ESCAPE.formatHex(name, 0, 1));
    }
    if (capitals.signum() > 0) {
      stem.append('@').append(capitals.toString(16));
    }
    return stem.length() <= MOST_CHARACTERS
        ? stem.toString()
        : stem.substring(0, CHARACTERS_BEFORE_DIGEST) + BEFORE_DIGEST + Sha256.hexOf(name);
  }

  static boolean isAbridged(String stem) {
    return stem.contains(BEFORE_DIGEST);
  }

  /** The name that a stem stands for, unless it was null, too long or not text. */
  public static @Nullable String text(String stem) {
    byte[] name = bytes(stem);
    return name != null && Utf8.isValid(name, 0, name.length) ? new String(name, UTF_8) : null;
  }

  static byte @Nullable [] bytes(String stem) {
    Matcher whole = WHOLE_NAME.matcher(stem);
    if (!whole.matches()) {
      return stem.equals(EMPTY) ? new byte[0] : null;
    }
    return URLDecoder.decode(whole.group(1), ISO_8859_1).getBytes(ISO_8859_1);
  }

  /** The name on one line, with nothing that a terminal would act on; or else the stem. */
  public static String label(String stem) {
    return label(() -> stem, text(stem));
  }

  static String label(Supplier<String> stem, @Nullable String text) {
    return UNPRINTABLE
        .matcher(text == null || text.isEmpty() || text.startsWith("@") ? stem.get() : text)
        .replaceAll(found -> Matcher.quoteReplacement(escape(found.group())));
  }

  private static String escape(String character) {
    return switch (character) {
      case "\\" -> "\\\\";
      case "\t" -> "\\t";
      case "\n" -> "\\n";
      default -> HexFormat.of().withPrefix("\\x").formatHex(character.getBytes(UTF_8));
    };
  }
}
