/**
 * The audit lines in a node's log, of which docs/security.md tells. {@link AuditLog} sees every
 * request that the node answers. It writes a line for each admin's change, which {@link
 * AdminChanges} describes, and sums up the strings that leave the node in {@link ReadTallies}.
 */
package dev.permacode.server.audit;
