/**
 * A writer's side of a load. {@link Waves} hashes, packs and deduplicates rows, as many at a time
 * as fit in memory. {@link WriterRun} sends the resulting pieces to the shards' servers, and keeps
 * them until the commit so that it can send them again. {@link Participation} reports to the
 * coordinator and learns the outcome.
 */
package dev.permacode.client.load;
