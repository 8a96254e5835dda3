package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/**
 * A dictionary's newest version that a leader has seen in the witness. None later was confirmed.
 */
public record WitnessedVersion(@Tag(1) long dictionary, @Tag(2) long version) {}
