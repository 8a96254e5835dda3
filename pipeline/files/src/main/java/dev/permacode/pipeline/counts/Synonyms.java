package dev.permacode.pipeline.counts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.Times;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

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
  BOOLEAN,
  TIME;

  private static final List<Synonyms> KINDS = List.of(INTEGER, UUID, BOOLEAN, TIME);

  public static Synonyms named(String kind) {
    return Stream.of(values())
        .filter(each -> each != UNSAID && each.name().equalsIgnoreCase(kind))
        .findFirst()
        .orElseThrow(
            () ->
                PermacodeException.invalid(
                    "Groups can be read as integer, uuid, boolean, time or bytes."));
  }

  /** The stem of the group that the name with this stem belongs to. */
  String groupOf(String stem) {
    byte[] name = KINDS.contains(this) ? GroupName.bytes(stem) : null;
    return name == null
        ? stem
        : canonical(new String(name, ISO_8859_1))
            .map(text -> GroupName.stem(text.getBytes(ISO_8859_1)))
            .orElse(stem);
  }

  private Optional<String> canonical(String name) {
    return switch (this) {
      case INTEGER -> ValueKind.INTEGER.canonical(name);
      case UUID -> ValueKind.UUID.canonical(name);
      case BOOLEAN ->
          Optional.of(name.toLowerCase(Locale.ROOT)).filter(List.of("true", "false")::contains);
      case TIME -> Times.canonical(name);
      case UNSAID, BYTES -> Optional.empty();
    };
  }

  void check(Collection<String> stems) {
    if (this == UNSAID) {
      KINDS.forEach(kind -> kind.refuseTwoSpellings(stems));
    }
  }

  /**
   * Refuses what pandas makes of integers beside a null. Their files would not have the names that
   * other days' have, so a glob would miss them.
   */
  void checkNotFloats(Collection<String> stems) {
    List<String> named = stems.stream().filter(stem -> !stem.equals(GroupName.NULL)).toList();
    if (this == UNSAID
        && !named.isEmpty()
        && named.size() < stems.size()
        && named.stream()
            .allMatch(stem -> stem.endsWith(".0") && !INTEGER.groupOf(stem).equals(stem))) {
      throw PermacodeException.invalid(
          ("Every group is a float such as '%s', or null, which is how pandas writes integers. Name"
                  + " them as integers with --as integer, or as they are with --as bytes.")
              .formatted(GroupName.label(named.getFirst())));
    }
  }

  private void refuseTwoSpellings(Collection<String> stems) {
    Map<String, String> spellings = new HashMap<>();
    for (String stem : stems) {
      String other = spellings.put(groupOf(stem), stem);
      if (other != null) {
        throw PermacodeException.invalid(
            ("The groups '%s' and '%s' spell the same %3$s. Make them one with --as %3$s, or keep"
                    + " them apart with --as bytes.")
                .formatted(
                    GroupName.label(other),
                    GroupName.label(stem),
                    name().toLowerCase(Locale.ROOT)));
      }
    }
  }
}
