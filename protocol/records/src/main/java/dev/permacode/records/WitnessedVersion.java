package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/**
 * A dictionary's newest version that a leader has seen in the witness. None later was confirmed.
 *
 * @param members how many nodes' admissions the witness then had
 */
public record WitnessedVersion(
    @Tag(1) long dictionary, @Tag(2) long version, @Tag(value = 840, since = 6) int members) {}
