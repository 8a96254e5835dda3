package dev.permacode.consensus;

import dev.permacode.core.wire.Tag;
import dev.permacode.records.Fence;
import java.util.List;

/**
 * A request between nodes' logs, after the service's byte.
 *
 * @param cluster the sender's, or 0 if it is blank
 * @param to the voter that it is meant for, whoever has the address now
 * @param boot the sender's run
 * @param fence the last that the sender has heard of
 * @param counted the runs that the sender counts at the receiver's address
 */
record Letter(
    @Tag(1) long cluster,
    @Tag(2) Peer from,
    @Tag(3) long to,
    @Tag(4) Request request,
    @Tag(Tag.SKIPPABLE) long boot,
    @Tag(Tag.SKIPPABLE + 1) Fence fence,
    @Tag(Tag.SKIPPABLE + 2) List<VoterBoots.Run> counted) {}
