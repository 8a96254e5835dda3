package dev.permacode.formats;

import dev.permacode.core.values.ValueKind;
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
            words.contains("--header"),
            after(words, "--skip-rows").map(Integer::valueOf).orElse(0),
            after(words, "--delimiter")
                .map(c -> c.equals("TAB") ? "\t" : c.toLowerCase(Locale.ROOT))
                .orElse(null),
            after(words, "--quote").map(Framing.Quote::valueOf).orElse(null),
            after(words, "--escape").map(Framing.Escape::valueOf).orElse(null),
            after(words, "--encoding").map(Charset::forName).orElse(null),
            words.contains("--unquote-json"),
            words.contains("--allow-absent"));
    ValueKind kind = after(words, "--as").map(ValueKind::valueOf).orElse(ValueKind.BYTES);
    return new ReadOptions(framing, () -> kind, words.contains("--as-is"), !words.contains("--by"));
  }

  private static Optional<String> after(List<String> words, String option) {
    return words.contains(option)
        ? Optional.of(words.get(words.indexOf(option) + 1).toUpperCase(Locale.ROOT))
        : Optional.empty();
  }
}
