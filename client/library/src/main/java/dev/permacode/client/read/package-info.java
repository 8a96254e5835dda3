/**
 * Reads that are pinned to a version. {@link Lookups} encodes and decodes batches, {@link CodeMap}
 * works out which shard has a code, and {@link Verifier} has the nodes reread their files.
 */
package dev.permacode.client.read;
