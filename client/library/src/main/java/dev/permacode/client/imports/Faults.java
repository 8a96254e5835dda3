package dev.permacode.client.imports;

import dev.permacode.core.PermacodeException;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What is wrong with an import's pairs: how often each fault occurs, and its lowest codes. */
public final class Faults {
  private static final int SHOWN = 5;

  public enum Kind {
    NO_CODE("Values with no code"),
    NO_VALUE("Codes whose value is invalid, or stands for a null"),
    OUT_OF_RANGE("Codes that are not from 1 to 2^47 - 1"),
    TWO_CODES("Values with two codes"),
    TWO_VALUES("Codes with two values"),
    CLASH("Pairs that clash with the dictionary"),
    ERASED_CODE(
        "Codes that were erased with another value; check the input and its --as, or leave these out with --allow-gaps"),
    ONLY_GAPS(
        "Higher codes with no value, and no new pair to retire them with; give the highest to 'resume --after'"),
    GAP("Gaps in the codes, which --allow-gaps would retire for good");

    private final String heading;

    Kind(String heading) {
      this.heading = heading;
    }
  }

  private static final class Found {
    final NavigableMap<Long, Supplier<String>> examples = new TreeMap<>();
    long count;
  }

  private final Map<Kind, Found> found = new EnumMap<>(Kind.class);

  /** The example is put into words only if it is shown, since that may take a read. */
  public synchronized void add(Kind kind, long order, Supplier<String> example) {
    Found some = found.computeIfAbsent(kind, first -> new Found());
    some.count++;
    some.examples.putIfAbsent(order, example);
    if (some.examples.size() > SHOWN) {
      some.examples.pollLastEntry();
    }
  }

  /** For when no more are being added. */
  public void refuseIfAny() {
    StringBuilder message = new StringBuilder("Nothing was imported.");
    found.forEach(
        (kind, some) -> {
          message.append(String.format(Locale.ROOT, "\n%s: %,d.", kind.heading, some.count));
          some.examples.values().forEach(example -> message.append("\n  ").append(example.get()));
        });
    if (!found.isEmpty()) {
      throw PermacodeException.invalid(message.toString());
    }
  }
}
