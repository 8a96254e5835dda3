package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;

/**
 * Tells one placement of a dictionary from another. The revision alone can't: it goes back when a
 * cluster is restored, and then passes the same numbers again.
 */
@Tag(4)
public record Edition(@Tag(1) long revision, @Tag(2) long digest) implements Reply {}
