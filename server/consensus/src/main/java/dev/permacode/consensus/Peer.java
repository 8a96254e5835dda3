package dev.permacode.consensus;

import dev.permacode.core.env.Address;
import dev.permacode.core.wire.Tag;

/**
 * A voter. Its id is random and is kept in its log, so a node that loses its log is no longer that
 * voter. The address only says where to look for it.
 */
record Peer(@Tag(1) long id, @Tag(2) Address address) {}
