package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/**
 * Pins a node's folder to one cluster, so that wiping every voter can't pass for the old cluster.
 *
 * @param level the highest format level that the node has seen its cluster at; 0 in format 1
 */
public record NodeIdentity(@Tag(1) long cluster, @Tag(2) int node, @Tag(3) int level) {}
