package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/**
 * How long the bytes of an erasure's strings may stay on the nodes' disks.
 *
 * @param withinMillis what was asked for. It is part of the erasure's id, so the same values with a
 *     shorter term, or with none, are another erasure.
 * @param deadlineMillis when that ends, since 1970
 */
public record PurgeTerm(
    @Tag(value = 1, since = 6) long withinMillis, @Tag(value = 2, since = 6) long deadlineMillis) {}
