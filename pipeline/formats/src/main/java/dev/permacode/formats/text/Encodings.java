package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Source;
import java.nio.charset.Charset;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Holds the encoding that the user gave against a file's first bytes, one to a character. */
final class Encodings {
  /** A mark alone isn't proof, since an id may start with those bytes. */
  private static final Pattern WIDE =
      Pattern.compile(
          "(\\xff\\xfe|\\xfe\\xff)[^\\x00]*\\x00|\\x00\\x00\\xfe\\xff|\\x00?([\\t-~]\\x00){4}");

  private Encodings() {}

  /** The file's encoding, with its byte order settled, so that a mark is read as any character. */
  static Charset of(Source source, @Nullable Charset given, String head) {
    Charset encoding = given == null ? UTF_8 : given;
    if (!isWide(encoding) && WIDE.matcher(head).lookingAt()) {
      throw source.invalid("it is in UTF-16 or UTF-32. Give its --encoding, such as utf-16.");
    }
    if (!encoding.equals(UTF_8) && head.startsWith(ByteOrderMark.TEXT)) {
      throw source.invalid("it starts with the mark of UTF-8. Read it without --encoding.");
    }
    if (!isWide(encoding) || encoding.name().endsWith("E")) {
      return encoding;
    }
    boolean bigEndian = head.startsWith("\376\377") || head.startsWith("\0");
    return Charset.forName(encoding.name() + (bigEndian ? "BE" : "LE"));
  }

  /** Read in pairs, other text gives valid characters, but not even a line break among them. */
  static void checkDecoded(Source source, Charset encoding, String head) {
    if (isWide(encoding)
        && head.length() > ByteOrderMark.skip(head)
        && head.chars().noneMatch(c -> c < 0x80)) {
      throw source.invalid("it doesn't seem to be in " + encoding + ". Check --encoding.");
    }
  }

  static boolean isWide(Charset encoding) {
    return encoding.name().startsWith("UTF-16") || encoding.name().startsWith("UTF-32");
  }
}
