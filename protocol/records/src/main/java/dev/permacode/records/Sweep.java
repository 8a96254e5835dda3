package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/**
 * How far a dictionary's strings have been searched for the erased values that it awaits.
 *
 * @param erasure the newest version that awaits any
 * @param size no string up to this position is one of them, unless it is erased
 * @param kind the dictionary's at that search, since another would join other spellings
 */
public record Sweep(
    @Tag(1) long dictionary, @Tag(2) long erasure, @Tag(3) long size, @Tag(4) StoredKind kind) {}
