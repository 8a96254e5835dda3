/**
 * A node's side of loads and reads. {@link ReplicaService} takes each request to the {@link
 * Replica} of its dictionary.
 *
 * <p>An {@link OpenLoad} searches for the writers' {@link Offers}, keeps the misses as {@link
 * Candidates}, and stages them ({@link StagingPass}). {@link Upkeep} follows the catalog in the
 * background, and repairs, merges and checks.
 */
package dev.permacode.server.replica;
