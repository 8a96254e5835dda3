package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/** A dictionary that is being filled from a backup, up to the target. */
public record UnfinishedRestore(@Tag(1) long dictionary, @Tag(2) StoredHead target) {}
