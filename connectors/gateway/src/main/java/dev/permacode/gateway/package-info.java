/**
 * A server for programs that can't use the Java client. It is itself a client of one cluster, and
 * stores nothing. {@link Gateway} opens an Arrow Flight port and an HTTP port.
 */
package dev.permacode.gateway;
