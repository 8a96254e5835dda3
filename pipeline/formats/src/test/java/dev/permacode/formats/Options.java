package dev.permacode.formats;

import dev.permacode.core.values.Doubts;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import dev.permacode.core.values.Wording;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Options for tests, in the command line's words. */
public final class Options {
  private Options() {}

  public static ReadOptions of(String line) {
    List<String> words = List.of(line.split(" "));
    Framing framing =
        new Framing(
            !words.contains("--no-header"),
            after(words, "--delimiter").map(c -> c.equals("TAB") ? '\t' : c.charAt(0)).orElse(null),
            after(words, "--quote").map(Framing.Quote::valueOf).orElse(null),
            after(words, "--escape").map(Framing.Escape::valueOf).orElse(null),
            after(words, "--encoding").map(Charset::forName).orElse(null),
            words.contains("--unquote-json"));
    Reading reading = Reading.DEFAULT.withExact(words.contains("--exact"));
    ValueKind kind = after(words, "--as").map(ValueKind::valueOf).orElse(ValueKind.BYTES);
    return new ReadOptions(framing, () -> kind, new Doubts(reading, Wording.COMMAND));
  }

  private static Optional<String> after(List<String> words, String option) {
    return words.contains(option)
        ? Optional.of(words.get(words.indexOf(option) + 1).toUpperCase(Locale.ROOT))
        : Optional.empty();
  }
}
