package dev.permacode.client.values;

import static dev.permacode.client.values.Respelling.Form.ACCENTED;
import static dev.permacode.client.values.Respelling.Form.ANY;
import static dev.permacode.client.values.Respelling.Form.DIGITS;
import static dev.permacode.client.values.Respelling.Form.INTEGER;
import static dev.permacode.client.values.Respelling.Form.NOT_ASCII;
import static dev.permacode.client.values.Respelling.Form.TEXT;
import static dev.permacode.client.values.Respelling.Form.UUID;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Uuids;
import dev.permacode.core.values.ValueKind;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.text.Normalizer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A change that leaves an id the same id.
 *
 * @param how completes "the dictionary holds them ..."
 * @param change is given a value in that form, and may return it as it is
 * @param certain whether no two ids would differ only by it, so that one that is held is proof
 */
record Respelling(String how, Form form, UnaryOperator<String> change, boolean certain) {
  /** What several respellings start from. Most values have few forms, which spares most work. */
  enum Form {
    ANY,
    /** Decoded from UTF-8. */
    TEXT,
    NOT_ASCII,
    /** Decoded from UTF-8. */
    ACCENTED,
    DIGITS,
    UUID,
    INTEGER;

    Respelling to(String how, UnaryOperator<String> change) {
      return new Respelling(how, this, change, false);
    }

    Respelling surelyTo(String how, UnaryOperator<String> change) {
      return new Respelling(how, this, change, true);
    }

    Optional<String> of(String value) {
      Optional<String> same = Optional.of(value);
      return switch (this) {
        case ANY -> same;
        case TEXT -> same.filter(Cells::isText).map(Cells::text);
        case NOT_ASCII -> same.filter(cell -> !Cells.isWithin(cell, ' ', '~'));
        case ACCENTED -> NOT_ASCII.of(value).flatMap(TEXT::of);
        case DIGITS -> same.filter(cell -> Cells.isWithin(cell, '0', '9'));
        case UUID -> ValueKind.UUID.canonical(value);
        case INTEGER -> ValueKind.INTEGER.canonical(value);
      };
    }
  }

  private static final Charset WINDOWS = Charset.forName("windows-1252");
  private static final Pattern PERCENT = Pattern.compile("%(\\p{XDigit}{2})");
  private static final Pattern BASE64_UUID = Pattern.compile("[\\w+/-]{21}[AQgw](==)?");

  /** Spaces that don't break or have no width, and byte order marks, at either end. */
  private static final Pattern UNSEEN =
      Pattern.compile("^[\\p{Z}\\p{Cf}]++|[\\p{Z}\\p{Cf}]{1,64}+$");

  private static final int MOST_DIGITS = 24;

  /** Where .NET and SQL Server put each of a UUID's bytes. */
  private static final int[] GUID_ORDER = {3, 2, 1, 0, 5, 4, 7, 6, 8, 9, 10, 11, 12, 13, 14, 15};

  static final List<Respelling> ALL =
      Stream.concat(
              Stream.of(
                  TEXT.to("in lower case", text -> Cells.ofText(text.toLowerCase(Locale.ROOT))),
                  TEXT.to("in upper case", text -> Cells.ofText(upper(text))),
                  ANY.to("without padding", Cells::unpadded),
                  ANY.to("without quotes", Cells::unquoted),
                  ANY.to("in quotes", value -> '"' + value + '"'),
                  INTEGER.to("as plain integers", integer -> integer),
                  INTEGER.to("as floats", integer -> integer + ".0"),
                  INTEGER.to("with the other sign, as 64 bits", Respelling::otherSign),
                  ANY.to("as plain integers", Respelling::withoutDecimalComma),
                  ANY.to("without separators", value -> value.replace(",", "")),
                  UUID.to("as canonical UUIDs", uuid -> uuid),
                  UUID.to("in upper case", Respelling::upper),
                  UUID.to("without hyphens", Respelling::digits),
                  UUID.to("without hyphens", uuid -> upper(digits(uuid))),
                  UUID.to("in braces", uuid -> '{' + uuid + '}'),
                  UUID.to("in braces", uuid -> '{' + upper(uuid) + '}'),
                  NOT_ASCII.to("as UUIDs in another byte order", Respelling::fromGuid),
                  ANY.to("as raw bytes", Respelling::fromHex),
                  NOT_ASCII.to("in hex", value -> HexFormat.of().formatHex(Cells.bytes(value))),
                  ANY.to("as canonical UUIDs", Respelling::fromBase64),
                  ANY.to("without a prefix", Respelling::withoutPrefix),
                  ANY.to("without percent signs", Respelling::percentDecoded),
                  ACCENTED.surelyTo(
                      "with composed accents", text -> normal(text, Normalizer.Form.NFC)),
                  ACCENTED.surelyTo(
                      "with separate accents", text -> normal(text, Normalizer.Form.NFD)),
                  ACCENTED.to(
                      "without unseen padding",
                      text -> Cells.ofText(UNSEEN.matcher(text).replaceAll(""))),
                  NOT_ASCII.to("in UTF-8", Respelling::fromWindows),
                  ACCENTED.to("in another encoding", Respelling::toWindows)),
              IntStream.rangeClosed(2, MOST_DIGITS).mapToObj(Respelling::withZerosTo))
          .toList();

