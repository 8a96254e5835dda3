package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/**
 * The old level of a shard's index: an entry for each of its first {@code count} strings, which
 * take the shard to {@code digest}. The entries are in slices, each a run in a file of its own.
 *
 * @param stretches how many stretches its outline lists
 * @param outlineSum a digest of the outline's words, made from the strings
 * @param fingerprintSum the sum of the strings' fingerprints in the shard
 * @param sliceSums the {@link StoredRun#sum} of each slice, of which there are a power of two
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredLevel(
    @Tag(1) int shard,
    @Tag(2) long count,
    @Tag(3) long digest,
    @Tag(4) int stretches,
    @Tag(5) long salt,
    @Tag(6) long outlineSum,
    @Tag(7) long fingerprintSum,
    @Tag(8) long[] sliceSums) {}
