/**
 * One node. {@link Node} takes each request to the replicas or to the {@link CatalogService}, and
 * has no sockets, threads or files of its own, so the simulator can run it. {@link NodeProcess}
 * gives it real ones.
 */
package dev.permacode.server;