  private static Respelling withZerosTo(int width) {
    return DIGITS.to(
        "with leading zeros", digits -> "0".repeat(Math.max(0, width - digits.length())) + digits);
  }

  private static String upper(String text) {
    return text.toUpperCase(Locale.ROOT);
  }

  private static String digits(String uuid) {
    return uuid.replace("-", "");
  }

  private static String fromGuid(String value) {
    if (value.length() != GUID_ORDER.length) {
      return value;
    }
    StringBuilder reordered = new StringBuilder();
    IntStream.of(GUID_ORDER).forEach(place -> reordered.append(value.charAt(place)));
    return ValueKind.UUID.canonical(reordered.toString()).orElse(value);
  }

  /** Only of a digest's length, since short hex is also a decimal number or a word. */
  private static String fromHex(String value) {
    String hex = digits(value);
    boolean isHex = hex.length() >= 2 * Uuids.BYTES && hex.length() % 2 == 0;
    for (int at = 0; isHex && at < hex.length(); at++) {
      isHex = HexFormat.isHexDigit(hex.charAt(at));
    }
    return isHex ? Cells.of(HexFormat.of().parseHex(hex)) : value;
  }

  private static String fromBase64(String value) {
    if (!BASE64_UUID.matcher(value).matches()) {
      return value;
    }
    byte[] bytes = Base64.getDecoder().decode(value.replace('-', '+').replace('_', '/'));
    return ValueKind.UUID.canonical(Cells.of(bytes)).orElse(value);
  }

  /** Java and SQL have no unsigned 64 bits, so half of a column of hashes turns negative there. */
  private static String otherSign(String integer) {
    if (integer.length() > MOST_DIGITS) {
      return integer;
    }
    BigInteger number = new BigInteger(integer);
    if (number.signum() < 0 && number.bitLength() < Long.SIZE) {
      return Long.toUnsignedString(number.longValue());
    }
    return number.bitLength() == Long.SIZE ? Long.toString(number.longValue()) : integer;
  }

  private static String withoutDecimalComma(String value) {
    return value.endsWith(",0") ? value.substring(0, value.length() - 2) : value;
  }

  /** Of hex, or the apostrophe that makes a spreadsheet keep digits as text. */
  private static String withoutPrefix(String value) {
    if (value.startsWith("'")) {
      return value.substring(1);
    }
    return value.startsWith("0x") || value.startsWith("\\x") ? value.substring(2) : value;
  }

  private static String percentDecoded(String value) {
    return value.indexOf('%') < 0
        ? value
        : PERCENT
            .matcher(value)
            .replaceAll(code -> "\\" + (char) HexFormat.fromHexDigits(code.group(1)));
  }

  private static String normal(String text, Normalizer.Form form) {
    return Cells.ofText(Normalizer.normalize(text, form));
  }

  private static String fromWindows(String value) {
    return Cells.of(new String(Cells.bytes(value), WINDOWS).getBytes(UTF_8));
  }

  /** This also undoes UTF-8 that was taken for Windows-1252, and encoded again. */
  private static String toWindows(String text) {
    return WINDOWS.newEncoder().canEncode(text)
        ? Cells.of(text.getBytes(WINDOWS))
        : Cells.ofText(text);
  }
}
