/**
 * A node decodes, or resolves a name, only under a lease: soon after it has asked the leader, or
 * read the witness. So a change that waits out the lease holds on nodes that never heard of it.
 *
 * <p>A dictionary's lease is fresh, due for renewal or over. Start at {@link
 * dev.permacode.server.lease.Leases}. {@link dev.permacode.server.lease.HiddenStrings} applies the
 * erasure lists that a lease names. The leader's side is {@code leader.DecodeLeases} and {@code
 * leader.LeaseEnds}.
 */
package dev.permacode.server.lease;
