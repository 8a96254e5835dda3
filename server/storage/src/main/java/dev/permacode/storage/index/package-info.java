/**
 * A shard's index, which leads from part of a string's hash to its rank in the shard. It is a few
 * sorted {@link IndexRun}s, which can always be rebuilt from the strings. {@link RunBuilder} makes
 * a run, {@link RunMerge} joins runs, and {@link RunReader} probes them.
 */
package dev.permacode.storage.index;
