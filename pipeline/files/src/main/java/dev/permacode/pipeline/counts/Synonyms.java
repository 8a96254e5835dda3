package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.ValueKind;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of groups' names that spell one integer or UUID. {@code 7} and {@code 7.0} may be
 * one campaign, or two releases of an app, so it is the user who says.
 *
 * @param kind whose spellings are one group, or null if the user has not said
 */
public record Synonyms(@Nullable ValueKind kind) {
  /** The stem of the group that the name with this stem belongs to. */
  String groupOf(String stem) {
    return kind == null ? stem : canonical(stem, kind);
  }

  /** Refuses two groups that may be one. */
  void check(Collection<String> stems) {
    if (kind != null) {
      return;
    }
    for (ValueKind guess : List.of(ValueKind.INTEGER, ValueKind.UUID)) {
      Map<String, String> spellings = new HashMap<>();
      for (String stem : stems) {
        String other = spellings.put(canonical(stem, guess), stem);
        if (other != null) {
          throw PermacodeException.invalid(
              ("The groups '%s' and '%s' spell the same %3$s. Make them one with --as %3$s, or keep"
                      + " them apart with --as bytes.")
                  .formatted(GroupName.label(other), GroupName.label(stem), guess));
        }
      }
    }
  }

  private static String canonical(String stem, ValueKind kind) {
    byte[] name = GroupName.bytes(stem);
    if (name == null) {
      return stem;
    }
    return kind.canonical(Cells.of(name))
        .filter(id -> !id.equals(Cells.of(name)))
        .map(id -> GroupName.stem(Cells.bytes(id)))
        .orElse(stem);
  }
}
