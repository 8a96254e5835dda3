package dev.permacode.formats;

import dev.permacode.core.values.ValueKind;
import java.util.function.Supplier;

/**
 * How to read a file.
 *
 * @param kind settles what has no one text otherwise, such as a double. It is asked only then,
 *     since the dictionary may have to say.
 * @param exact whether a file that can be read in two ways is read in the usual one, and not
 *     refused
 * @param holdsIds false for the names of groups, which may be dates, times or booleans, and are
 *     never found invalid
 */
public record ReadOptions(
    Framing framing, Supplier<ValueKind> kind, boolean exact, boolean holdsIds) {
  public static final ReadOptions DEFAULT =
      new ReadOptions(Framing.USUAL, () -> ValueKind.BYTES, false);

  /** Ends the message of a refusal that {@link #exact} lifts. */
  public static final String OR_EXACT = " To take the values as they are, use --as-is.";

  public ReadOptions(Framing framing, Supplier<ValueKind> kind, boolean exact) {
    this(framing, kind, exact, true);
  }

  /** Whether no wrong reading of a cell can pass for an id. */
  public boolean kindGuardsValues() {
    return holdsIds && (kind.get() == ValueKind.UUID || kind.get() == ValueKind.INTEGER);
  }

  /** For a file that has no lines above its rows, whatever the other files have. */
  public ReadOptions fromFirstLine() {
    Framing f = framing;
    return new ReadOptions(
        new Framing(
            f.header(),
            f.headerIsCertain(),
            0,
            f.delimiter(),
            f.quote(),
            f.escape(),
            f.encoding(),
            f.unquotesJson(),
            f.allowsAbsent()),
        kind,
        exact,
        holdsIds);
  }
}
