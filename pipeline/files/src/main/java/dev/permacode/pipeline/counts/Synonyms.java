package dev.permacode.pipeline.counts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.Times;
import dev.permacode.formats.Utf8;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which names of groups are one group. {@code 7} and {@code 7.0} may be one campaign, or two
 * releases of an app, so it is the user who says.
 */
public enum Synonyms {
  /** Two names that any kind would make one are refused. */
  UNSAID,
  BYTES,
  INTEGER,
  UUID,
  NUMBER,
  BOOLEAN,
  TIME,
  TEXT;

  private static final List<Synonyms> KINDS = List.of(INTEGER, UUID, NUMBER, BOOLEAN, TIME, TEXT);

  /** What databases write for a null. Under any kind, it names the group of nulls. */
  private static final Pattern NULL_MARKER = Pattern.compile("\\s*+(\\\\N|(?i:null))\\s*+");

  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d{1,76}(\\.\\d{0,76})?|\\.\\d{1,76})([eE][+-]?\\d{1,3})?");

  /** A fraction with fewer may well have been meant as it is, such as 1000000.125. */
  private static final int WIDENED_DIGITS = 12;

  private static final Map<String, String> BOOLEANS =
      Map.of("true", "true", "t", "true", "false", "false", "f", "false");

  public static Optional<Synonyms> named(String kind) {
    return Stream.of(values())
        .filter(each -> each != UNSAID && each.name().equalsIgnoreCase(kind))
        .findFirst();
  }

  boolean joinsSpellings() {
    return this != UNSAID && this != BYTES;
  }

  /** Whether the user has said that names are text, even those that look like numbers or times. */
  boolean takesAllForText() {
    return this == BYTES || this == TEXT;
  }

  /** The stem of the group that the name with this stem belongs to. */
  String groupOf(String stem) {
    return groupOf(stem, joinsSpellings() ? GroupName.bytes(stem) : null);
  }

  /** The same, given the name, which a long one's stem doesn't tell. */
  String groupOf(String stem, byte @Nullable [] bytes) {
    if (bytes == null) {
      return stem;
    }
    byte[] name = nameOfGroup(bytes);
    return name == null ? GroupName.NULL : Arrays.equals(name, bytes) ? stem : GroupName.stem(name);
  }

  /** The name of the group that a name belongs to, or null for the group of nulls. */
  byte @Nullable [] nameOfGroup(byte[] bytes) {
    if (!joinsSpellings()) {
      return bytes;
    }
    String name = new String(bytes, ISO_8859_1);
    return isNullMarker(name)
        ? null
        : canonical(name).map(text -> text.getBytes(ISO_8859_1)).orElse(bytes);
  }

  static boolean isNullMarker(String name) {
    return NULL_MARKER.matcher(name).matches();
  }

  /** Two stems that share one of these may be one group. */
  List<String> meaningsOf(String stem) {
    String narrow = this == UNSAID || this == NUMBER ? asFloat(stem) : null;
    return Stream.concat(
            (this == UNSAID ? KINDS : List.of(this))
                .stream().map(kind -> kind + " " + kind.groupOf(stem)),
            Stream.ofNullable(narrow).map(name -> NUMBER + " " + name))
        .toList();
  }

  /** A character for each byte. */
  private static @Nullable String nameOf(String stem) {
    byte[] name = GroupName.bytes(stem);
    return name == null ? null : new String(name, ISO_8859_1);
  }

  /** Both have a character for each byte. */
  Optional<String> canonical(String name) {
    return switch (this) {
      case INTEGER -> ValueKind.INTEGER.canonical(name);
      case UUID -> ValueKind.UUID.canonical(name);
      case NUMBER ->
          Optional.of(name.strip()).filter(DECIMAL.asMatchPredicate()).map(Synonyms::plain);
      case BOOLEAN -> Optional.ofNullable(BOOLEANS.get(name.toLowerCase(Locale.ROOT)));
      case TEXT -> folded(name.getBytes(ISO_8859_1));
      case TIME -> Times.canonical(name);
      case UNSAID, BYTES -> Optional.empty();
    };
  }

  static @Nullable BigDecimal numberOf(String name) {
    return DECIMAL.matcher(name).matches() ? new BigDecimal(name) : null;
  }

  private static String plain(String decimal) {
    BigDecimal number = new BigDecimal(decimal).stripTrailingZeros();
    float narrow = number.floatValue();
    // A float that was widened to a double has more digits than the double's text shows.
    if (number.scale() > 0
        && Float.isFinite(narrow)
        && number.compareTo(BigDecimal.valueOf(narrow)) == 0
        && number.compareTo(new BigDecimal((double) narrow)) != 0) {
      number = new BigDecimal(Float.toString(narrow)).stripTrailingZeros();
    }
    return number.toPlainString();
  }

  /**
   * Earlier releases named a float's group by all the digits of its value, which a double may also
   * have. Returns today's stem for that float, or null if there is none or it is the same.
   */
  static @Nullable String asFloat(String stem) {
    String name = Optional.ofNullable(nameOf(stem)).flatMap(NUMBER::canonical).orElse("0");
    BigDecimal number = new BigDecimal(name);
    float narrow = number.floatValue();
    if (number.scale() <= 0
        || !Float.isFinite(narrow)
        || number.compareTo(new BigDecimal((double) narrow)) != 0) {
      return null;
    }
    String shortest = plain(Float.toString(narrow));
    return shortest.equals(name) ? null : GroupName.stem(shortest.getBytes(ISO_8859_1));
  }

  /** For two such stems that no folder has both of. Refuses unless they are to be one group. */
  void checkJoinsFloat(String wide, String narrow) {
    boolean isPlainlyWidened =
        new BigDecimal(Objects.requireNonNull(nameOf(wide)).strip()).precision() >= WIDENED_DIGITS;
    if (this != NUMBER || !isPlainlyWidened) {
      throw PermacodeException.invalid(
          "The groups '%s' and '%s' may be one float, as two releases name it. %s, or keep them apart with --as bytes."
              .formatted(
                  GroupName.label(narrow),
                  GroupName.label(wide),
                  isPlainlyWidened
                      ? "Make them one with --as number"
                      : "Make the older bitmaps again"));
    }
  }

  private static Optional<String> folded(byte[] name) {
    if (!Utf8.isValid(name, 0, name.length)) {
      return Optional.empty();
    }
    String text = new String(name, UTF_8).strip().toLowerCase(Locale.ROOT);
    byte[] composed = Normalizer.normalize(text, Normalizer.Form.NFC).getBytes(UTF_8);
    return Optional.of(new String(composed, ISO_8859_1));
  }

  /** {@code names} gives a stem's name, where that is known. */
  void check(Collection<String> stems, Function<String, byte @Nullable []> names, String option) {
    if (this == UNSAID) {
      KINDS.parallelStream()
          .flatMap(kind -> Stream.ofNullable(kind.findTwoSpellings(stems, names, option)))
          .findFirst()
          .ifPresent(
              problem -> {
                throw PermacodeException.invalid(problem);
              });
    }
  }

  /** The same for distinct names, of which one may be null. */
  void checkNames(List<byte @Nullable []> names, String option) {
    if (this == UNSAID && names.parallelStream().anyMatch(Synonyms::someKindRespells)) {
      List<String> stems = names.parallelStream().map(GroupLabel::stemOf).toList();
      Map<String, byte @Nullable []> byStem = HashMap.newHashMap(stems.size());
      for (int i = 0; i < stems.size(); i++) {
        byStem.put(stems.get(i), names.get(i));
      }
      check(stems, byStem::get, option);
    }
  }

  private static boolean someKindRespells(byte @Nullable [] name) {
    return KINDS.stream().anyMatch(kind -> kind.respells(name));
  }

  private boolean respells(byte @Nullable [] name) {
    return name != null && !Arrays.equals(nameOfGroup(name), name);
  }

  /** Passes each name that {@link #checkApart} may refuse beside one of these, at a cost of one. */
  Predicate<byte[]> testOfRespellings(List<byte[]> names) {
    Set<Optional<ByteBuffer>> meanings = new HashSet<>();
    names.forEach(name -> KINDS.forEach(kind -> meanings.add(kind.meaningOf(name))));
    return name ->
        this == UNSAID && KINDS.stream().anyMatch(it -> meanings.contains(it.meaningOf(name)));
  }

  private Optional<ByteBuffer> meaningOf(byte[] name) {
    return Optional.ofNullable(nameOfGroup(name)).map(ByteBuffer::wrap);
  }

  /** Refuses two names that differ, if they may be one group. */
  void checkApart(byte[] one, byte[] other, String option) {
    if (this == UNSAID
        && KINDS.stream()
            .anyMatch(kind -> Arrays.equals(kind.nameOfGroup(one), kind.nameOfGroup(other)))) {
      List<String> stems = List.of(GroupName.stem(one), GroupName.stem(other));
      check(stems, stem -> stem.equals(stems.getFirst()) ? one : other, option);
    }
  }

  /**
   * Refuses a column of integers that has one in another spelling, as pandas makes of them beside a
   * null. Its group would not have the name that other days' have, so a glob or SQL would miss it.
   */
  void checkIntegers(List<byte @Nullable []> names, String option) {
    if (this != UNSAID || names.parallelStream().noneMatch(INTEGER::respells)) {
      return;
    }
    List<String> stems = names.parallelStream().map(GroupLabel::stemOf).toList();
    List<String> integers =
        stems.stream()
            .filter(
                stem -> Optional.ofNullable(nameOf(stem)).flatMap(INTEGER::canonical).isPresent())
            .toList();
    if (2 * integers.size() > stems.size() - (stems.contains(GroupName.NULL) ? 1 : 0)) {
      for (String stem : integers) {
        if (!INTEGER.groupOf(stem).equals(stem)) {
          throw PermacodeException.invalid(
              ("Most groups are integers, and '%s' is not in the usual spelling, which other days"
                      + " may have. Name them as integers with %2$sinteger, or as they are with %2$sbytes.")
                  .formatted(GroupName.label(stem), option));
        }
      }
    }
  }

  private @Nullable String findTwoSpellings(
      Collection<String> stems, Function<String, byte @Nullable []> names, String option) {
    if (stems.parallelStream().allMatch(stem -> groupOf(stem, names.apply(stem)).equals(stem))) {
      return null;
    }
    Map<String, String> spellings = new HashMap<>();
    for (String stem : stems) {
      String group = groupOf(stem, names.apply(stem));
      String other = spellings.put(group, stem);
      if (other != null && (this == TEXT || !group.equals(GroupName.NULL))) {
        return ("The groups '%s' and '%s' spell the same %3$s. Make them one with %4$s%3$s, or keep"
                + " them apart with %4$sbytes.")
            .formatted(
                GroupName.label(other),
                GroupName.label(stem),
                name().toLowerCase(Locale.ROOT),
                option);
      }
    }
    return null;
  }
}
