package dev.permacode.consensus;

import dev.permacode.core.env.Address;
import dev.permacode.core.wire.Tag;

/**
 * A voter. Its id is random and is kept in its log, so a node that loses its log is no longer that
 * voter. It votes only from its address, so that a copy of its log does not.
 */
record Peer(@Tag(1) long id, @Tag(2) Address address) {}
