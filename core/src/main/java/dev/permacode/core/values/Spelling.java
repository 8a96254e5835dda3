package dev.permacode.core.values;

import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.Locale;

/**
 * One trait of how a value is written, such as "a UUID, in upper case". A dictionary of any size
 * has few. Two are <em>rivals</em> if one id could be written in both.
 *
 * @param size a count of digits or characters where one matters, and otherwise 0
 * @param text a numbered id's prefix, a domain, a null marker, a level of {@link Variety}, or a
 *     detail of the style, such as which quotes
 */
public record Spelling(
    @Tag(1) Family family, @Tag(2) Style style, @Tag(3) int size, @Tag(4) String text) {
  /** Stands for more prefixes than are kept: the values are names, and not numbered ids. */
  static final Spelling MANY_PREFIXES = new Spelling(Family.NUMBERED, Style.MANY, 0, "");

  /** Stands for more domains than are kept. */
  static final Spelling MANY_DOMAINS = domain("");

  /** Of an id whose padding is invisible or inside quotes, so that no kind reads it. */
  static final Spelling UNREAD_PADDING = new Spelling(Family.TEXT, Style.MANY, 88, "");

  /** Of a value that was erased, and so may have had any spelling. */
  static final Spelling ERASED_UNREAD = new Spelling(Family.TEXT, Style.MANY, 87, "");

  /** Every value has it. Its size rises when the scan learns new spellings. */
  static final Spelling SCAN_EDITION = new Spelling(Family.TEXT, Style.MANY, 5, "");

  /** Below the 26 letters, so that a counter in base 62 has too many before it has two cases. */
  static final int MOST_PREFIXES = 16;

  static final int MOST_DOMAINS = 32;

  /** A kind of id. The names are stored. */
  public enum Family {
    @Tag(0)
    TEXT("text"),
    @Tag(1)
    UUID("a UUID"),
    @Tag(2)
    INTEGER("an integer"),
    /** Each length is a family of its own. */
    @Tag(3)
    HEX("a hexadecimal id"),
    /** A prefix and a number, as in user_17. Each prefix is a family of its own. */
    @Tag(4)
    NUMBERED("an id"),
    @Tag(5)
    EMAIL("an e-mail address");

    private final String one;

    Family(String one) {
      this.one = one;
    }
  }

  /** The styles of an aspect are each other's alternatives. */
  enum Aspect {
    WRAPPING,
    LAYOUT,
    CASE,
    ZEROS,
    SIGN,
    NOTATION,
    RANGE,
    ENCODING,
    ACCENTS,
    /** Of styles that have no alternative. */
    NONE
  }

  /** The names are stored. */
  public enum Style {
    @Tag(0)
    BARE(Aspect.WRAPPING, "with nothing around it"),
    @Tag(1)
    QUOTED(Aspect.WRAPPING, "in quotes"),
    @Tag(2)
    PADDED(Aspect.WRAPPING, "with padding"),
    @Tag(3)
    BRACED(Aspect.WRAPPING, "in braces"),
    @Tag(4)
    PREFIXED(Aspect.WRAPPING, "with a prefix"),
    @Tag(5)
    HYPHENS(Aspect.LAYOUT, "with hyphens"),
    @Tag(6)
    DIGITS(Aspect.LAYOUT, "as digits without hyphens"),
    @Tag(7)
    RAW(Aspect.LAYOUT, "as raw bytes"),
    @Tag(8)
    LOWER(Aspect.CASE, "in lower case"),
    @Tag(9)
    UPPER(Aspect.CASE, "in upper case"),
    @Tag(10)
    MIXED(Aspect.CASE, "in mixed case"),
    @Tag(11)
    PREFIX(Aspect.CASE, "that starts with %2$s"),
    @Tag(12)
    NO_ZEROS(Aspect.ZEROS, "of length %d without leading zeros"),
    @Tag(13)
    ZEROS(Aspect.ZEROS, "with leading zeros to length %d"),
    @Tag(14)
    UNSIGNED(Aspect.SIGN, "without a sign"),
    @Tag(15)
    SIGNED(Aspect.SIGN, "with a needless sign"),
    @Tag(16)
    WHOLE(Aspect.NOTATION, "without a point"),
    @Tag(17)
    FRACTION(Aspect.NOTATION, "as a float or a decimal of scale %d"),
    @Tag(18)
    EXPONENT(Aspect.NOTATION, "in scientific notation"),
    @Tag(19)
    UTF_8(Aspect.ENCODING, "in UTF-8"),
    @Tag(20)
    NOT_UTF_8(Aspect.ENCODING, "in an encoding other than UTF-8"),
    @Tag(21)
    COMPOSED(Aspect.ACCENTS, "with composed accents"),
    @Tag(22)
    SEPARATE(Aspect.ACCENTS, "with separate accents"),
    @Tag(30)
    ENCODED_TWICE(Aspect.ENCODING, "encoded as UTF-8 twice"),

    // No kind reads those from here on.
    @Tag(31)
    UNSEEN(Aspect.WRAPPING, "with an invisible character as padding"),
    @Tag(32)
    BASE_64(Aspect.LAYOUT, "in Base64"),
    @Tag(33)
    SPREADSHEET(Aspect.NOTATION, "with a comma or an apostrophe"),
    @Tag(34)
    SIGNED_64(Aspect.RANGE, "of 64 bits with a sign"),
    @Tag(35)
    UNSIGNED_64(Aspect.RANGE, "of 64 bits without a sign"),

    /** It counts as a case, which is the one thing that is noted of every address. */
    @Tag(36)
    PERCENT_ENCODED(Aspect.CASE, "with percent-encoding"),

    // These are a suspicion by themselves.
    @Tag(23)
    NULL_MARKER,
    /** A float that may have lost digits. */
    @Tag(24)
    ROUNDED,

    // These show that what looks like a spelling is chance.
    /** Bytes that are no text, of which any may come first or last. */
    @Tag(25)
    BINARY,
    /** An id in base 36 or 62, of which some spell hex, numbers and words of their length. */
    @Tag(26)
    CODE,
    @Tag(27)
    MANY,
    /** Text without a digit, as a name or a country is. */
    @Tag(28)
    WORD,
    @Tag(29)
    NOT_A_WORD;

    private final Aspect aspect;
    private final String how;

    Style() {
      this(Aspect.NONE, "");
    }

    Style(Aspect aspect, String how) {
      this.aspect = aspect;
      this.how = how;
    }
  }

  /** Says that a dictionary's first strings, so many of them, have had this edition's scan. */
  static Spelling scanOf(long strings) {
    return new Spelling(Family.TEXT, Style.MANY, SCAN_EDITION.size, Long.toString(strings));
  }

  /** Of an address in mixed case. */
  static Spelling domain(String name) {
    return new Spelling(Family.EMAIL, Style.MANY, 0, name);
  }

  boolean isOfADomain() {
    return family == Family.EMAIL && style == Style.MANY;
  }

  /** What {@link #scanOf} was given, or 0 for any other spelling. */
  long scanned() {
    boolean isScan = family == Family.TEXT && style == Style.MANY && size == SCAN_EDITION.size;
    return isScan && text.matches("\\d{1,18}") ? Long.parseLong(text) : 0;
  }

  /** Whether it is that of the empty string, or of spaces alone. */
  public boolean isBlank() {
    return style == Style.NULL_MARKER && text.isBlank();
  }

  Aspect aspect() {
    return isOfADomain() ? Aspect.CASE : style.aspect;
  }

  /** Whether it only says more of a spelling that the same value has without a text. */
  boolean isDetail() {
    return !text.isEmpty()
        && switch (style) {
          case QUOTED, PADDED, BRACED, PREFIXED, HYPHENS, EXPONENT -> true;
          default -> false;
        };
  }

  /** Whether it tells of the zeros after a numbered id's prefix. */
  boolean followsPrefix() {
    return family == Family.TEXT && aspect() == Aspect.ZEROS;
  }

  /** Whether it is kept only while there are few prefixes. */
  boolean needsFewPrefixes() {
    return followsPrefix() || (family == Family.TEXT && isDetail() && size > 0);
  }

  /** Whether its text is a part of some value, or the {@link SealedText} of one. */
  boolean quotesAValue() {
    return !text.isEmpty() && (style == Style.PREFIX || followsPrefix() || isOfADomain());
  }

  boolean isSealed() {
    return quotesAValue() && SealedText.isOne(text);
  }

  /** It has the same rivals among sealed spellings as this has among others. */
  Spelling sealed() {
    return quotesAValue() && !isSealed() ? withText(SealedText.of(text)) : this;
  }

  /** For a message. One of the others may have its text, in some case. */
  Spelling readableBy(List<Spelling> others) {
    return isSealed()
        ? withText(
            SealedText.open(text, others.stream().map(Spelling::text).toList()).orElse("..."))
        : this;
  }

  private Spelling withText(String other) {
    return new Spelling(family, style, size, other);
  }

  boolean isOfZerosInHex() {
    return family == Family.HEX && aspect() == Aspect.ZEROS;
  }

  boolean isRivalOf(Spelling other) {
    if (isDetail() || other.isDetail()) {
      return isDetail()
          && other.isDetail()
          && family == other.family
          && style == other.style
          && size == other.size
          && !text.equals(other.text);
    }
    if (isOfZerosInHex() && other.isOfZerosInHex()) {
      // An odd length has no zeros, and the next even one has them.
      return style != other.style && (size + 1) / 2 == (other.size + 1) / 2;
    }
    boolean alike =
        family == other.family
            && aspect() == other.aspect()
            && (family != Family.HEX || size == other.size)
            && text.equalsIgnoreCase(other.text);
    return alike
        && aspect() != Aspect.NONE
        && isOfADomain() == other.isOfADomain()
        && !equals(other)
        && !needsNoZerosIn(other)
        && !other.needsNoZerosIn(this);
  }

  /** 12345 is also how it is written with zeros to five digits. */
  private boolean needsNoZerosIn(Spelling other) {
    return style == Style.NO_ZEROS && (other.style == Style.NO_ZEROS || size >= other.size);
  }

  /** The kind that reads this as it does its family's other spellings. */
  ValueKind kind() {
    if (style.compareTo(Style.UNSEEN) >= 0) {
      return ValueKind.BYTES;
    }
    return switch (family) {
      case UUID -> ValueKind.UUID;
      case INTEGER -> ValueKind.INTEGER;
      default -> ValueKind.BYTES;
    };
  }

  /**
   * Whether some value with this spelling can't be read as the kind, which is UUID or integer. A
   * value of 32 decimal digits is both, and has spellings of both.
   */
  boolean showsOtherThan(ValueKind kind) {
    if (style.compareTo(Style.UNSEEN) >= 0 && style.compareTo(Style.PERCENT_ENCODED) <= 0) {
      return aspect() != Aspect.RANGE;
    }
    boolean isOfUuids = kind == ValueKind.UUID;
    return switch (family) {
      case TEXT ->
          style == Style.WORD
              || style == Style.NOT_A_WORD
              || equals(UNREAD_PADDING)
              || (style == Style.BINARY && !(isOfUuids && size == Uuids.BYTES));
      case UUID ->
          !isOfUuids && (aspect() == Aspect.CASE || style == Style.HYPHENS || style == Style.RAW);
      case INTEGER ->
          style == Style.ROUNDED
              || (isOfUuids && aspect() == Aspect.ZEROS && size != 2 * Uuids.BYTES);
      case HEX -> !isOfUuids || size != 2 * Uuids.BYTES;
      case NUMBERED, EMAIL -> true;
    };
  }

  /** Whether 16 raw bytes that happen to be text could have it. */
  boolean mayBeOfRawUuid() {
    return family == Family.EMAIL
        || (family == Family.TEXT && style != Style.BINARY && style != Style.NULL_MARKER);
  }

  /** Whether an id that is spelled so is not in {@link Form#STANDARD}. */
  boolean differsFromStandard() {
    return switch (style) {
      case BARE, HYPHENS, LOWER, NO_ZEROS, UNSIGNED, WHOLE -> false;
      default -> true;
    };
  }

  /** The {@link Form#digits} that it calls for. */
  int digitsOfForm() {
    return switch (style) {
      case DIGITS -> 2 * Uuids.BYTES;
      case RAW -> Uuids.BYTES;
      case ZEROS -> size;
      default -> 0;
    };
  }

  /** For a form with no quotes, prefix or padding, of which a spelling does not tell every byte. */
  boolean isWrittenBy(Form form) {
    return switch (style) {
      case BARE, UNSIGNED -> true;
      case HYPHENS, DIGITS, RAW, ZEROS -> form.digits() == digitsOfForm();
      case NO_ZEROS -> form.digits() <= size;
      case LOWER -> !form.capitals();
      case UPPER -> form.capitals();
      case WHOLE -> form.after().isEmpty();
      case FRACTION -> form.after().length() == 1 + size;
      default -> false;
    };
  }

  /** Such as "a UUID in upper case". */
  @Override
  public String toString() {
    if (isOfADomain()) {
      return family.one + " at " + text;
    }
    String how = style.how.isEmpty() ? style + " %d %s" : style.how;
    String what = followsPrefix() ? "a number after " + text : family.one;
    return what
        + " "
        + String.format(Locale.ROOT, how, size, text)
        + (isDetail() ? " (" + text + ")" : "");
  }
}
