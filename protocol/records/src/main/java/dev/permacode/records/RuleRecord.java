package dev.permacode.records;

import dev.permacode.core.values.Spellings;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * A dictionary's rules for values, oldest first, and the spellings of its first {@code surveyed}
 * strings.
 *
 * @param number as in a {@link StoredAlteredRule}
 * @param mostlyKnownLoads as in the last commit's {@link Command.Commit.Values}
 * @param erasedMillis when format 5 last erased its values, or 0. Later erasures have lists
 *     instead.
 * @param restored the rule that its backup had, from a restore until its loads are let in
 * @param earlier digests of the options that went with the numbers just before, oldest first
 */
public record RuleRecord(
    @Tag(1) List<Term> terms,
    @Tag(2) long revision,
    @Tag(3) List<StoredSpelling> spellings,
    @Tag(4) long surveyed,
    @Tag(5) long number,
    @Tag(6) long mostlyKnownLoads,
    @Tag(value = 400, since = 5) long erasedMillis,
    @Tag(600) Optional<StoredAlteredRule> restored,
    @Tag(value = 601, since = 5) long[] earlier) {

  public RuleRecord withSpellings(UnaryOperator<Spellings> change) {
    Spellings changed =
        change.apply(new Spellings(spellings.stream().map(StoredSpelling::toSpelling).toList()));
    return new RuleRecord(
        terms,
        revision,
        StoredSpelling.of(changed.all()),
        surveyed,
        number,
        mostlyKnownLoads,
        erasedMillis,
        restored,
        earlier);
  }

  public RuleRecord withErasedMillis(long value) {
    return new RuleRecord(
        terms, revision, spellings, surveyed, number, mostlyKnownLoads, value, restored, earlier);
  }

  /** A rule, and the version after which it came into force. */
  public record Term(@Tag(1) long after, @Tag(2) StoredRule rule) {}

  /** It has parts of a later format only if its cluster is at that level. */
  public byte[] frame() {
    return Frame.encode(RuleRecord.class, this, FormatLevel.newest());
  }
}
