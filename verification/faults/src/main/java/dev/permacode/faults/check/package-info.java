/**
 * Judges a record of what clients sent and got back. It uses no code of the system that it judges,
 * and knows nothing of hashes, shards or nodes.
 */
package dev.permacode.faults.check;
