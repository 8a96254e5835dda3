package dev.permacode.core.values;

import java.io.Serializable;

/**
 * How one interface spells its options, for the advice in errors.
 *
 * @param exact such as {@code --exact}
 * @param as a format for a kind's name, such as {@code --as %s}
 * @param nulls a format for a sentence that tells how to make a text a null
 */
public record Wording(String exact, String as, String nulls) implements Serializable {
  public static final Wording COMMAND =
      new Wording("--exact", "--as %s", "If it is one, add --null '%s'.");

  /** For an interface whose columns have nulls of their own, and so no option for them. */
  public Wording(String exact, String as) {
    this(exact, as, "If it is one, replace it with a real null.");
  }

  public String as(ValueKind kind) {
    return as.formatted(kind);
  }

  public String makeNull(String text) {
    return nulls.formatted(text);
  }
}
