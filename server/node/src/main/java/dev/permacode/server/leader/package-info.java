/**
 * What a voter does while it leads the catalog. Every change to the cluster starts at {@link
 * Leader}, and none counts until the log has accepted it (R1).
 *
 * <p>A {@link Coordinator} takes one load through reading, staging, rebasing and committing. {@link
 * Pulses} tells the nodes of commits and hears their health, {@link Mover} repairs and balances
 * replicas, and {@link WitnessKeeper} holds answers back until the witness has them.
 */
package dev.permacode.server.leader;
