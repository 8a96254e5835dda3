package dev.permacode.pipeline.dataset;

import dev.permacode.core.PermacodeException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writer {@code index}, from 0, of the {@code count} writers of one load. */
public record Part(int index, int count) {
  public static final Part WHOLE = new Part(0, 1);

  /** Of a note that is left before the parts are known. Any part of a retry ends it. */
  public static final Part UNKNOWN = new Part(0, Integer.MAX_VALUE);

  public static Part parse(String text) {
    Matcher numbers = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})").matcher(text);
    if (numbers.matches()) {
      Part part = new Part(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)));
      if (part.index < part.count) {
        return part;
      }
    }
    throw PermacodeException.invalid("write it as I/N, with I from 0 to N-1.");
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
