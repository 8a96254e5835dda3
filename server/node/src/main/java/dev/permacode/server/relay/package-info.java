/**
 * A relay's work for its group of nodes in a large cluster. The {@link Distributor} passes the
 * leader's requests down, the {@link Forwarder} passes requests up to the catalog, and the {@link
 * Junction} merges writers' pieces. A relay keeps nothing, so another can take over at any time.
 */
package dev.permacode.server.relay;
