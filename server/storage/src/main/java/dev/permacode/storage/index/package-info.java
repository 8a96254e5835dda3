/**
 * A shard's index, which leads from part of a string's hash to its rank in the shard. It is a few
 * sorted {@link IndexRun}s, which can always be rebuilt from the strings. {@link RunBuilder} makes
 * a run, {@link RunMerge} joins runs, and {@link RunReader} probes them.
 *
 * <p>A very large shard keeps its first ranks in an {@link OldLevel}, whose slices are runs that
 * share one {@link LevelOutline}. {@link LevelBuilder} makes one, and {@link SliceSorter} its
 * slices.
 */
package dev.permacode.storage.index;
