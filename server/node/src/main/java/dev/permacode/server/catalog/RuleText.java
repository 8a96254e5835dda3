package dev.permacode.server.catalog;

import dev.permacode.core.Digests;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.Rule;
import java.util.ArrayList;
import java.util.List;

/** A rule as options of {@code alter}. The text is stored and compared, so it must not change. */
final class RuleText {
  /** It goes to every node with every pulse. */
  private static final int MAX_CHARS_OF_NULLS = 500;

  private RuleText() {}

  static String of(Rule rule) {
    List<String> options = new ArrayList<>();
    if (rule.kindGiven()) {
      options.add("--as " + rule.kind());
    }
    if (!rule.maxInvalid().equals(Fraction.NONE)) {
      options.add("--max-invalid " + rule.maxInvalid());
    }
    if (rule.maxNew() != Rule.NO_LIMIT) {
      options.add("--max-new " + rule.maxNew());
    }
    if (rule.rawDigests()) {
      options.add("--raw-digests");
    }
    List<String> nulls = rule.nulls().stream().sorted().map(RuleText::asNull).toList();
    String all = String.join(" ", nulls);
    if (all.length() > MAX_CHARS_OF_NULLS) {
      long digest = Digests.fold(0, all.chars().asLongStream().toArray());
      options.add("# and %d nulls, whose digest is %016x".formatted(nulls.size(), digest));
    } else {
      options.addAll(nulls);
    }
    return String.join(" ", options);
  }

  /** Quoted for a shell. */
  private static String asNull(String text) {
    return "--null='" + text.replace("'", "'\\''") + "'";
  }
}
