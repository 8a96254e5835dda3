package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;

/**
 * A dictionary's rules for values, oldest first, and the spellings of its first {@code surveyed}
 * strings.
 *
 * @param number as in a {@link StoredAlteredRule}
 * @param mostlyKnownLoads as in the last commit's {@link Command.Commit.Values}
 */
public record RuleRecord(
    @Tag(1) List<Term> terms,
    @Tag(2) long revision,
    @Tag(3) List<StoredSpelling> spellings,
    @Tag(4) long surveyed,
    @Tag(5) long number,
    @Tag(6) long mostlyKnownLoads) {

  /** A rule, and the version after which it came into force. */
  public record Term(@Tag(1) long after, @Tag(2) StoredRule rule) {}
}
