package dev.permacode.formats;

import dev.permacode.core.values.Doubts;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import dev.permacode.core.values.Wording;
import java.util.function.Supplier;

/**
 * How to read a file.
 *
 * @param kind lets a typed column be read that has no one text otherwise, such as one of doubles.
 *     It is asked only then, since the dictionary may have to say.
 * @param doubts hears of whatever can be read in two ways
 */
public record ReadOptions(Framing framing, Supplier<ValueKind> kind, Doubts doubts) {
  public static final ReadOptions DEFAULT =
      new ReadOptions(
          Framing.USUAL, () -> ValueKind.BYTES, new Doubts(Reading.DEFAULT, Wording.COMMAND));
}
