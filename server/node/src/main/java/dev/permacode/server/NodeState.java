package dev.permacode.server;

import dev.permacode.core.env.Meter;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.server.replica.ReplicaService;
import dev.permacode.storage.cache.Cache;
import java.util.List;
import java.util.Optional;

/**
 * What a node can tell about itself without asking any other.
 *
 * @param unready why it can't yet, or no longer, be counted on; empty if it can
 * @param cluster present only on the leader
 */
public record NodeState(
    NodeOptions options,
    String unready,
    boolean voter,
    ReplicaService.Stock stock,
    long freeBytes,
    Cache.Usage cache,
    List<Meter.Reading> requests,
    Optional<ClusterStatus> cluster) {}
