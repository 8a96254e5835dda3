package dev.permacode.consensus;

import dev.permacode.core.wire.Tag;

/**
 * A request between nodes' logs, after the service's byte.
 *
 * @param cluster the sender's, or 0 if it is blank
 * @param to the voter that it is meant for, whoever has the address now
 * @param boot the sender's run
 */
record Letter(
    @Tag(1) long cluster,
    @Tag(2) Peer from,
    @Tag(3) long to,
    @Tag(4) Request request,
    @Tag(Tag.SKIPPABLE) long boot) {}
