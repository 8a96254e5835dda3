package dev.permacode.storage;

import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.StagingId;

/** A version that added a segment to a shard, as the catalog recorded it. */
public record Step(Head parent, Head head, StagingId staging, Change.Segment segment) {}
