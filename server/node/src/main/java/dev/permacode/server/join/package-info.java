/**
 * A node's part in streams: it takes get-or-assign calls from clients, and joins them in shared
 * loads. Start at {@link dev.permacode.server.join.Joiners}, which bounds their memory and sorts
 * them by their terms. The loads themselves are the client library's {@link
 * dev.permacode.client.Joiner}.
 *
 * <p>Nothing here is stored or logged. A node that dies loses only calls, which their clients
 * repeat at another node.
 */
package dev.permacode.server.join;
