/**
 * A node's HTTP port: the {@link StatusPage}, the {@link Metrics} and the health checks. Start at
 * {@link Monitor}.
 */
package dev.permacode.monitor;
