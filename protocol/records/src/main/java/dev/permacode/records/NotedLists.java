package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/**
 * The ids of {@link ErasureList}s that every dictionary of the origin needs. They outlast the
 * witness.
 */
public record NotedLists(
    @Tag(value = 1, since = 6) long origin, @Tag(value = 2, since = 6) long[] lists) {}
