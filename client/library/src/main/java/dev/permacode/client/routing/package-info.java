/**
 * Takes a client's requests to the nodes that serve their shards, and elsewhere when a node fails.
 * Start at {@link Router}. {@link Liveness} decides when a late call counts as lost, and {@link
 * SeenHistory} refuses a cluster that lacks a version which this client has seen.
 */
package dev.permacode.client.routing;
