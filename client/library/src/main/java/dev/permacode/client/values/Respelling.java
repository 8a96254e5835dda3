package dev.permacode.client.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.values.Cells;
import dev.permacode.core.values.ValueKind;
import java.nio.charset.Charset;
import java.text.Normalizer;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A change that leaves an id the same id. It returns the value itself where it doesn't apply.
 *
 * @param how completes "the dictionary holds them ..."
 */
record Respelling(String how, UnaryOperator<String> change) {
  private static final Charset WINDOWS = Charset.forName("windows-1252");
  private static final Pattern PERCENT = Pattern.compile("%(\\p{XDigit}{2})");
  private static final int MOST_DIGITS = 24;

  /** Where .NET and SQL Server put each of a UUID's bytes. */
  private static final int[] GUID_ORDER = {3, 2, 1, 0, 5, 4, 7, 6, 8, 9, 10, 11, 12, 13, 14, 15};

  static final List<Respelling> ALL =
      Stream.concat(
              Stream.of(
                  ofText("in lower case", text -> text.toLowerCase(Locale.ROOT)),
                  ofText("in upper case", text -> text.toUpperCase(Locale.ROOT)),
                  new Respelling("without padding", Cells::unpadded),
                  new Respelling("without quotes", Cells::unquoted),
                  new Respelling("in quotes", value -> '"' + value + '"'),
                  ofKind("as plain integers", ValueKind.INTEGER, integer -> integer),
                  ofKind("as floats", ValueKind.INTEGER, integer -> integer + ".0"),
                  new Respelling("without separators", value -> value.replace(",", "")),
                  ofKind("as canonical UUIDs", ValueKind.UUID, uuid -> uuid),
                  ofKind("in upper case", ValueKind.UUID, Respelling::upper),
                  ofKind("without hyphens", ValueKind.UUID, Respelling::digits),
                  ofKind("without hyphens", ValueKind.UUID, uuid -> upper(digits(uuid))),
                  ofKind("in braces", ValueKind.UUID, uuid -> '{' + uuid + '}'),
                  ofKind("in braces", ValueKind.UUID, uuid -> '{' + upper(uuid) + '}'),
                  new Respelling("as UUIDs in another byte order", Respelling::fromGuid),
                  new Respelling("as raw bytes", value -> fromHex(value, digits(value))),
                  new Respelling("in hex", Respelling::toHex),
                  new Respelling("without a prefix", value -> withoutHexPrefix(value)),
                  new Respelling("without percent signs", Respelling::percentDecoded),
                  ofText("with composed accents", text -> normalized(text, Normalizer.Form.NFC)),
                  ofText("with separate accents", text -> normalized(text, Normalizer.Form.NFD)),
                  new Respelling("in UTF-8", Respelling::fromWindows),
                  new Respelling("in another encoding", Respelling::toWindows)),
              IntStream.rangeClosed(2, MOST_DIGITS).mapToObj(Respelling::withZerosTo))
          .toList();

  private static Respelling ofText(String how, UnaryOperator<String> change) {
    return new Respelling(
        how, value -> Cells.isText(value) ? Cells.ofText(change.apply(Cells.text(value))) : value);
  }

  private static Respelling ofKind(
      String how, ValueKind kind, UnaryOperator<String> fromCanonical) {
    return new Respelling(how, value -> kind.canonical(value).map(fromCanonical).orElse(value));
  }

  private static Respelling withZerosTo(int width) {
    return new Respelling(
        "with leading zeros",
        value ->
            value.length() < width && value.chars().allMatch(c -> c >= '0' && c <= '9')
                ? "0".repeat(width - value.length()) + value
                : value);
  }

  private static String upper(String uuid) {
    return uuid.toUpperCase(Locale.ROOT);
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
  private static String fromHex(String value, String hex) {
    boolean isHex =
        hex.length() >= 32 && hex.length() % 2 == 0 && hex.chars().allMatch(HexFormat::isHexDigit);
    return isHex ? Cells.of(HexFormat.of().parseHex(hex)) : value;
  }

  private static String toHex(String value) {
    return Cells.isText(value) ? value : HexFormat.of().formatHex(Cells.bytes(value));
  }

  private static String withoutHexPrefix(String value) {
    return value.startsWith("0x") || value.startsWith("\\x") ? value.substring(2) : value;
  }

  private static String percentDecoded(String value) {
    return PERCENT
        .matcher(value)
        .replaceAll(code -> "\\" + (char) HexFormat.fromHexDigits(code.group(1)));
  }

  private static String normalized(String text, Normalizer.Form form) {
    return Normalizer.normalize(text, form);
  }

  private static String fromWindows(String value) {
    return Cells.of(new String(Cells.bytes(value), WINDOWS).getBytes(UTF_8));
  }

  /** This also undoes UTF-8 that was taken for Windows-1252, and encoded again. */
  private static String toWindows(String value) {
    String text = Cells.text(value);
    return WINDOWS.newEncoder().canEncode(text) ? Cells.of(text.getBytes(WINDOWS)) : value;
  }
}
